// The limits and the traffic of disks.

#include <google/protobuf/util/message_differencer.h>

#include "base/io/combinators.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/layouts.h"
#include "protocol/disk_limits.h"
#include "protocol/disk_traffic.h"

namespace handoff::controller {
namespace {

constexpr Duration kDefaultTrafficInterval = 1s;
constexpr uint32_t kDefaultTrafficDiskCount = 20;
// Spreads the calls, each of which may need a TLS handshake, and their responses.
constexpr Duration kHostSampleSpacing = 250us;

Result<> check_hosts_enforce_limits(const Inventory& inventory, const Group& group) {
  for (const std::string& name : group.hosts) {
    if (const auto host = inventory.find_host(name);
        host && (*host)->is_reporting() && (*host)->software_version.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} {} is on host {}, whose version 0.2 enforces no limit; upgrade that host first",
                        group.get_kind(), group.get_name(), name);
    }
  }
  return {};
}

Task<Result<v1::Disk>> set_disk_limits(LeadershipTerm& term, const v1::SetDiskLimitsRequest& request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, resolve_disk(term.inventory, request.name()));
  const wire::VersionedDiskLimits current = disk->record.limits();
  CO_ASSIGN_OR_RETURN(const wire::DiskLimits limits,
                      wire::merge_disk_limits(request.replaces_all() ? wire::DiskLimits() : current.limits(),
                                              request.limits()));
  const std::shared_ptr<Group> group = term.inventory.groups.at(disk->group_id);
  CO_RETURN_IF_ERROR(check_hosts_enforce_limits(term.inventory, *group));
  if (!google::protobuf::util::MessageDifferencer::Equals(limits, current.limits())) {
    const auto editor = term.inventory.edit_record(*disk);
    // The time keeps the version above those that a lossy recovery of the catalog has dropped.
    editor->mutable_limits()->set_version(
        std::max<uint64_t>(current.version() + 1, term.context.get_wall_time_ns()));
    *editor->mutable_limits()->mutable_limits() = limits;
  }
  const v1::Disk description = describe_disk(term.inventory, *disk);
  // The publisher repeats the update until every host has it. This call only spares the caller that delay.
  term.layout_publisher.publish_group(group->get_id());
  if (const std::string owner = group->record.owner().host(); !owner.empty()) {
    wire::UpdateLayoutRequest update;
    *update.mutable_layout() = build_group_layout(term.inventory, group->record);
    co_await term.inventory.sync();
    std::ignore = co_await term.host_client.call(owner, wire::kUpdateLayout, std::move(update));
  }
  co_return description;
}

Result<std::vector<std::string>> select_sampled_hosts(const LeadershipTerm& term,
                                                      const v1::DiskTrafficRequest& request,
                                                      const Group* vm) {
  RETURN_IF_ERROR(check_host_filter(term, request));
  std::vector<std::string> names;
  for (const auto& [name, host] : term.inventory.hosts) {
    if (!host->group_ids.empty() && (request.host().empty() || request.host() == name) &&
        (vm == nullptr || vm->hosts.contains(name))) {
      names.push_back(name);
    }
  }
  return names;
}

Task<Result<v1::DiskTrafficList>> get_disk_traffic(LeadershipTerm& term,
                                                   const v1::DiskTrafficRequest& request) {
  wire::SampleDiskTrafficRequest sampling;
  sampling.set_interval_ns(request.interval_ns() == 0 ? kDefaultTrafficInterval.count()
                                                      : request.interval_ns());
  sampling.set_max_disk_count(request.max_disk_count() == 0 ? kDefaultTrafficDiskCount
                                                            : request.max_disk_count());
  sampling.set_order(request.order());
  CO_RETURN_IF_ERROR(wire::validate_traffic_request(sampling));
  std::shared_ptr<Group> vm;
  if (!request.vm().empty()) {
    CO_ASSIGN_OR_RETURN(vm, term.inventory.find_vm(request.vm()));
    sampling.set_group_id(vm->get_id());
  }
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> host_names,
                      select_sampled_hosts(term, request, vm.get()));

  v1::DiskTrafficList list;
  const auto sample_host = [&](size_t index) -> Task<Result<>> {
    co_await sleep_for(static_cast<int64_t>(index) * kHostSampleSpacing);
    CO_ASSIGN_OR_RETURN(wire::DiskTrafficSample sample,
                        co_await term.host_client.call(host_names[index], wire::kSampleDiskTraffic, sampling,
                                                       Duration(sampling.interval_ns()) + kHostCallTimeout));
    for (wire::DiskTraffic& traffic : *sample.mutable_disks()) {
      if (const auto group = term.inventory.find_disk_group(traffic.disk())) {
        traffic.set_vm((*group)->record.vm().name());
        traffic.set_host(host_names[index]);
        *list.add_disks() = std::move(traffic);
      }
    }
    if (std::cmp_greater(list.disks_size(), 2 * sampling.max_disk_count())) {
      wire::keep_busiest_disks(*list.mutable_disks(), sampling);
    }
    co_return {};
  };
  std::vector<Task<Result<>>> calls;
  calls.reserve(host_names.size());
  for (size_t index = 0; index < host_names.size(); ++index) {
    calls.push_back(sample_host(index));
  }
  const std::vector<Result<>> results = co_await collect_results(std::move(calls));
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) {
      list.add_unanswered_hosts(host_names[index]);
    }
  }
  wire::keep_busiest_disks(*list.mutable_disks(), sampling);
  co_return list;
}

}  // namespace

void add_disk_traffic_methods(ApiRouter& router) {
  router.add_method("SetDiskLimits", set_disk_limits);
  router.add_method("GetDiskTraffic", get_disk_traffic);
}

}  // namespace handoff::controller

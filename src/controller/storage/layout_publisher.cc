#include "controller/storage/layout_publisher.h"

#include "base/io/combinators.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentUpdateCount = 256;
constexpr size_t kDigestCountPerTurn = 64;

}  // namespace

LayoutPublisher::LayoutPublisher(const TermContext& context, HostClient& host_client)
    : inventory_(context.inventory),
      host_client_(host_client),
      updates_("layout update", kMaxConcurrentUpdateCount, 5s,
               std::bind_front(&LayoutPublisher::send_layout, this)) {}

void LayoutPublisher::publish_log(const stored::Log& log) {
  if (log.has_group_id()) {
    publish_group(GroupId(log.group_id()));
  } else if (const auto disk = inventory_.find_disk(log.disk())) {
    publish_group((*disk)->group_id);
  } else if (const auto image = inventory_.find_image(log.image())) {
    publish_disks((*image)->clone_names);
    publish_disks(list_readers(inventory_, (*image)->layer_ids).disk_names);
  } else if (const LayerId layer_id{log.layer_id()}; inventory_.layers.contains(layer_id)) {
    publish_disks(list_readers(inventory_, layer_id).disk_names);
  }
}

void LayoutPublisher::publish_disks(const std::set<std::string>& disk_names) {
  for (const std::string& name : disk_names) {
    publish_group(inventory_.disks.at(name).group_id);
  }
}

void LayoutPublisher::publish_group(GroupId group_id) {
  if (const auto group = inventory_.find_group(group_id); group && !(*group)->hosts.empty()) {
    updates_.enqueue(group_id);
  }
}

void LayoutPublisher::handle_report(const wire::HostStatus& status) {
  if (std::exchange(incarnations_[status.name()], Incarnation(status.incarnation())) !=
      status.incarnation()) {
    for (const wire::GroupStatus& group : status.groups()) {
      reported_digests_.emplace_back(group.group_id(), group.layout_digest());
    }
    if (digest_check_.empty()) {
      digest_check_.spawn(check_reported_digests());
    }
  }
  for (const wire::GroupStatus& reported : status.groups()) {
    // The reconciler records the host of an owned group, and then publishes it.
    if (reported.state() == wire::GROUP_STATE_OWNED) {
      continue;
    }
    const GroupId group_id{reported.group_id()};
    if (const auto group = inventory_.find_group(group_id);
        group && !(*group)->hosts.contains(status.name())) {
      unrecorded_hosts_[group_id].insert(status.name());
      updates_.enqueue(group_id);
    }
  }
}

// It yields to the other first reports, for which the API waits.
Task<> LayoutPublisher::check_reported_digests() {
  for (size_t count = 1; !reported_digests_.empty(); ++count) {
    const auto [group_id, digest] = reported_digests_.front();
    reported_digests_.pop_front();
    // A command of the previous leader may be delivering an older layout to a busy group.
    if (const auto group = inventory_.find_group(group_id);
        group && ((*group)->is_busy() || compute_layout_digest(inventory_, (*group)->record) != digest)) {
      publish_group(group_id);
    }
    if (count % kDigestCountPerTurn == 0) {
      co_await sleep_for(0s);
    }
  }
}

// It does not take the group's lock, because the holder may be waiting for a server that has moved.
Task<Result<>> LayoutPublisher::send_layout(GroupId group_id) {
  std::set<std::string> host_names = std::move(unrecorded_hosts_[group_id]);
  unrecorded_hosts_.erase(group_id);
  const auto group = inventory_.find_group(group_id).value_or(nullptr);
  if (!group) {
    co_return {};
  }
  const bool was_busy = group->is_busy();
  wire::UpdateLayoutRequest request;
  *request.mutable_layout() = build_group_layout(inventory_, group->record);
  co_await inventory_.sync();
  std::vector<Task<Result<wire::Empty>>> calls;
  host_names.insert(group->hosts.begin(), group->hosts.end());
  calls.reserve(host_names.size());
  for (const std::string& host_name : host_names) {
    calls.push_back(host_client_.call(host_name, wire::kUpdateLayout, request));
  }
  // A host that lacks the group may be restarting. Otherwise the reconciler removes it from group->hosts.
  for (const auto& result : co_await collect_results(std::move(calls))) {
    CO_RETURN_IF_ERROR(result);
  }
  if (was_busy) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a command with the previous layout may be in flight: group_id={}", group->get_id());
  }
  co_return {};
}

}  // namespace handoff::controller

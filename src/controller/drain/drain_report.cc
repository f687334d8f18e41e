#include "controller/drain/drain_report.h"

#include "base/metrics/percentile.h"
#include "controller/drain/drain_order.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

constexpr int kMaxBlockerCount = 100;
constexpr int kMaxBrownoutCount = 100;

uint64_t get_longer_throttle_ns(const wire::Brownout& brownout) {
  return std::max(brownout.cpu_throttle_ns(), brownout.write_throttle_ns());
}

void add_counts(v1::MigrationCounts& total, const v1::MigrationCounts& counts) {
  total.set_completed(total.completed() + counts.completed());
  total.set_aborted(total.aborted() + counts.aborted());
  total.set_refused(total.refused() + counts.refused());
  total.set_cancelled(total.cancelled() + counts.cancelled());
  total.set_failed(total.failed() + counts.failed());
}

void add_host_metrics(v1::Drain& total, const v1::DrainHost& host) {
  total.set_vm_count_at_start(total.vm_count_at_start() + host.vm_count_at_start());
  total.set_remaining_vm_count(total.remaining_vm_count() + host.remaining_vm_count());
  total.set_moved_vm_count(total.moved_vm_count() + host.moved_vm_count());
  total.set_crashed_vm_count(total.crashed_vm_count() + host.crashed_vm_count());
  total.set_dirty_bytes_at_start(total.dirty_bytes_at_start() + host.dirty_bytes_at_start());
  total.set_dirty_bytes(total.dirty_bytes() + host.dirty_bytes());
  total.set_memory_bytes_at_start(total.memory_bytes_at_start() + host.memory_bytes_at_start());
  total.set_memory_sent_bytes(total.memory_sent_bytes() + host.memory_sent_bytes());
  total.set_memory_remaining_bytes(total.memory_remaining_bytes() + host.memory_remaining_bytes());
  total.set_memory_dirty_bytes_per_second(total.memory_dirty_bytes_per_second() +
                                          host.memory_dirty_bytes_per_second());
  total.set_throttle_percentage(std::max(total.throttle_percentage(), host.throttle_percentage()));
  if (host.has_estimated_remaining_ns()) {
    total.set_estimated_remaining_ns(std::max(total.estimated_remaining_ns(), host.estimated_remaining_ns()));
  }
}

}  // namespace

PlacementPolicy make_placement_policy(const v1::DrainRequest& request) {
  const auto to_set = [](const auto& names) { return std::set<std::string>(names.begin(), names.end()); };
  std::map<std::string, int> avoidance_ranks;
  for (int rank = request.avoided_destinations_size();
       const std::string& name : request.avoided_destinations()) {
    avoidance_ranks[name] = rank--;
  }
  return {.allowed_hosts = to_set(request.allowed_destinations()),
          .preferred_hosts = to_set(request.preferred_destinations()),
          .avoidance_ranks = std::move(avoidance_ranks),
          .incoming_limit = make_migration_limit(request.max_per_destination())};
}

void add_blocker(v1::DrainHost& host, const std::string& kind, const std::string& name,
                 const std::string& reason) {
  if (host.blockers_size() < kMaxBlockerCount) {
    v1::Blocker& blocker = *host.add_blockers();
    blocker.set_kind(kind);
    blocker.set_name(name);
    blocker.set_reason(sanitize_reason(reason));
  }
}

void add_brownout(v1::DrainHost& host, const std::string& vm_name, const wire::Brownout& attempt) {
  auto& entries = *host.mutable_brownouts();
  const auto existing = std::ranges::find(entries, vm_name, &v1::VmBrownout::vm);
  v1::VmBrownout& entry = existing == entries.end() ? *entries.Add() : *existing;
  entry.set_vm(vm_name);
  wire::Brownout& total = *entry.mutable_brownout();
  const uint64_t write_count = total.delayed_write_count() + attempt.delayed_write_count();
  total.set_mean_write_delay_ns((total.mean_write_delay_ns() * total.delayed_write_count() +
                                 attempt.mean_write_delay_ns() * attempt.delayed_write_count()) /
                                std::max<uint64_t>(write_count, 1));
  total.set_delayed_write_count(write_count);
  total.set_write_throttle_ns(total.write_throttle_ns() + attempt.write_throttle_ns());
  total.set_cpu_throttle_ns(total.cpu_throttle_ns() + attempt.cpu_throttle_ns());
  total.set_cpu_throttle_percentage(
      std::max(total.cpu_throttle_percentage(), attempt.cpu_throttle_percentage()));
  std::sort(entries.pointer_begin(), entries.pointer_end(), [](const auto* first, const auto* second) {
    return get_longer_throttle_ns(first->brownout()) > get_longer_throttle_ns(second->brownout());
  });
  if (entries.size() > kMaxBrownoutCount) {
    entries.RemoveLast();
  }
}

void add_unmanaged_domain(v1::DrainHost& status, const std::string& name) {
  add_blocker(status, "domain", sanitize_reason(name),
              "libvirt runs the domain without handoff; adopt, migrate or stop it");
}

std::string get_blocker_kind(const Group& group) {
  return is_externally_managed(group.record) ? "domain" : group.get_kind();
}

std::string describe_blocking_group(const Group& group, const Host& host) {
  if (!group.record.has_vm()) {
    return fmt::format("the standalone disk is exported by host {}; transfer or detach it", host.get_name());
  }
  if (host.is_reporting() && host.stall_reasons.contains(group.get_id())) {
    return "the VM is stalled: " + host.stall_reasons.at(group.get_id());
  }
  if (group.migration) {
    return fmt::format("migration {} has no outcome yet: {}", group.migration->id(),
                       group.migration->status().reason());
  }
  if (const Result<> check = check_not_externally_managed(group.record); !check) {
    return check.error().message;
  }
  if (const Result<> portable = check_vm_is_portable(group.record); !portable) {
    return portable.error().message;
  }
  if (!group.reason.empty()) {
    return group.reason;
  }
  return fmt::format("the VM is still on host {}{}", host.get_name(),
                     host.is_reporting() ? "" : ", which is not up");
}

void record_cache_state(Host& host, const wire::HostStatus& status) {
  host.cache.set_dirty_bytes(status.cache().dirty_bytes());
  host.cache.set_storage_write_bytes(status.cache().storage_write_bytes());
}

v1::DrainHost make_drain_host(const Inventory& inventory, const Host& host, const v1::DrainRequest& request) {
  v1::DrainHost status;
  status.set_name(host.get_name());
  status.set_vm_count_at_start(host.load.vm_count);
  status.set_remaining_vm_count(host.load.vm_count);
  status.set_dirty_bytes_at_start(host.cache.dirty_bytes());
  status.set_dirty_bytes(host.cache.dirty_bytes());
  for (const GroupId group_id : host.group_ids) {
    status.set_memory_bytes_at_start(status.memory_bytes_at_start() +
                                     get_populated_memory_bytes(*inventory.groups.at(group_id)));
  }
  status.set_memory_remaining_bytes(status.memory_bytes_at_start());
  status.set_link_bytes_per_second(
      api::get_lower_bandwidth(host.link_bytes_per_second.value_or(0), request.max_bytes_per_second()));
  return status;
}

api::DrainWork describe_bandwidths(const Inventory& inventory, const v1::DrainRequest& request) {
  api::DrainWork work;
  PlacementPolicy policy = make_placement_policy(request);
  policy.excluded_hosts.insert(request.hosts().begin(), request.hosts().end());
  for (const auto& [name, host] : inventory.hosts) {
    if (policy.accepts_host(*host)) {
      work.destination_bandwidths.push_back(host->link_bytes_per_second.value_or(0));
    }
  }
  for (const auto& [server_id, server] : inventory.servers) {
    if (const wire::StorageStatus& status = server.record.status(); server.is_up()) {
      work.storage_bandwidths.push_back(
          api::get_lower_bandwidth(status.max_bytes_per_second(), status.link_bytes_per_second()));
    }
  }
  return work;
}

uint64_t count_other_writeback_bytes(const Inventory& inventory, const Drain& drain) {
  uint64_t byte_count = 0;
  for (const auto& [name, host] : inventory.hosts) {
    byte_count += drain.hosts.contains(name) ? 0 : host->writeback.get_total();
  }
  return byte_count;
}

Duration compute_drain_floor(const Inventory& inventory, const Drain& drain,
                             double other_write_bytes_per_second) {
  api::DrainWork work = describe_bandwidths(inventory, drain.record.request());
  work.other_write_bytes_per_second = other_write_bytes_per_second;
  const double seconds = to_seconds(Duration(drain.record.end_time_ns() - drain.record.start_time_ns()));
  for (const auto& [name, entry] : drain.hosts) {
    const v1::DrainHost& host = entry.record.status();
    work.sources.push_back(
        {.memory_bytes = static_cast<double>(host.memory_bytes_at_start() + host.unavoidable_resent_bytes()),
         .dirty_bytes = static_cast<double>(host.dirty_bytes_at_start()),
         .write_bytes_per_second = seconds > 0 ? host.written_bytes() / seconds : 0,
         .link_bytes_per_second = static_cast<double>(host.link_bytes_per_second())});
  }
  return api::compute_drain_floor(work).value_or(0s);
}

v1::Drain summarize_drain(const TermContext& context, const Drain& drain,
                          const std::function<v1::DrainHost(const std::string&)>& describe_host) {
  v1::Drain summary = drain.record;
  const int64_t end_time_ns = drain.is_active() ? context.get_wall_time_ns() : summary.end_time_ns();
  summary.set_elapsed_ns(std::max<int64_t>(0, end_time_ns - summary.start_time_ns()));
  if (drain.is_active()) {
    summary.set_state(v1::DRAIN_STATE_RUNNING);
  }
  std::vector<uint64_t> pauses_ns;
  v1::MigrationCounts& counts = *summary.mutable_migrations();
  for (const auto& [name, entry] : drain.hosts) {
    v1::DrainHost& status = *summary.add_hosts() =
        entry.record.status().is_finished() ? entry.record.status() : describe_host(name);
    status.set_moved_vm_count(entry.record.migrations().completed());
    add_host_metrics(summary, status);
    counts.set_active(counts.active() + status.active_migration_count());
    add_counts(counts, entry.record.migrations());
    pauses_ns.insert(pauses_ns.end(), entry.record.pauses_ns().begin(), entry.record.pauses_ns().end());
  }
  if (std::ranges::any_of(summary.hosts(), [](const v1::DrainHost& host) {
        return !host.is_finished() && !host.has_estimated_remaining_ns();
      })) {
    summary.clear_estimated_remaining_ns();
  }
  v1::PauseSummary& pause = *summary.mutable_pause();
  if (!pauses_ns.empty()) {
    std::ranges::sort(pauses_ns);
    pause.set_count(pauses_ns.size());
    pause.set_p50_ns(get_percentile(pauses_ns, 50));
    pause.set_p99_ns(get_percentile(pauses_ns, 99));
    pause.set_max_ns(pauses_ns.back());
  }
  return summary;
}

}  // namespace handoff::controller

#include "tools/bench/run/sampler.h"

#include <condition_variable>

#include "tools/bench/run/testbed/process_table.h"

namespace handoff::bench {
namespace {

using google::protobuf::Message;

constexpr std::array kCacheGauges{"cached_bytes", "dirty_bytes"};
constexpr std::array kCacheCounters{"storage_read_bytes", "storage_write_bytes", "base_storage_read_bytes",
                                    "base_evicted_bytes", "read_hit_count",      "read_miss_count",
                                    "guest_read_bytes",   "guest_write_bytes",   "invalidated_bytes",
                                    "warmed_bytes"};
constexpr std::array kStorageCounters{"read_bytes", "device_written_bytes", "stale_epoch_rejection_count",
                                      "appended_bytes", "relocated_bytes"};
constexpr std::array kStorageGauges{"capacity_bytes", "used_bytes", "live_bytes"};

// Adds the uint64 fields field_names of `values` to those of `total`.
void add_fields(Message& total, const Message& values, std::span<const char* const> field_names) {
  const google::protobuf::Reflection& reflection = *total.GetReflection();
  for (const char* name : field_names) {
    const auto* field = total.GetDescriptor()->FindFieldByName(name);
    reflection.SetUInt64(&total, field,
                         reflection.GetUInt64(total, field) + reflection.GetUInt64(values, field));
  }
}

// Returns a message whose fields field_names are their increases since the previous call with `counters`.
template <typename Values>
Values record_counters(const Values& values, std::span<const char* const> field_names, uint64_t incarnation,
                       std::map<std::string, ReportedCounter>& counters) {
  const google::protobuf::Reflection& reflection = *Values::GetReflection();
  Values increases;
  for (const char* name : field_names) {
    const auto* field = Values::descriptor()->FindFieldByName(name);
    reflection.SetUInt64(&increases, field,
                         counters[name].record_value(reflection.GetUInt64(values, field), incarnation));
  }
  return increases;
}

struct RoleTotals {
  uint64_t memory_bytes = 0;
  double cpu_seconds = 0;
};

}  // namespace

Sampler::Sampler(RunContext& context) : context_(context) {
  take_sample();
  thread_ = std::jthread(std::bind_front(&Sampler::run_until_stopped, this));
}

void Sampler::run_until_stopped(const std::stop_token& stop_token) {
  std::condition_variable_any stop_requested;
  std::unique_lock lock(mutex_);
  TimePoint sample_time = TimePoint::clock::now();
  do {
    // With a longer period than the reports', some samples would have the increases of two reports.
    sample_time = std::max<TimePoint>(sample_time + wire::kReportInterval,
                                      TimePoint::clock::now() + Duration(wire::kReportInterval) / 2);
    stop_requested.wait_until(lock, stop_token, sample_time, [] { return false; });
    if (context_.cancellation.check_cancelled()) {
      take_sample();
    }
  } while (!stop_token.stop_requested());
}

uint64_t Sampler::count_stale_epoch_rejections() {
  const std::lock_guard lock(mutex_);
  take_sample();
  return stale_epoch_rejection_count_;
}

// Calls fail while the control plane is down. The next sample then has the increases of that time.
void Sampler::take_sample() {
  if (context_.testbed.get_local_cluster()) {
    std::ignore = sample_processes();
  }
  if (Sample sample; sample_hosts(sample)) {
    std::ignore = sample_storage(sample);
    sample.set_time_ns(get_wall_time_ns());
    stale_epoch_rejection_count_ += sample.storage().stale_epoch_rejection_count();
    *context_.record.lock()->add_samples() = std::move(sample);
  }
}

Result<> Sampler::sample_hosts(Sample& sample) {
  ASSIGN_OR_RETURN(const v1::HostList list, context_.client.list_all(client::kListHosts));
  for (const std::string& name : context_.host_names) {
    const auto host = std::ranges::lower_bound(list.hosts(), name, {}, &v1::Host::name);
    wire::CacheStats increases;
    if (host != list.hosts().end() && host->name() == name &&
        (host->state() == v1::NODE_STATE_UP || host->state() == v1::NODE_STATE_UNHEALTHY)) {
      increases = record_counters(host->cache(), kCacheCounters, host->incarnation(), host_counters_[name]);
      add_fields(*sample.mutable_cache(), increases, kCacheCounters);
      add_fields(*sample.mutable_cache(), host->cache(), kCacheGauges);
    }
    sample.add_host_hit_counts(increases.read_hit_count());
    sample.add_host_miss_counts(increases.read_miss_count());
  }
  return {};
}

Result<> Sampler::sample_storage(Sample& sample) {
  ASSIGN_OR_RETURN(const v1::StorageServerList list, context_.client.list_all(client::kListStorageServers));
  for (const v1::StorageServer& server : list.servers()) {
    if (server.state() != v1::NODE_STATE_UP) {
      continue;
    }
    const wire::StorageStatus& status = server.status();
    wire::StorageStatus& total = *sample.mutable_storage();
    add_fields(
        total,
        record_counters(status, kStorageCounters, status.incarnation(), server_counters_[server.name()]),
        kStorageCounters);
    add_fields(total, status, kStorageGauges);
    total.set_max_shard_extent_count(
        std::max(total.max_shard_extent_count(), status.max_shard_extent_count()));
  }
  return {};
}

Result<> Sampler::sample_processes() {
  ASSIGN_OR_RETURN(const std::vector<cluster::Node> nodes,
                   context_.testbed.get_local_cluster()->list_nodes());
  std::map<pid_t, std::string> node_roles;
  for (const cluster::Node& node : nodes) {
    if (node.pid) {
      node_roles[*node.pid] = node_roles[node.daemon_pid.value_or(*node.pid)] = get_role_name(node.role);
    }
  }
  const Duration interval = TimePoint::clock::now() - process_sample_time_;
  process_sample_time_ += interval;
  const bool is_first_sample = cpu_seconds_.empty();
  auto previous_cpu_seconds = std::exchange(cpu_seconds_, {});
  auto role_usage = context_.record.lock()->role_usage();
  std::map<std::string, RoleTotals> totals;
  for (const ProcessEntry& process : list_processes()) {
    if (!node_roles.contains(process.pid) && !node_roles.contains(process.parent_pid)) {
      continue;
    }
    const std::string role = node_roles.contains(process.pid) ? node_roles[process.pid] : "guest";
    const ProcessUsage current = read_process_usage(process.pid);
    RoleUsage& usage = role_usage[role];
    usage.set_peak_process_memory_bytes(
        std::max(usage.peak_process_memory_bytes(), current.peak_memory_bytes));
    usage.set_peak_process_descriptor_count(
        std::max(usage.peak_process_descriptor_count(), current.descriptor_count));
    totals[role].memory_bytes += current.memory_bytes;
    totals[role].cpu_seconds +=
        is_first_sample ? 0 : std::max(0.0, process.cpu_seconds - previous_cpu_seconds[process.pid]);
    cpu_seconds_[process.pid] = process.cpu_seconds;
  }
  for (const auto& [role, total] : totals) {
    RoleUsage& usage = role_usage[role];
    usage.set_peak_total_memory_bytes(std::max(usage.peak_total_memory_bytes(), total.memory_bytes));
    usage.set_cpu_seconds(usage.cpu_seconds() + total.cpu_seconds);
    // CPU times have a resolution of 10 ms, which is too coarse for a shorter interval.
    usage.set_peak_cpu_cores(std::max(
        usage.peak_cpu_cores(), total.cpu_seconds / to_seconds(std::max(interval, wire::kReportInterval))));
  }
  context_.record.lock()->mutable_role_usage()->swap(role_usage);
  return {};
}

}  // namespace handoff::bench

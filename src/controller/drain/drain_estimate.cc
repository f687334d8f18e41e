#include "controller/drain/drain_estimate.h"

#include <queue>

#include "base/metrics/percentile.h"
#include "controller/drain/drain_order.h"
#include "controller/drain/drain_report.h"

namespace handoff::controller {
namespace {

// The estimated overhead of a migration, until one of the same driver has completed.
constexpr Duration kAssumedQemuOverhead = 400ms;
constexpr Duration kAssumedStandInOverhead = 50ms;
constexpr size_t kMaxSampleCount = 64;
constexpr int kMaxExaminedMigrationCount = 1000;
// A drain shows the hypervisors' rate if it took much longer than its floor, and mostly sent RAM.
constexpr double kMaxFloorShare = 0.7;
constexpr uint64_t kMinMemoryFactor = 8;
constexpr uint64_t kMinSampleSize = 512 * kMiB;
// The number of concurrent writebacks that delay the first VM's RAM copy.
constexpr size_t kConcurrentWritebackCount = 4;
// LZ4 and the relay together. Each channel of a copy uses one CPU.
constexpr double kCompressedBytesPerCpuSecond = 384 * kMiB;
constexpr double kMaxCompressionCpuCount = 4;

// Returns the RAM that crosses the link. What the source's CPUs cannot compress meanwhile crosses it as it
// is.
double estimate_link_memory_bytes(const Group& group, double bytes_per_second,
                                  const wire::DrainMeasurement& load) {
  double fraction = 1;
  if (const double sampled = group.load.memory().compressed_fraction(); sampled > 0 && bytes_per_second > 0) {
    const double cpu_count = load.has_compression_cpu_count()
                                 ? std::min(load.compression_cpu_count(), kMaxCompressionCpuCount)
                                 : kMaxCompressionCpuCount;
    const double saved_bytes_per_second = cpu_count * kCompressedBytesPerCpuSecond * (1 - sampled);
    fraction = std::max(sampled, bytes_per_second / (bytes_per_second + saved_bytes_per_second));
  }
  return fraction * estimate_copied_memory_bytes(group, bytes_per_second / fraction);
}

// Returns 0 if bytes_per_second is unknown.
Duration compute_transfer_duration(double byte_count, double write_bytes_per_second,
                                   double bytes_per_second) {
  return api::compute_drain_floor({.sources = {{0, byte_count, write_bytes_per_second, bytes_per_second}}})
      .value_or(0s);
}

enum class Driver { kQemu, kStandIn };

// Returns the median time that recent migrations of the driver took to prepare and to switch over.
Duration measure_overhead(const Inventory& inventory, Driver driver) {
  const bool is_qemu = driver == Driver::kQemu;
  std::vector<Duration> durations;
  int examined_count = 0;
  for (auto entry = inventory.migrations.rbegin();
       entry != inventory.migrations.rend() && durations.size() < kMaxSampleCount &&
       ++examined_count <= kMaxExaminedMigrationCount;
       ++entry) {
    const wire::MigrationStatus& status = entry->second->status();
    const auto group = inventory.find_group(GroupId(status.group_id()));
    if (status.outcome() == wire::MIGRATION_OUTCOME_COMPLETED && group &&
        (*group)->record.vm().has_qemu() == is_qemu &&
        status.phase_durations_ns_size() > wire::MIGRATION_PHASE_PREPARE) {
      durations.emplace_back(status.phase_durations_ns(wire::MIGRATION_PHASE_PREPARE) + status.pause_ns());
    }
  }
  if (durations.empty()) {
    return is_qemu ? kAssumedQemuOverhead : kAssumedStandInOverhead;
  }
  std::ranges::sort(durations);
  return get_percentile(durations, 50);
}

// The probe omits the hypervisors' CPU time and page faults. Returns the median rate at which recent drains
// sent RAM from a source that nothing else limited, or 0.
double measure_memory_rate(const Inventory& inventory, Duration overhead) {
  std::vector<double> rates;
  for (auto entry = inventory.drains.rbegin();
       entry != inventory.drains.rend() && rates.size() < kMaxSampleCount; ++entry) {
    const v1::Drain& drain = entry->second->record;
    const Duration duration = Duration(drain.end_time_ns() - drain.start_time_ns());
    if (drain.state() != v1::DRAIN_STATE_COMPLETED || drain.request().max_per_source() != 0 ||
        drain.request().max_per_destination() != 0 ||
        Duration(drain.floor_ns()) > kMaxFloorShare * duration) {
      continue;
    }
    for (const auto& [name, entry] : entry->second->hosts) {
      const v1::DrainHost& host = entry.record.status();
      const Duration copy_duration = Duration(host.end_time_ns() - drain.start_time_ns()) - overhead;
      if (host.memory_sent_bytes() >=
              std::max(kMinSampleSize, kMinMemoryFactor * host.dirty_bytes_at_start()) &&
          entry.record.migrations().aborted() + entry.record.migrations().refused() +
                  entry.record.migrations().failed() ==
              0 &&
          copy_duration > 0s) {
        rates.push_back(host.memory_sent_bytes() / to_seconds(copy_duration));
      }
    }
  }
  std::ranges::sort(rates);
  return rates.empty() ? 0 : get_percentile(rates, 50);
}

// Returns when the last of `durations` ends, if each starts in the first free slot. One slot is added in each
// growth_interval.
Duration schedule_durations(const std::vector<Duration>& durations, size_t slot_count,
                            Duration growth_interval) {
  std::priority_queue<Duration, std::vector<Duration>, std::greater<>> free_times;
  for (size_t index = 0; index < std::min(slot_count, durations.size()); ++index) {
    free_times.push(static_cast<int64_t>(index) * growth_interval);
  }
  Duration end_time = 0s;
  for (const Duration duration : durations) {
    const Duration time = free_times.top() + duration;
    free_times.pop();
    free_times.push(time);
    end_time = std::max(end_time, time);
  }
  return end_time;
}

// A VM's RAM copy follows its writeback, which shares the bandwidth with the next few VMs. Returns when the
// last copy ends, if the writeback of all `groups` takes writeback_duration.
Duration schedule_copies(const std::vector<Group*>& groups, Duration writeback_duration,
                         double link_bytes_per_second, const wire::DrainMeasurement& load) {
  double total_dirty_bytes = 1;
  for (const Group* group : groups) {
    total_dirty_bytes += group->load.dirty_bytes();
  }
  double written_bytes = 0;
  Duration link_free_time = 0s;
  for (size_t index = 0; index < groups.size() && link_bytes_per_second > 0; ++index) {
    const uint64_t dirty_bytes = groups[index]->load.dirty_bytes();
    written_bytes += dirty_bytes;
    double preceding_bytes = written_bytes;
    for (size_t later = index + 1; later < std::min(groups.size(), index + kConcurrentWritebackCount);
         ++later) {
      preceding_bytes += std::min(dirty_bytes, groups[later]->load.dirty_bytes());
    }
    const auto convergence_time =
        std::chrono::duration_cast<Duration>(writeback_duration * (preceding_bytes / total_dirty_bytes));
    link_free_time =
        std::max(link_free_time, convergence_time) +
        compute_transfer_duration(estimate_link_memory_bytes(*groups[index], link_bytes_per_second, load), 0,
                                  link_bytes_per_second);
  }
  return std::max(writeback_duration, link_free_time);
}

size_t get_slot_count(uint32_t requested_count, bool has_memory) {
  const MigrationLimit limit = make_migration_limit(requested_count);
  return has_memory ? limit.max_busy : limit.max_total;
}

}  // namespace

Duration estimate_drain_duration(const Inventory& inventory, const v1::DrainRequest& request,
                                 const MeasuredLoads& loads) {
  const Duration qemu_overhead = measure_overhead(inventory, Driver::kQemu);
  const Duration stand_in_overhead = measure_overhead(inventory, Driver::kStandIn);
  const double memory_rate = measure_memory_rate(inventory, qemu_overhead);
  api::DrainWork work = describe_bandwidths(inventory, request);
  for (const auto& [name, host] : inventory.hosts) {
    work.other_write_bytes_per_second +=
        contains_value(request.hosts(), name) ? 0 : host->writeback.get_rate();
  }
  Duration slot_duration = 0s;
  Duration source_duration = 0s;
  Duration max_overhead = 0s;
  std::vector<Duration> all_durations;
  bool has_memory = false;
  for (const std::string& name : request.hosts()) {
    const Host& host = *inventory.hosts.at(name);
    const wire::DrainMeasurement& load =
        loads.contains(name) ? loads.at(name) : wire::DrainMeasurement::default_instance();
    api::DrainWork::Source& source = work.sources.emplace_back();
    source.dirty_bytes = loads.contains(name) ? load.dirty_bytes() : host.cache.dirty_bytes();
    source.memory_bytes = load.warm_bytes();
    source.link_bytes_per_second = api::get_lower_bandwidth(
        make_drain_host(inventory, host, request).link_bytes_per_second(), load.link_bytes_per_second());
    double uncompressed_bytes = source.memory_bytes;
    std::vector<Duration> durations;
    const std::vector<Group*> groups = list_groups_in_drain_order(inventory, host);
    for (const Group* group : groups) {
      const Duration overhead = group->record.vm().has_qemu() ? qemu_overhead : stand_in_overhead;
      max_overhead = std::max(max_overhead, overhead);
      durations.push_back(overhead + Duration(group->record.vm().workload().precopy_duration_ns()));
      source.memory_bytes += estimate_link_memory_bytes(*group, source.link_bytes_per_second, load);
      uncompressed_bytes += estimate_copied_memory_bytes(*group, source.link_bytes_per_second);
      // On average, a VM stays for half of the drain.
      source.write_bytes_per_second += group->load.write_bytes_per_second() / 2.0;
    }
    const Duration writeback_duration = compute_transfer_duration(
        source.dirty_bytes, source.write_bytes_per_second, load.writeback_bytes_per_second());
    source_duration =
        std::max({source_duration, compute_transfer_duration(uncompressed_bytes, 0, memory_rate),
                  schedule_copies(groups, writeback_duration, source.link_bytes_per_second, load)});
    has_memory |= host.load.memory_bytes > 0;
    slot_duration =
        std::max(slot_duration,
                 schedule_durations(
                     durations, get_slot_count(request.max_per_source(), host.load.memory_bytes > 0),
                     request.max_per_source() == 0 ? get_window_growth_interval(request.hosts_size()) : 0s));
    all_durations.insert(all_durations.end(), durations.begin(), durations.end());
  }
  if (const size_t slot_count =
          work.destination_bandwidths.size() * get_slot_count(request.max_per_destination(), has_memory)) {
    slot_duration = std::max(slot_duration, schedule_durations(all_durations, slot_count, 0s));
  }
  const Duration transfer_duration = std::max(api::compute_drain_floor(work).value_or(0s), source_duration);
  return std::max(slot_duration, transfer_duration + max_overhead);
}

}  // namespace handoff::controller

#include "host/requests/drain_requests.h"

#include "base/io/combinators.h"
#include "host/migration/link_probe.h"
#include "protocol/methods/drain_methods.h"

namespace handoff::host {
namespace {

constexpr size_t kMaxShardSlotCount = 16;
constexpr Duration kMaxWritebackProbeDuration = 1s;
constexpr Duration kProbePollInterval = 5ms;
// A dry run leaves most of the dirty data to the drain that it describes.
constexpr uint64_t kProbedDirtyDivisor = 4;
// The time for less than this is mostly latency.
constexpr uint64_t kMinProbeSize = 4 * kMiB;

std::vector<GroupId> list_vm_group_ids(const GroupTable& table) {
  std::vector<GroupId> group_ids;
  for (const auto& [group_id, group] : table.get_groups()) {
    if (group->is_idle_owner() && group->get_attachment().get_vm() != nullptr) {
      group_ids.push_back(group_id);
    }
  }
  return group_ids;
}

Task<wire::CacheStats> collect_cache_stats(Runtime& runtime, Sharded<HostShard>& shards) {
  const auto get_stats = [](HostShard& shard) -> Task<Result<wire::CacheStats>> {
    co_return shard.cache_shard.get_stats();
  };
  wire::CacheStats total;
  for (const auto& stats : co_await collect_results(shards.call_all(runtime, get_stats))) {
    cache::add_stats(total, stats.value_or(wire::CacheStats()));
  }
  co_return total;
}

// Returns the rate of all shards together, or 0 if too little is dirty.
Task<Result<uint64_t>> measure_writeback(Runtime& runtime, Sharded<HostShard>& shards,
                                         uint64_t max_bytes_per_second) {
  const wire::CacheStats initial = co_await collect_cache_stats(runtime, shards);
  const uint64_t probe_size = initial.dirty_bytes() / kProbedDirtyDivisor;
  if (probe_size < kMinProbeSize) {
    co_return 0;
  }
  const auto limiter = std::make_shared<BandwidthLimiter>(max_bytes_per_second);
  // The next PrepareDrain restores a schedule that this one replaces.
  const auto write_back_until = [&](TimePoint end_time) {
    return run_all(shards.call_all(runtime, [limiter, end_time](HostShard& shard) -> Task<Result<>> {
      shard.early_writeback.set_schedule(
          {list_vm_group_ids(shard.groups), limiter, end_time, kMaxShardSlotCount});
      co_return {};
    }));
  };
  const TimePoint start_time = get_time();
  const TimePoint deadline = start_time + kMaxWritebackProbeDuration;
  CO_RETURN_IF_ERROR(co_await write_back_until(deadline));
  std::vector<std::pair<TimePoint, uint64_t>> samples{{start_time, 0}};
  while (samples.back().second < probe_size && get_time() < deadline) {
    co_await sleep_for(kProbePollInterval);
    const wire::CacheStats stats = co_await collect_cache_stats(runtime, shards);
    samples.emplace_back(get_time(), stats.storage_write_bytes() - initial.storage_write_bytes());
  }
  CO_RETURN_IF_ERROR(co_await write_back_until(start_time));
  // The windows open during the first third.
  const auto [first_time, first_bytes] = samples[samples.size() / 3];
  co_return (samples.back().second - first_bytes) / to_seconds(samples.back().first - first_time);
}

Task<Result<uint64_t>> estimate_warm_bytes(HostShard& shard) {
  uint64_t byte_count = 0;
  for (const GroupId group_id : list_vm_group_ids(shard.groups)) {
    if (const auto group = shard.groups.find_group(group_id)) {
      for (const auto& disk : (*group)->get_attachment().get_disks().get_caches()) {
        byte_count += disk->estimate_warm_bytes();
      }
    }
    co_await sleep_for(0s);
  }
  co_return byte_count;
}

Task<Result<std::optional<double>>> measure_compression_cpus(HostShard& shard) {
  const std::shared_ptr<CompressionBudget> budget = shard.groups.get_environment().compression_budget;
  if (!budget || budget->is_forced()) {
    co_return std::nullopt;
  }
  // Ends the previous sample, which may be hours long.
  budget->measure_available_cpu_count(get_time());
  co_await sleep_for(CompressionBudget::kSampleInterval);
  co_return budget->measure_available_cpu_count(get_time());
}

Task<Result<rpc::Reply<wire::DrainMeasurement>>> measure_drain(Runtime& runtime, Sharded<HostShard>& shards,
                                                               wire::MeasureDrainRequest request) {
  wire::DrainMeasurement measurement;
  CO_ASSIGN_OR_RETURN(const auto cpu_count, co_await shards.call(runtime, 0, &measure_compression_cpus));
  if (cpu_count) {
    measurement.set_compression_cpu_count(*cpu_count);
  }
  if (!request.destination_host().empty()) {
    const auto measure_link = [request](HostShard& shard) {
      const attachment::Environment& environment = shard.groups.get_environment();
      return migration::measure_link(environment.runtime, migration::get_memory_environment(environment),
                                     request);
    };
    CO_ASSIGN_OR_RETURN(const uint64_t link_rate, co_await shards.call(runtime, 0, measure_link));
    measurement.set_link_bytes_per_second(link_rate);
  }
  CO_ASSIGN_OR_RETURN(const uint64_t rate,
                      co_await measure_writeback(runtime, shards, request.max_bytes_per_second()));
  measurement.set_writeback_bytes_per_second(rate);
  measurement.set_dirty_bytes((co_await collect_cache_stats(runtime, shards)).dirty_bytes());
  for (const auto& byte_count : co_await collect_results(shards.call_all(runtime, &estimate_warm_bytes))) {
    measurement.set_warm_bytes(measurement.warm_bytes() + byte_count.value_or(0));
  }
  co_return rpc::Reply<wire::DrainMeasurement>{std::move(measurement)};
}

Task<Result<rpc::Reply<wire::Empty>>> prepare_drain(Runtime& runtime, Sharded<HostShard>& shards,
                                                    wire::PrepareDrainRequest request) {
  const size_t slot_count = std::min(
      align_up(request.slot_count() == 0 ? UINT32_MAX : size_t{request.slot_count()}, shards.size()) /
          shards.size(),
      kMaxShardSlotCount);
  const auto set_schedule = [request, slot_count](HostShard& shard) -> Task<Result<>> {
    const auto& limiter = shard.groups.get_environment().migration_limiter;
    limiter->set_bytes_per_second(request.max_bytes_per_second());
    shard.early_writeback.set_schedule(
        {{request.group_ids().begin(), request.group_ids().end()},
         limiter,
         get_time() + wire::kDrainPreparationDuration,
         slot_count,
         request.should_repeat(),
         {request.priority_group_ids().begin(), request.priority_group_ids().end()}});
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_all(shards.call_all(runtime, set_schedule)));
  co_return rpc::Reply<wire::Empty>{};
}

}  // namespace

void register_drain_requests(rpc::Server& server, Runtime& runtime, Sharded<HostShard>& shards) {
  server.register_handler(wire::kPrepareDrain, [&](rpc::Call<wire::PrepareDrainRequest> call) {
    return prepare_drain(runtime, shards, std::move(call.message));
  });
  server.register_handler(wire::kMeasureDrain, [&](rpc::Call<wire::MeasureDrainRequest> call) {
    return measure_drain(runtime, shards, std::move(call.message));
  });
}

}  // namespace handoff::host

#include "base/common/threshold.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

using Counter = std::function<uint64_t(const Sample&)>;
using Windows = std::vector<TimeWindow>;
using wire::CacheStats;
using wire::StorageStatus;

Counter select_counter(uint64_t (CacheStats::*get_value)() const) {
  return [=](const Sample& sample) { return (sample.cache().*get_value)(); };
}

Counter select_counter(uint64_t (StorageStatus::*get_value)() const) {
  return [=](const Sample& sample) { return (sample.storage().*get_value)(); };
}

TimeWindow get_sample_window(const RunRecord& record, int index) {
  return {record.samples(index - 1).time_ns(), record.samples(index).time_ns()};
}

struct Increase {
  double amount = 0;
  double seconds = 0;

  Json get_total() const { return make_metric(seconds > 0, std::llround(amount)); }
  Json get_rate() const { return divide_metrics(amount, seconds); }
};

// A sample that a window covers partly counts in proportion. Precondition: the windows are disjoint.
Increase sum_counter(const RunRecord& record, const Counter& counter,
                     const Windows& windows = {TimeWindow()}) {
  Increase increase;
  for (int index = 1; index < record.samples_size(); ++index) {
    const TimeWindow interval = get_sample_window(record, index);
    for (const TimeWindow& window : windows) {
      const double seconds = get_seconds(
          {std::max(interval.start_time, window.start_time), std::min(interval.end_time, window.end_time)});
      if (seconds > 0) {
        increase.amount +=
            static_cast<double>(counter(record.samples(index))) * seconds / get_seconds(interval);
        increase.seconds += seconds;
      }
    }
  }
  return increase;
}

// Returns, by host, the disjoint periods that follow the arrivals of VMs.
std::map<std::string, Windows> list_post_resume_windows(const RunRecord& record) {
  std::multimap<int64_t, std::string> arrivals;
  for (const auto& [id, migration] : record.migrations()) {
    if (migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
      arrivals.emplace(migration.end_time_ns(), migration.destination_host());
    }
  }
  std::map<std::string, Windows> windows_by_host;
  for (const auto& [time, host_name] : arrivals) {
    Windows& windows = windows_by_host[host_name];
    if (windows.empty() || time > windows.back().end_time) {
      windows.push_back({time});
    }
    windows.back().end_time = time + kPostResumeDuration.count();
  }
  return windows_by_host;
}

Json compare_hit_ratios(const RunRecord& record) {
  const Windows baseline{get_baseline_window(record)};
  const double earlier_hit_count =
      sum_counter(record, select_counter(&CacheStats::read_hit_count), baseline).amount;
  const double earlier_miss_count =
      sum_counter(record, select_counter(&CacheStats::read_miss_count), baseline).amount;
  std::map<std::string, Windows> windows_by_host = list_post_resume_windows(record);
  double hit_count = 0;
  double miss_count = 0;
  for (int index = 0; index < record.host_names_size(); ++index) {
    const Windows& windows = windows_by_host[record.host_names(index)];
    hit_count += sum_counter(
                     record, [&](const Sample& sample) { return sample.host_hit_counts(index); }, windows)
                     .amount;
    miss_count += sum_counter(
                      record, [&](const Sample& sample) { return sample.host_miss_counts(index); }, windows)
                      .amount;
  }
  const Json before = divide_metrics(earlier_hit_count, earlier_hit_count + earlier_miss_count);
  return compare_metrics(before, "after_resume", divide_metrics(hit_count, hit_count + miss_count));
}

Json describe_cache(const RunRecord& record) {
  const auto get_total = [&](auto get_value) {
    return sum_counter(record, select_counter(get_value), {get_window_since_first_move(record)}).get_total();
  };
  return {
      {"hit_ratio", compare_hit_ratios(record)},
      {"base_evicted_bytes", get_total(&CacheStats::base_evicted_bytes)},
      {"invalidated_bytes", sum_counter(record, select_counter(&CacheStats::invalidated_bytes)).get_total()},
      {"warmed_bytes", sum_counter(record, select_counter(&CacheStats::warmed_bytes)).get_total()}};
}

Json describe_storage(const RunRecord& record) {
  const auto get_total = [&](auto get_value) {
    return sum_counter(record, select_counter(get_value)).get_total();
  };
  const auto compare_rates = [&](auto get_value) {
    const Counter counter = select_counter(get_value);
    return compare_metrics(sum_counter(record, counter, {get_baseline_window(record)}).get_rate(), "during",
                           sum_counter(record, counter, list_move_windows(record)).get_rate());
  };
  const Json writeback_bytes = get_total(&CacheStats::storage_write_bytes);
  const Json device_bytes = get_total(&StorageStatus::device_written_bytes);
  return {{"read_bytes_per_second", compare_rates(&CacheStats::storage_read_bytes)},
          {"write_bytes_per_second", compare_rates(&StorageStatus::device_written_bytes)},
          {"guest_written_bytes", get_total(&CacheStats::guest_write_bytes)},
          {"writeback_bytes", writeback_bytes},
          {"device_written_bytes", device_bytes},
          {"write_amplification", divide_metrics(device_bytes, writeback_bytes)},
          {"stale_epoch_rejections", get_total(&StorageStatus::stale_epoch_rejection_count)}};
}

// How long drains ran while a storage server was wiped or being rebuilt.
double sum_drain_seconds_during_rebuilds(const Scenario& scenario, const RunRecord& record) {
  double seconds = 0;
  for (const FaultEvent& event : record.fault_events()) {
    if (scenario.faults.at(event.fault_index()).kind != FaultKind::kWipe ||
        !std::ranges::any_of(event.targets(), [](const auto& name) { return name.starts_with("storage"); })) {
      continue;
    }
    for (const DrainPeriod& period : list_drain_periods(record)) {
      seconds += std::max(0.0, get_seconds({std::max(period.window.start_time, event.start_time_ns()),
                                            std::min(period.window.end_time, event.end_time_ns())}));
    }
  }
  return seconds;
}

Json describe_pool(const Scenario& scenario, const RunRecord& record) {
  StorageStatus pool;
  for (const Sample& sample : record.samples()) {
    if (sample.time_ns() <= record.warmup_end_time_ns() && sample.has_storage()) {
      pool = sample.storage();
    }
  }
  const double appended_bytes =
      sum_counter(record, select_counter(&StorageStatus::appended_bytes), {{0, record.warmup_end_time_ns()}})
          .amount;
  const Counter relocated_bytes = select_counter(&StorageStatus::relocated_bytes);
  return {
      {"max_shard_extent_count", make_metric(pool.capacity_bytes() > 0, pool.max_shard_extent_count())},
      {"live_ratio", divide_metrics(pool.live_bytes(), pool.capacity_bytes())},
      {"used_ratio", divide_metrics(pool.used_bytes(), pool.capacity_bytes())},
      {"overwrite_ratio", divide_metrics(appended_bytes, pool.live_bytes())},
      {"relocated_bytes", sum_counter(record, relocated_bytes).get_total()},
      {"drain_relocated_bytes", sum_counter(record, relocated_bytes, list_move_windows(record)).get_total()},
      {"drain_during_rebuild_seconds", sum_drain_seconds_during_rebuilds(scenario, record)},
      // The daemons of the run's own cluster inherit the seed.
      {"threshold_seed", make_metric(record.name_prefix().empty(), get_threshold_seed())}};
}

Json describe_usage(const RunRecord& record, const std::string& role) {
  const bool is_measured = record.role_usage().contains(role);
  const RoleUsage usage = is_measured ? record.role_usage().at(role) : RoleUsage();
  return {{"peak_process_memory_bytes", make_metric(is_measured, usage.peak_process_memory_bytes())},
          {"peak_total_memory_bytes", make_metric(is_measured, usage.peak_total_memory_bytes())},
          {"peak_process_descriptors", make_metric(is_measured, usage.peak_process_descriptor_count())},
          {"cpu_seconds", make_metric(is_measured, usage.cpu_seconds())},
          {"peak_cpu_cores", make_metric(is_measured, usage.peak_cpu_cores())}};
}

Json describe_sample(const RunRecord& record, int index) {
  const Sample& sample = record.samples(index);
  const CacheStats& cache = sample.cache();
  const double seconds = get_seconds(get_sample_window(record, index));
  return {
      {"seconds", get_scenario_time(record, sample.time_ns())},
      {"dirty_bytes", cache.dirty_bytes()},
      {"cached_bytes", cache.cached_bytes()},
      {"hit_ratio", divide_metrics(cache.read_hit_count(), cache.read_hit_count() + cache.read_miss_count())},
      {"guest_read_bytes_per_second", divide_metrics(cache.guest_read_bytes(), seconds)},
      {"guest_write_bytes_per_second", divide_metrics(cache.guest_write_bytes(), seconds)},
      {"writeback_bytes_per_second", divide_metrics(cache.storage_write_bytes(), seconds)},
      {"storage_read_bytes_per_second", divide_metrics(cache.storage_read_bytes(), seconds)},
      {"storage_write_bytes_per_second", divide_metrics(sample.storage().device_written_bytes(), seconds)}};
}

}  // namespace

void add_load_metrics(const RunData& run_data, Json& result) {
  const RunRecord& record = run_data.record;
  result["base_refetch_bytes"] = sum_counter(record, select_counter(&CacheStats::base_storage_read_bytes),
                                             {get_window_since_first_move(record)})
                                     .get_total();
  result["cache"] = describe_cache(record);
  result["storage"] = describe_storage(record);
  result["pool"] = describe_pool(run_data.scenario, record);
  for (const char* role : {"etcd", "controller", "storage", "host", "guest"}) {
    result["resources"][role] = describe_usage(record, role);
  }
  Json samples = Json::array();
  for (int index = 1; index < record.samples_size(); ++index) {
    samples.push_back(describe_sample(record, index));
  }
  result["time_series"] = std::move(samples);
}

}  // namespace handoff::bench

#pragma once

#include <thread>

#include "base/metrics/reported_counter.h"
#include "protocol/limits.h"
#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// After this time, the controller's metrics include an event on a node.
inline constexpr Duration kReportDelay = wire::kReportInterval + 100ms;

// Adds a Sample and the processes' resource usage to the record every second, for as long as it exists.
class Sampler {
 public:
  explicit Sampler(RunContext& context);

  // Takes an additional sample now, and returns the stale-epoch rejections since the first one.
  uint64_t count_stale_epoch_rejections();

 private:
  void run_until_stopped(const std::stop_token& stop_token);
  void take_sample();
  Result<> sample_hosts(Sample& sample);
  Result<> sample_storage(Sample& sample);
  Result<> sample_processes();

  RunContext& context_;
  std::mutex mutex_;
  // The keys are the node's name and the field's name.
  std::map<std::string, std::map<std::string, ReportedCounter>> host_counters_;
  std::map<std::string, std::map<std::string, ReportedCounter>> server_counters_;
  // As of the previous sample.
  std::map<pid_t, double> cpu_seconds_;
  TimePoint process_sample_time_;
  uint64_t stale_epoch_rejection_count_ = 0;
  std::jthread thread_;
};

}  // namespace handoff::bench

#pragma once

#include "api/history.pb.h"
#include "controller/drain/drain_scheduler.h"

namespace handoff::controller {

// Stores the cluster's load once a second while a drain or a rollout runs, for their reports.
class LoadMonitor {
 public:
  LoadMonitor(const TermContext& context, const MigrationManager& migrations, DrainScheduler& drains);

  v1::LoadHistory get_history(const v1::LoadHistoryRequest& request) const;

 private:
  Task<> sample_forever();
  // Adds a sample if a drain or a rollout runs, or has just ended.
  void record_sample(bool has_drain_changed);
  bool is_operation_active() const;
  v1::LoadSample take_sample();
  void store_sample(v1::LoadSample sample, bool is_last);

  const TermContext& context_;
  Inventory& inventory_;
  const MigrationManager& migrations_;
  DrainScheduler& drains_;
  TimePoint sampling_end_time_ = TimePoint::min();
  CounterRate memory_sends_;
  TaskScope tasks_;
};

}  // namespace handoff::controller

#pragma once

#include <deque>

#include "tests/support/simulator/network/shard_network.h"
#include "tests/support/simulator/node.h"

namespace handoff::sim {

// One event loop of a node. It costs the scheduler nothing until a task is ready or a timer is due.
class Shard final : public Runtime {
 public:
  Shard(Scheduler& scheduler, Topology& topology, Node& node, size_t shard_index);

  Network& get_network() override { return network_; }
  FileSystem& get_file_system() override { return node_.get_disk(); }
  uint64_t generate_random() override { return scheduler_.generate_random(); }
  std::chrono::system_clock::time_point get_wall_time() override { return node_.get_clock().get_wall_time(); }
  void post(std::function<void()> function) override;
  Task<> run_blocking(std::function<void()> function) override;

  Executor& get_executor() { return executor_; }
  TaskScope& get_process_scope() { return process_scope_; }
  // Holds the task of Node::run.
  TaskScope& get_foreground_scope() { return foreground_scope_; }

  void set_frozen(bool is_frozen);
  void cancel_foreground_task();
  void cancel_process_tasks();
  void discard_posted_functions();

 private:
  void schedule_iteration();
  void run_iteration();
  void schedule_timer_event();

  Scheduler& scheduler_;
  Node& node_;
  ShardNetwork network_;
  Executor executor_;
  bool is_frozen_ = false;
  bool is_iteration_scheduled_ = false;
  bool is_iterating_ = false;
  // The times of the scheduled timer events, in decreasing order.
  std::vector<Duration> timer_event_times_;
  std::deque<std::function<void()>> posted_functions_;
  TaskScope process_scope_;
  TaskScope foreground_scope_;
};

}  // namespace handoff::sim

#pragma once

#include "tools/bench/faults/injection.h"
#include "tools/bench/run/sampler.h"

namespace handoff::bench {

// Triggers, times and records one [[fault]] entry.
class FaultRunner {
 public:
  FaultRunner(RunContext& context, Sampler& sampler, size_t fault_index);

  // Calls `report_start` once the fault has taken effect. A fault that cannot take effect is an error.
  Result<> run_repetition(const std::function<void()>& report_start);
  // Restarts the nodes that were left down because of Fault::should_restart.
  Result<> restart_remaining_nodes();

 private:
  Result<> run_during_move();
  Result<> run_during_own_migration();
  Result<> run_fault(const v1::Migration& migration);
  Result<> cancel_operations(const v1::Migration& migration);
  Result<> inject_fault(const v1::Migration& migration, FaultEvent& event);
  Result<> deliver_held_data(Injection& injection, FaultEvent& event);
  Result<std::vector<std::string>> list_vms_on(const NodeNames& hosts) const;
  Result<> wait_for_takeover(const std::vector<std::string>& vm_names, const NodeNames& former_hosts,
                             FaultEvent& event) const;
  Result<> wait_until_running_elsewhere(const std::string& vm_name, const NodeNames& former_hosts) const;

  RunContext& context_;
  Sampler& sampler_;
  const size_t fault_index_;
  const Fault& fault_;
  // "fault[INDEX] KIND".
  const std::string label_;
  std::mt19937_64 random_;
  std::function<void()> report_start_;
  std::vector<std::unique_ptr<Injection>> remaining_injections_;
};

}  // namespace handoff::bench

#pragma once

#include "tools/bench/run/run_context.h"
#include "tools/checker/checker.h"

namespace handoff::bench {

struct AuditReport {
  checker::ViolationList violations;
  uint64_t request_count = 0;
  uint64_t checked_read_count = 0;
  uint64_t audited_disk_count = 0;
  uint64_t audited_bytes = 0;
  uint64_t cold_read_count = 0;
  uint64_t cold_read_bytes = 0;
  // Why some disks could not be read from storage.
  std::optional<Error> error;
};

checker::AuditMode get_audit_mode(RunContext& context, const checker::DiskAudit& audit);

// Checks the history, then reads every written sector from storage and checks it too. A VM of the plan
// without a history is a violation. If the run ended before it stopped the VMs, it checks only the history.
AuditReport audit_run(RunContext& context, const checker::History& history);

}  // namespace handoff::bench

#pragma once

#include "tools/bench/run/audit.h"

namespace handoff::bench {

// Restarts the storage servers, deletes the VMs and attaches each disk to a host. It then reads every written
// sector once through NBD, in requests of 512 bytes to 1 MiB in random order.
Result<> run_cold_audit(RunContext& context, std::span<const checker::DiskAudit> audits,
                        Synchronized<AuditReport>& report);

}  // namespace handoff::bench

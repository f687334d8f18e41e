#pragma once

#include "tools/checker/boot_trace.h"
#include "tools/checker/checker.h"
#include "tools/checker/disk_model.h"

namespace handoff::checker {

// Applies one boot's requests for one disk to that disk's model, and checks its reads.
struct BootReplay {
  const BootTrace& trace;
  // Among the boots of the disk, and among the disks of the boot.
  size_t boot_index;
  size_t disk_index;
  const CheckOptions& options;
  DiskModel& model;
  CheckReport& report;
};

void replay_boot(const BootReplay& replay);

}  // namespace handoff::checker

#pragma once

#include <sys/types.h>

#include <string>

#include "base/common/result.h"

namespace handoff::qemu {

// What decides whether the RAM of a QEMU process can have huge pages. Counting them would walk its page
// tables.
struct HugePageSettings {
  // From /proc/PID/status.
  uint64_t hugetlb_bytes = 0;
  uint64_t shared_bytes = 0;
  bool is_allowed_for_process = true;
  // The files `enabled` and `shmem_enabled` of /sys/kernel/mm/transparent_hugepage. Empty if they are absent.
  std::string private_policy;
  std::string shared_policy;
};

// It blocks, and needs no permission.
HugePageSettings read_huge_page_settings(pid_t pid);
// Fails with the cause if the settings give the guest's RAM only small pages.
Result<> check_huge_pages(const HugePageSettings& settings);

}  // namespace handoff::qemu

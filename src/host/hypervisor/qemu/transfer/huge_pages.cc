#include "host/hypervisor/qemu/transfer/huge_pages.h"

#include <fstream>

#include "base/common/sizes.h"
#include "base/process/proc_files.h"

namespace handoff::qemu {
namespace {

constexpr std::string_view kHugePagePolicyDirectory = "/sys/kernel/mm/transparent_hugepage";
// QEMU shares less than this unless the guest's RAM is shared, and a booted guest has used more.
constexpr uint64_t kMinSharedMemorySize = 32 * kMiB;

std::string read_huge_page_policy(std::string_view file_name) {
  std::string policy;
  std::getline(std::ifstream(fmt::format("{}/{}", kHugePagePolicyDirectory, file_name)), policy);
  return policy;
}

}  // namespace

HugePageSettings read_huge_page_settings(pid_t pid) {
  return {.hugetlb_bytes = uring::read_status_field(pid, "HugetlbPages").value_or(0) * kKiB,
          .shared_bytes = uring::read_status_field(pid, "RssShmem").value_or(0) * kKiB,
          .is_allowed_for_process = uring::read_status_field(pid, "THP_enabled") != 0,
          .private_policy = read_huge_page_policy("enabled"),
          .shared_policy = read_huge_page_policy("shmem_enabled")};
}

Result<> check_huge_pages(const HugePageSettings& settings) {
  if (settings.hugetlb_bytes > 0) {
    return {};
  }
  if (!settings.is_allowed_for_process) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "transparent huge pages are disabled for QEMU's process");
  }
  const bool is_shared = settings.shared_bytes >= kMinSharedMemorySize;
  // The brackets mark the selected value. QEMU advises huge pages, so every other value suffices.
  if (const std::string& policy = is_shared ? settings.shared_policy : settings.private_policy;
      policy.empty() || policy.find("[never]") != std::string::npos ||
      policy.find("[deny]") != std::string::npos) {
    return make_error(ErrorCode::kFailedPrecondition, "{}/{} is not {}", kHugePagePolicyDirectory,
                      is_shared ? "shmem_enabled" : "enabled", is_shared ? "advise" : "madvise");
  }
  return {};
}

}  // namespace handoff::qemu

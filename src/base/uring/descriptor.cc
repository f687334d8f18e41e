#include "base/uring/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/uring/system_call.h"

namespace handoff::uring {
namespace {

// 512 KiB of kernel memory.
constexpr rlim_t kInitialTableSize = 65536;

}  // namespace

Result<> prepare_descriptor_table() {
  rlimit limit{};
  RETURN_IF_ERROR(check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "get", "RLIMIT_NOFILE"));
  limit.rlim_cur = limit.rlim_max;
  RETURN_IF_ERROR(check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "raise", "RLIMIT_NOFILE"));

  const Descriptor root(open("/", O_PATH | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(root.get(), "open", "/"));
  const auto last_number = static_cast<int>(std::min(limit.rlim_max, kInitialTableSize) - 1);
  const Descriptor last(fcntl(root.get(), F_DUPFD_CLOEXEC, last_number));
  return check_system_call(last.get(), "grow", "the file descriptor table");
}

}  // namespace handoff::uring

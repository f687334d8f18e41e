#include "host/hypervisor/qemu/transfer/priority_boost.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace handoff::qemu {
namespace {

constexpr int kBoostedNiceValue = -10;

// Linux keeps a nice value for each thread.
void set_thread_nice_values(pid_t pid, int value) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error), end; entry != end;
       entry.increment(error)) {
    if (id_t thread_id = 0; absl::SimpleAtoi(entry->path().filename().string(), &thread_id)) {
      setpriority(PRIO_PROCESS, thread_id, value);
    }
  }
}

// Outside a CPU cgroup, the kernel may schedule each session as a group, within which alone the threads'
// values count. It refuses frequent changes except from root, and a refused reset would make the boost
// permanent.
void set_autogroup_nice_value(pid_t pid, int value) {
  if (geteuid() == 0 && getsid(pid) == pid) {
    std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << value;
  }
}

}  // namespace

void PriorityBoost::start(pid_t pid, Duration timeout) {
  stop();
  // -1 is also the result for a process that has ended.
  const int nice_value = getpriority(PRIO_PROCESS, pid);
  if (nice_value <= kBoostedNiceValue || setpriority(PRIO_PROCESS, pid, kBoostedNiceValue) != 0) {
    return;
  }
  pid_ = pid;
  original_nice_value_ = nice_value;
  set_thread_nice_values(pid, kBoostedNiceValue);
  set_autogroup_nice_value(pid, kBoostedNiceValue);
  timer_.spawn([this, timeout]() -> Task<> {
    co_await sleep_for(timeout);
    restore_priority();
  });
}

void PriorityBoost::stop() {
  timer_.cancel_all();
  restore_priority();
}

void PriorityBoost::restore_priority() {
  if (const std::optional<int> nice_value = std::exchange(original_nice_value_, std::nullopt)) {
    set_thread_nice_values(pid_, *nice_value);
    set_autogroup_nice_value(pid_, 0);
  }
}

}  // namespace handoff::qemu

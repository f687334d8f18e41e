#include "host/launcher/core_dump.h"

#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <span>
#include <string_view>
#include <tuple>

#include "base/common/sizes.h"

namespace handoff::launcher {
namespace {

// The values of coredump_filter in core(5): the ELF headers, and also the private anonymous mappings.
constexpr std::string_view kHeaderFilter = "0x10";
constexpr std::string_view kPrivateMemoryFilter = "0x11";
constexpr uint64_t kPageSize = 4 * kKiB;
constexpr uint64_t kAddressSpaceSize = (uint64_t{1} << 47) - kPageSize;
constexpr uint64_t kMaxStackSize = 64 * kMiB;

struct AddressRange {
  uintptr_t begin = 0;
  uintptr_t end = 0;
};

// What the signal handler needs, because it cannot allocate or take a lock.
struct DumpPlan {
  std::array<AddressRange, 2048> ranges;
  size_t range_count = 0;
  uintptr_t main_stack_end = 0;
  std::atomic_flag has_crashed;

  void add_range(uintptr_t begin, size_t size) {
    if (range_count < ranges.size()) {
      ranges[range_count++] = {begin, begin + size};
    }
  }
};

constinit DumpPlan dump_plan;

void write_filter(std::string_view filter) {
  const int file = open("/proc/self/coredump_filter", O_WRONLY | O_CLOEXEC);
  std::ignore = write(file, filter.data(), filter.size());
  close(file);
}

// Holes in the range cause ENOMEM, and the advice still applies to the rest.
bool advise_range(AddressRange range, int advice) {
  const uintptr_t begin = align_down(range.begin, kPageSize);
  return syscall(SYS_madvise, begin, align_up(range.end, kPageSize) - begin, advice) == 0 || errno == ENOMEM;
}

void dump_core(int signal_number) {
  while (dump_plan.has_crashed.test_and_set()) {
    pause();
  }
  // The other threads still run. This keeps them from creating a mapping that the dump would include.
  const rlimit no_growth{};
  if (setrlimit(RLIMIT_AS, &no_growth) == 0 && advise_range({0, kAddressSpaceSize}, MADV_DONTDUMP)) {
    for (size_t index = 0; index < dump_plan.range_count; ++index) {
      advise_range(dump_plan.ranges[index], MADV_DODUMP);
    }
    // The C library keeps a thread's descriptor above its stack.
    const AddressRange stack{reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - kPageSize,
                             gettid() == getpid() ? dump_plan.main_stack_end : pthread_self()};
    if (stack.end - stack.begin <= kMaxStackSize) {
      advise_range(stack, MADV_DODUMP);
    }
    write_filter(kPrivateMemoryFilter);
  }
  std::signal(signal_number, SIG_DFL);
  raise(signal_number);
}

int add_static_data(dl_phdr_info* object, size_t /*size*/, void* /*argument*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0) {
      dump_plan.add_range(object->dlpi_addr + segment.p_vaddr, segment.p_memsz);
    }
  }
  return 0;
}

}  // namespace

void restrict_core_dumps() {
  write_filter(kHeaderFilter);
  dump_plan.main_stack_end = reinterpret_cast<uintptr_t>(environ);
  dl_iterate_phdr(add_static_data, nullptr);
  // A debugger finds the shared libraries through this list.
  for (const link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next) {
    dump_plan.add_range(reinterpret_cast<uintptr_t>(object), sizeof(link_map));
    dump_plan.add_range(reinterpret_cast<uintptr_t>(object->l_name), std::strlen(object->l_name) + 1);
  }
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGTRAP}) {
    // A sanitizer keeps its own handlers.
    if (struct sigaction previous{};
        sigaction(signal_number, nullptr, &previous) == 0 && previous.sa_handler == SIG_DFL) {
      std::signal(signal_number, dump_core);
    }
  }
}

}  // namespace handoff::launcher

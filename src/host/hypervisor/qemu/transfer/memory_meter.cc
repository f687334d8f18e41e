#include "host/hypervisor/qemu/transfer/memory_meter.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "host/hypervisor/memory/memory_convergence.h"
#include "host/hypervisor/qemu/transfer/huge_pages.h"
#include "host/hypervisor/qemu/transfer/memory_sample.h"

namespace handoff::qemu {
namespace {

constexpr Duration kResultPollInterval = 120ms;
// Hashing them twice takes about 10 ms.
constexpr uint64_t kSamplePageCount = 4096;
// The range of QEMU's parameter, which is per GiB.
constexpr uint64_t kMinSampleDensity = 128;
constexpr uint64_t kMaxSampleDensity = 16384;

// The process's anonymous resident memory, which includes QEMU's own and pages of zeros.
Result<MemoryContents> read_resident_contents(pid_t pid) {
  const std::string path = fmt::format("/proc/{}/statm", pid);
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t file_page_count = 0;
  if (!(std::ifstream(path) >> mapped_page_count >> resident_page_count >> file_page_count)) {
    return make_error(ErrorCode::kIoError, "cannot read {}", path);
  }
  return MemoryContents{(resident_page_count - file_page_count) * sysconf(_SC_PAGESIZE)};
}

}  // namespace

MemoryMeter::MemoryMeter(Runtime& runtime, QmpClient& monitor, pid_t pid, uint64_t total_bytes)
    : runtime_(runtime), monitor_(monitor), pid_(pid), total_bytes_(total_bytes) {
  usage_.set_populated_bytes(total_bytes);
}

Task<> MemoryMeter::measure_periodically(Duration interval) {
  while (true) {
    const TimePoint start_time = get_time();
    co_await measure_contents();
    if (const Result<uint64_t> rate = co_await measure_dirty_rate()) {
      usage_.set_dirty_bytes_per_second(*rate);
    }
    co_await sleep_until(start_time + interval);
  }
}

Task<> MemoryMeter::measure_contents() {
  const auto contents = std::make_shared<Result<MemoryContents>>();
  const auto huge_pages = std::make_shared<Result<>>();
  co_await runtime_.run_blocking(
      [contents, huge_pages, pid = pid_, total_bytes = total_bytes_, seed = runtime_.generate_random()] {
        // The sample fails if QEMU runs as another user, as under libvirt.
        *contents = sample_memory_contents(pid, total_bytes, seed);
        if (!*contents) {
          *contents = read_resident_contents(pid);
        }
        *huge_pages = check_huge_pages(read_huge_page_settings(pid));
      });
  if (!*contents) {
    co_return;
  }
  usage_.set_populated_bytes(std::min((*contents)->populated_bytes, total_bytes_));
  usage_.set_compressed_fraction((*contents)->compressed_fraction);
  if (!*huge_pages && !usage_.lacks_huge_pages()) {
    log_warning("guest RAM has no huge pages, which doubles the CPU time of its migration: pid={} cause={:?}",
                pid_, huge_pages->error().message);
  }
  usage_.set_lacks_huge_pages(!*huge_pages);
}

Task<Result<uint64_t>> MemoryMeter::measure_dirty_rate() {
  const Semaphore::Permit lock = co_await measurement_lock_.acquire();
  CO_ASSIGN_OR_RETURN(Json result, co_await monitor_.execute_command("query-dirty-rate"));
  if (get_string(result, "/status") != "measuring") {
    Json arguments{{"calc-time", 1},
                   {"sample-pages", std::clamp(kSamplePageCount * kGiB / total_bytes_, kMinSampleDensity,
                                               kMaxSampleDensity)}};
    // Before QEMU 8.2, the unit is a second.
    if (result.contains("calc-time-unit")) {
      arguments.update(
          {{"calc-time", hypervisor::kDirtyRateWindow / 1ms}, {"calc-time-unit", "millisecond"}});
    }
    CO_RETURN_IF_ERROR(co_await monitor_.execute_command("calc-dirty-rate", std::move(arguments)));
  }
  do {
    co_await sleep_for(kResultPollInterval);
    CO_ASSIGN_OR_RETURN(result, co_await monitor_.execute_command("query-dirty-rate"));
  } while (get_string(result, "/status") != "measured");
  co_return get_integer(result, "/dirty-rate") * kMiB;
}

}  // namespace handoff::qemu

// Measures the part of a daemon's restart that grows with the cache: the exit of the killed process, and the
// recovery of the region. Usage: restart_benchmark [DIRTY_GIB]

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/common/log.h"
#include "tests/support/cache/group_records.h"
#include "tests/support/cache/test_host.h"
#include "tests/support/simulator/memory_file.h"

namespace handoff::cache {
namespace {

using RealTime = std::chrono::steady_clock::time_point;

constexpr uint64_t kDiskCount = 64;
constexpr int kRestartCount = 5;
constexpr uint64_t kDiskSize = 64 * kGiB;

// An odd multiplier scatters the blocks over the disk.
ByteRange get_scattered_block(uint64_t index) {
  return get_block_range(index * 2654435761 % (kDiskSize / kBlockSize));
}

double get_milliseconds_since(RealTime start_time) {
  return to_seconds(std::chrono::steady_clock::now() - start_time) * 1000;
}

// The writes can outrun the thread that collapses the pages.
void wait_for_huge_pages() {
  for (std::string previous, line;; previous = line) {
    std::ifstream file("/proc/self/smaps_rollup");
    while (std::getline(file, line) && !line.starts_with("ShmemPmdMapped")) {
    }
    if (line == previous) {
      return;
    }
    std::this_thread::sleep_for(2s);
  }
}

// The first process writes the blocks, and each later one recovers them. It writes the duration of the
// recovery to output_descriptor, and waits to be killed.
[[noreturn]] void run_daemon(const sim::MemoryFile& memory, uint64_t dirty_size, int output_descriptor) {
  const RealTime start_time = std::chrono::steady_clock::now();
  sim::Simulation simulation;
  TestHost host(simulation.get_default_node(), {.capacity_bytes = 3 * dirty_size,
                                                .max_dirty_bytes_per_disk = dirty_size,
                                                .memory_fd = memory.get_descriptor()});
  std::deque<MemoryVolume> volumes;
  std::vector<GroupHandle> records;
  std::deque<TestDisk> disks;
  for (uint64_t id = 1; id <= kDiskCount; ++id) {
    MemoryVolume& volume =
        volumes.emplace_back(replication::VolumeGeometry{VolumeId(id), kDiskSize, 32 * kGiB, 2});
    if (std::optional<RecoveredGroup> group = take_group(host.pool, id)) {
      disks.emplace_back(host, volume, nullptr, 0, std::move(group->disks[0]));
      records.push_back(std::move(group->record));
    } else {
      GroupRecord& record = *records.emplace_back(allocate_group_record(host.pool));
      disks.emplace_back(host, volume, nullptr, 0, DiskMemory{.record = record.disks.data()});
      publish_group_record(host.pool, record, id);
    }
  }
  const double milliseconds = get_milliseconds_since(start_time);
  const uint64_t block_count = dirty_size / kBlockSize / kDiskCount;
  if (host.get_stats().dirty_bytes() == 0) {
    host.node.run([&]() -> Task<> {
      for (uint64_t index = 0; index < block_count; ++index) {
        const ByteRange range = get_scattered_block(index);
        const Buffer data = encode_sectors(range, index + 1);
        for (TestDisk& disk : disks) {
          HANDOFF_CHECK(co_await disk.disk.write(range.offset, data, false), "a write failed");
        }
      }
    });
    wait_for_huge_pages();
  }
  HANDOFF_CHECK(host.get_stats().dirty_bytes() == dirty_size, "dirty_bytes={}",
                host.get_stats().dirty_bytes());
  for (TestDisk& disk : disks) {
    for (uint64_t index = 0; index < block_count; index += 997) {
      HANDOFF_CHECK(disk.read_versions(get_scattered_block(index)).front() == index + 1, "index={}", index);
    }
  }
  HANDOFF_CHECK(write(output_descriptor, &milliseconds, sizeof(milliseconds)) > 0, "errno={}", errno);
  while (true) {
    pause();
  }
}

void measure_restarts(uint64_t dirty_size) {
  const sim::MemoryFile memory;
  for (int index = 0; index <= kRestartCount; ++index) {
    std::array<int, 2> descriptors{};
    HANDOFF_CHECK(pipe(descriptors.data()) == 0, "errno={}", errno);
    const pid_t process_id = fork();
    HANDOFF_CHECK(process_id >= 0, "errno={}", errno);
    if (process_id == 0) {
      run_daemon(memory, dirty_size, descriptors[1]);
    }
    close(descriptors[1]);
    double recovery_milliseconds = 0;
    HANDOFF_CHECK(read(descriptors[0], &recovery_milliseconds, sizeof(double)) > 0, "the daemon failed");
    close(descriptors[0]);
    const RealTime kill_time = std::chrono::steady_clock::now();
    kill(process_id, SIGKILL);
    rusage usage{};
    wait4(process_id, nullptr, 0, &usage);
    const auto get_cpu_milliseconds = [](timeval time) { return time.tv_sec * 1000 + time.tv_usec / 1000; };
    fmt::print("{}: dirty_gib={} start_ms={:.0f} exit_ms={:.0f} user_ms={} system_ms={}\n",
               index == 0 ? "first process" : "restart", dirty_size / kGiB, recovery_milliseconds,
               get_milliseconds_since(kill_time), get_cpu_milliseconds(usage.ru_utime),
               get_cpu_milliseconds(usage.ru_stime));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace handoff::cache

int main(int argc, char** argv) {
  handoff::cache::measure_restarts((argc > 1 ? std::stoul(argv[1]) : 32) * handoff::kGiB);
}

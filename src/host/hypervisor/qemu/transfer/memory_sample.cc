#include "host/hypervisor/qemu/transfer/memory_sample.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>
#include <vector>

#include "base/common/sizes.h"
#include "base/memory/compression.h"
#include "base/uring/descriptor.h"

namespace handoff::qemu {
namespace {

constexpr uint64_t kSampleCount = 1024;
// Of the populated pages in the sample, every this many is compressed, which takes at most about 2 ms.
constexpr uint64_t kCompressionStride = 4;
// QEMU rounds the size of RAM up, and some machines have padding.
constexpr uint64_t kMaxExcessSize = 64 * kKiB;
// Bits of an entry of /proc/PID/pagemap.
constexpr uint64_t kPresentBit = uint64_t{1} << 63;
constexpr uint64_t kSwappedBit = uint64_t{1} << 62;

Result<uint64_t> find_mapping_address(pid_t pid, uint64_t size) {
  std::vector<uint64_t> addresses;
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(maps, line);) {
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions;
    if (permissions.starts_with("rw-") && end - begin >= size && end - begin <= size + kMaxExcessSize) {
      addresses.push_back(begin);
    }
  }
  if (addresses.size() != 1) {
    return make_error(ErrorCode::kNotFound, "cannot identify the guest's RAM: pid={} size={} match_count={}",
                      pid, size, addresses.size());
  }
  return addresses.front();
}

double compute_compressed_fraction(std::span<const std::byte> pages) {
  if (pages.empty()) {
    return 0;
  }
  std::vector<std::byte> output(pages.size());
  return static_cast<double>(compress_block(pages, output).value_or(pages.size())) /
         static_cast<double>(pages.size());
}

}  // namespace

Result<MemoryContents> sample_memory_contents(pid_t pid, uint64_t total_bytes, uint64_t seed) {
  ASSIGN_OR_RETURN(const uint64_t address, find_mapping_address(pid, total_bytes));
  const uring::Descriptor page_map(
      ::open(fmt::format("/proc/{}/pagemap", pid).c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<char> page(sysconf(_SC_PAGESIZE));
  const uint64_t part_size = total_bytes / kSampleCount;
  std::mt19937_64 random(seed);
  uint64_t populated_count = 0;
  std::vector<char> pages_to_compress;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t page_index = (address + (index * part_size) + (random() % part_size)) / page.size();
    uint64_t entry = 0;
    const iovec local{page.data(), page.size()};
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
    const iovec remote{reinterpret_cast<void*>(page_index * page.size()), page.size()};
    if (pread(page_map.get(), &entry, sizeof(entry), static_cast<off_t>(page_index * sizeof(entry))) !=
            sizeof(entry) ||
        ((entry & kPresentBit) != 0 && process_vm_readv(pid, &local, 1, &remote, 1, 0) != std::ssize(page))) {
      return make_error(ErrorCode::kIoError, "cannot read the guest's RAM: pid={} errno={}", pid, errno);
    }
    const bool has_data = (entry & kPresentBit) != 0 && std::ranges::any_of(page, std::identity());
    if (has_data && populated_count % kCompressionStride == 0) {
      pages_to_compress.insert(pages_to_compress.end(), page.begin(), page.end());
    }
    populated_count += has_data || (entry & kSwappedBit) != 0 ? 1 : 0;
  }
  return MemoryContents{populated_count * part_size,
                        compute_compressed_fraction(std::as_bytes(std::span(pages_to_compress)))};
}

}  // namespace handoff::qemu

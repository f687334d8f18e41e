#include "tests/support/simulator/memory_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/common/log.h"
#include "base/common/sizes.h"

namespace handoff::sim {

MemoryFile::MemoryFile() : descriptor_(memfd_create("cache", MFD_CLOEXEC)) {
  HANDOFF_CHECK(descriptor_ >= 0, "memfd_create failed: errno={}", errno);
}

MemoryFile::~MemoryFile() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

MemoryFile::MemoryFile(MemoryFile&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}

MemoryFile& MemoryFile::operator=(MemoryFile&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

MemoryFile MemoryFile::copy_contents() const {
  MemoryFile copy;
  HANDOFF_CHECK(ftruncate(copy.descriptor_, lseek(descriptor_, 0, SEEK_END)) == 0,
                "ftruncate failed: errno={}", errno);
  static constexpr std::array<std::byte, 64 * kKiB> kZeros{};
  std::array<std::byte, kZeros.size()> chunk;
  for (off_t offset = lseek(descriptor_, 0, SEEK_DATA); offset >= 0;
       offset = lseek(descriptor_, offset + std::ssize(chunk), SEEK_DATA)) {
    const ssize_t size = pread(descriptor_, chunk.data(), chunk.size(), offset);
    HANDOFF_CHECK(size > 0 && (std::memcmp(chunk.data(), kZeros.data(), size) == 0 ||
                               pwrite(copy.descriptor_, chunk.data(), size, offset) == size),
                  "cannot copy a memory file: offset={} errno={}", offset, errno);
  }
  return copy;
}

}  // namespace handoff::sim

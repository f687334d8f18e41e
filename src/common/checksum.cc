#include "common/checksum.h"

#include <isa-l/crc.h>

namespace handoff {

uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t preceding_crc) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~preceding_crc);
}

uint32_t compute_crc32c(const BufferList& buffers) {
  uint32_t crc = 0;
  for (const Buffer& buffer : buffers) {
    crc = compute_crc32c(buffer.as_span(), crc);
  }
  return crc;
}

}  // namespace handoff

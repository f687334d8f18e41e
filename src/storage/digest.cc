#include "storage/digest.h"

#include "common/checksum.h"

namespace handoff::storage {
namespace {

// The SplitMix64 finalizer. CRC32C alone is linear, so differences could cancel in a sum.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

uint64_t compute_bytes_digest(uint64_t offset, std::span<const std::byte> bytes) {
  return mix_bits(mix_bits(~offset) + compute_crc32c(bytes));
}

}  // namespace

uint64_t compute_data_digest(const engine::ExtentData& data) {
  const Buffer payload = concatenate_buffers(data.payload);
  std::span<const std::byte> remaining = payload.as_span();
  uint64_t digest = 0;
  for (const engine::VersionedExtent& extent : data.extents) {
    if (extent.kind == ExtentKind::kZero) {
      digest += compute_zero_digest(extent.range);
    } else if (extent.kind == ExtentKind::kData) {
      for (uint64_t offset = extent.range.offset; offset < extent.range.end(); offset += kSectorSize) {
        digest += compute_bytes_digest(offset, remaining.first(kSectorSize));
        remaining = remaining.subspan(kSectorSize);
      }
    }
  }
  return digest;
}

// The terms of adjacent ranges telescope.
uint64_t compute_zero_digest(ByteRange range) { return mix_bits(range.end()) - mix_bits(range.offset); }

uint64_t compute_metadata_digest(std::string_view metadata) {
  return compute_bytes_digest(kMaxDiskSize, std::as_bytes(std::span(metadata)));
}

}  // namespace handoff::storage

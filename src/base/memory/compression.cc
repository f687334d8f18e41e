#include "base/memory/compression.h"

#include <lz4.h>

#include <utility>

namespace handoff {

std::optional<size_t> compress_block(std::span<const std::byte> input, std::span<std::byte> output) {
  const int size = LZ4_compress_default(reinterpret_cast<const char*>(input.data()),
                                        reinterpret_cast<char*>(output.data()),
                                        static_cast<int>(input.size()), static_cast<int>(output.size()));
  return size > 0 ? std::optional<size_t>(size) : std::nullopt;
}

Result<> decompress_block(std::span<const std::byte> input, std::span<std::byte> output) {
  const int size =
      LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()), reinterpret_cast<char*>(output.data()),
                          static_cast<int>(input.size()), static_cast<int>(output.size()));
  if (std::cmp_not_equal(size, output.size())) {
    return make_error(ErrorCode::kCorruption, "invalid LZ4 block: size={} result={} expected_result={}",
                      input.size(), size, output.size());
  }
  return {};
}

}  // namespace handoff

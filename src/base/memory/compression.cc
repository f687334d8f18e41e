#include "base/memory/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>
#include <utility>

#include "base/common/log.h"

namespace handoff {
namespace {

constexpr int kZstdLevel = 1;

std::optional<size_t> compress_lz4_block(std::span<const std::byte> input, std::span<std::byte> output) {
  const int size = LZ4_compress_default(reinterpret_cast<const char*>(input.data()),
                                        reinterpret_cast<char*>(output.data()),
                                        static_cast<int>(input.size()), static_cast<int>(output.size()));
  return size > 0 ? std::optional<size_t>(size) : std::nullopt;
}

Result<> decompress_lz4_block(std::span<const std::byte> input, std::span<std::byte> output) {
  const int size =
      LZ4_decompress_safe(reinterpret_cast<const char*>(input.data()), reinterpret_cast<char*>(output.data()),
                          static_cast<int>(input.size()), static_cast<int>(output.size()));
  if (std::cmp_not_equal(size, output.size())) {
    return make_error(ErrorCode::kCorruption, "invalid LZ4 block: size={} result={} expected_result={}",
                      input.size(), size, output.size());
  }
  return {};
}

std::optional<size_t> compress_zstd_block(std::span<const std::byte> input, std::span<std::byte> output) {
  // Only its memory is reused. No block depends on an earlier one.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(ZSTD_createCCtx(),
                                                                                   ZSTD_freeCCtx);
  HANDOFF_CHECK(kContext != nullptr, "out of memory for a zstd context");
  const size_t size =
      ZSTD_compressCCtx(kContext.get(), output.data(), output.size(), input.data(), input.size(), kZstdLevel);
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
}

Result<> decompress_zstd_block(std::span<const std::byte> input, std::span<std::byte> output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(ZSTD_createDCtx(),
                                                                                   ZSTD_freeDCtx);
  HANDOFF_CHECK(kContext != nullptr, "out of memory for a zstd context");
  const size_t size =
      ZSTD_decompressDCtx(kContext.get(), output.data(), output.size(), input.data(), input.size());
  if (size != output.size()) {
    return make_error(ErrorCode::kCorruption, "invalid zstd block: size={} result={} expected_result={}",
                      input.size(), ZSTD_isError(size) != 0 ? ZSTD_getErrorName(size) : std::to_string(size),
                      output.size());
  }
  return {};
}

}  // namespace

std::optional<size_t> compress_block(std::span<const std::byte> input, std::span<std::byte> output,
                                     Codec codec) {
  return codec == Codec::kZstd ? compress_zstd_block(input, output) : compress_lz4_block(input, output);
}

Result<> decompress_block(std::span<const std::byte> input, std::span<std::byte> output, Codec codec) {
  return codec == Codec::kZstd ? decompress_zstd_block(input, output) : decompress_lz4_block(input, output);
}

}  // namespace handoff

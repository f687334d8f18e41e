#include "host/cache/read/readahead.h"

#include "host/cache/memory/ranges.h"

namespace handoff::cache {
namespace {

// Two adjacent reads are common in skewed random traffic.
constexpr uint64_t kMinSequentialReadCount = 3;

}  // namespace

Readahead::Decision Readahead::record_read(ByteRange range) {
  const auto is_continued = [&](const Stream& stream) { return stream.range.end() == range.offset; };
  // Without a match, the search ends at the least recently used stream.
  const auto match = std::find_if(streams_.begin(), streams_.end() - 1, is_continued);
  std::rotate(streams_.begin(), match, match + 1);
  Stream& stream = streams_.front();
  if (!is_continued(stream)) {
    stream = {.range = {range.offset, 0}};
  }
  stream.range.length += range.length;
  if (++stream.read_count < kMinSequentialReadCount) {
    return {.is_sequential = stream.read_count > 1};
  }
  const uint64_t window_size = std::min(2 * stream.range.length, max_window_size_);
  const uint64_t offset = std::max(stream.prefetch_end, range.end());
  if (offset - range.end() > window_size / 2) {
    return {.is_sequential = true};
  }
  stream.prefetch_end = align_up(range.end() + window_size, kBlockSize);
  return {.is_sequential = true, .prefetch = make_range(offset, stream.prefetch_end)};
}

}  // namespace handoff::cache

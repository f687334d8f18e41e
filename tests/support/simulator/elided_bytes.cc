#include "tests/support/simulator/elided_bytes.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace handoff::sim {
namespace {

constexpr std::array<uint64_t, 2> kMagic = {0x8f3a5c1e7d92b604, 0x51c7e08b2a6fd493};

struct Marker {
  std::array<uint64_t, 2> magic = kMagic;
  ByteRange range;
};
static_assert(sizeof(Marker) == kElisionMarkerSize);

const Buffer& get_placeholder() {
  static const Buffer kPlaceholder = Buffer::allocate_zeroed(kMiB);
  return kPlaceholder;
}

}  // namespace

Buffer create_elided_payload(ByteRange range, size_t size) {
  const Marker marker{.range = range};
  Buffer payload = Buffer::allocate(size);
  std::memcpy(payload.data(), &marker, sizeof(marker));
  return payload;
}

std::optional<ByteRange> find_elided_range(std::span<const std::byte> bytes) {
  Marker marker;
  if (bytes.size() < sizeof(marker)) {
    return std::nullopt;
  }
  std::memcpy(&marker, bytes.data(), sizeof(marker));
  return marker.magic == kMagic ? std::optional(marker.range) : std::nullopt;
}

BufferList copy_around_elided_bytes(const BufferList& buffers, bool should_keep_markers) {
  const size_t kept_size = should_keep_markers ? kElisionMarkerSize : 0;
  BufferList parts;
  BufferList run;
  const auto end_run = [&] {
    if (get_total_size(run) > 0) {
      parts.push_back(run.size() == 1 ? Buffer::copy_from(run.front().as_span()) : concatenate_buffers(run));
    }
    run.clear();
  };
  for (Buffer buffer : buffers) {
    while (const std::optional<ByteRange> range = find_elided_range(buffer.as_span())) {
      const size_t size = std::min(range->length, buffer.size());
      run.push_back(buffer.slice(0, kept_size));
      end_run();
      for (size_t offset = kept_size; offset < size; offset += parts.back().size()) {
        parts.push_back(get_placeholder().slice(0, std::min(size - offset, get_placeholder().size())));
      }
      buffer = buffer.slice(size, buffer.size() - size);
    }
    run.push_back(std::move(buffer));
  }
  end_run();
  return parts;
}

bool is_elided(const Buffer& part) {
  const Buffer& placeholder = get_placeholder();
  return std::greater_equal()(part.data(), placeholder.data()) &&
         std::less()(part.data(), placeholder.data() + placeholder.size());
}

}  // namespace handoff::sim

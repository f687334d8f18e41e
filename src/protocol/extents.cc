#include "protocol/extents.h"

namespace handoff::wire {

Result<> validate_range(ByteRange range, uint64_t size) {
  if (range.length == 0 || range.offset % kSectorSize != 0 || range.length % kSectorSize != 0 ||
      range.offset > size || range.length > size - range.offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "range is empty, unaligned or out of bounds: offset={} length={} size={}", range.offset,
                      range.length, size);
  }
  return {};
}

void add_extent(ExtentList& list, const Extent& extent) {
  list.add_offsets(extent.range.offset);
  list.add_lengths(extent.range.length);
  list.add_kinds(static_cast<uint32_t>(extent.kind));
}

ExtentList encode_extents(std::span<const Extent> extents) {
  ExtentList list;
  for (const Extent& extent : extents) {
    add_extent(list, extent);
  }
  return list;
}

Result<std::vector<Extent>> decode_extents(const ExtentList& list, uint64_t size, ExtentKind max_kind) {
  const int count = list.offsets_size();
  if (list.lengths_size() != count || list.kinds_size() != count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent arrays differ in size: offsets={} lengths={} kinds={}", count,
                      list.lengths_size(), list.kinds_size());
  }
  std::vector<Extent> extents;
  extents.reserve(count);
  for (int index = 0; index < count; ++index) {
    const ByteRange range{list.offsets(index), list.lengths(index)};
    RETURN_IF_ERROR(validate_range(range, size));
    if (list.kinds(index) > static_cast<uint32_t>(max_kind)) {
      return make_error(ErrorCode::kInvalidArgument, "unknown extent kind: index={} kind={}", index,
                        list.kinds(index));
    }
    if (!extents.empty() && range.offset < extents.back().range.end()) {
      return make_error(ErrorCode::kInvalidArgument, "extents are unsorted or overlap: index={} offset={}",
                        index, range.offset);
    }
    extents.push_back({range, static_cast<ExtentKind>(list.kinds(index))});
  }
  return extents;
}

uint64_t get_payload_size(std::span<const Extent> extents) {
  uint64_t payload_size = 0;
  for (const Extent& extent : extents) {
    payload_size += extent.kind == ExtentKind::kData ? extent.range.length : 0;
  }
  return payload_size;
}

}  // namespace handoff::wire

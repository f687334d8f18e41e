#include "host/cache/memory/fill.h"

#include "protocol/extents.h"

namespace handoff::cache {

Task<FillResult> read_from_storage(replication::VolumeStore& store, ByteRange range) {
  // Readahead uses the guest class too: the guest's next read waits for it.
  CO_ASSIGN_OR_RETURN(auto contents, co_await store.read(range, wire::TRAFFIC_CLASS_GUEST));
  RangeList covered;
  for (const Extent& extent : contents.extents) {
    append_range(covered, extent.range);
  }
  if (covered != RangeList{range} || wire::get_payload_size(contents.extents) != contents.data.size()) {
    co_return make_error(
        ErrorCode::kProtocolError,
        "storage read does not match the request: offset={} length={} extent_count={} data_size={}",
        range.offset, range.length, contents.extents.size(), contents.data.size());
  }
  co_return std::move(contents);
}

Task<FillResult> wait_for_fill(PendingRead read, replication::VolumeStore& store) {
  FillResult contents = co_await read.result.wait();
  if (!contents && contents.error().code == ErrorCode::kCorruption) {
    co_return co_await read_from_storage(store, read.range);
  }
  co_return std::move(contents);
}

}  // namespace handoff::cache

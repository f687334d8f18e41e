#pragma once

// Conversion between wire messages and engine values. The decoders validate all of their input.

#include <algorithm>
#include <functional>
#include <span>

#include "base/common/result.h"
#include "base/io/task.h"
#include "base/rpc/method.h"
#include "storage/engine/types.h"
#include "storage/messages/peer.pb.h"

namespace handoff::storage {

// The records must follow `previous` consecutively, with non-decreasing epochs up to max_epoch, and must
// account for all of `payload`.
Result<std::vector<engine::Record>> decode_records(
    const google::protobuf::RepeatedPtrField<wire::LogRecord>& records, const Buffer& payload,
    wire::Position previous, Epoch max_epoch);

using TailRecordReader = std::function<Task<Result<engine::Record>>(Sequence sequence)>;

// Reads the tail of `state` from first_sequence on, up to the message limits. It uses `state` only before its
// first suspension.
Task<Result<rpc::Reply<wire::ReadTailResponse>>> encode_tail(const engine::LogState& state,
                                                             Sequence first_sequence,
                                                             TailRecordReader read_record);

rpc::Reply<wire::ExtentPage> encode_page(engine::ExtentData data);
Result<engine::ExtentData> decode_page(const rpc::Reply<wire::ExtentPage>& page);
Result<std::vector<engine::VersionedExtent>> decode_page_extents(const wire::ExtentPage& page);
template <typename Extents>
bool has_lost_extent(const Extents& extents) {
  return std::ranges::any_of(extents, [](const auto& extent) { return extent.kind == ExtentKind::kLost; });
}
// Returns the total length of the data extents.
uint64_t get_data_size(std::span<const engine::VersionedExtent> extents);

}  // namespace handoff::storage

#pragma once

// The first log of a layer, or of a disk that was resized or taken over, has a SizeRecord as its metadata.
// docs/internals/protocol.md has the rules.

#include <optional>
#include <string>

#include "base/common/identifiers.h"
#include "base/common/result.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

inline constexpr uint32_t kMaxSizeRecordSize = 128;

// The size is 0 if `metadata` is no size record.
SizeRecord decode_size_record(const std::string& metadata);

// Returns the metadata that an owner must commit on the first log before it serves `layout`, or nullopt if
// recovered_metadata is current. Fails if `layout` predates a resize or a seal, and so would hide data.
// loss_epoch is the owner's epoch if its acquisition is a takeover, and else 0.
Result<std::optional<std::string>> update_size_record(const VolumeLayout& layout, Epoch loss_epoch,
                                                      const std::string& recovered_metadata);
// The same for the first log of a sealing layer, which the overlay successor_volume_id replaces. An existing
// seal stays as it is. Fails if that has another successor.
Result<std::optional<std::string>> seal_size_record(const VolumeLayout& layer, uint64_t successor_volume_id,
                                                    Epoch loss_epoch, const std::string& recovered_metadata);

}  // namespace handoff::wire

#pragma once

// Content digests that add up: the digest of a log is the sum, modulo 2^64, over any partition of it.
// They detect accidental differences, not deliberate ones.

#include <string_view>

#include "storage/engine/types.h"

namespace handoff::storage {

uint64_t compute_data_digest(const engine::ExtentData& data);
uint64_t compute_zero_digest(ByteRange range);
uint64_t compute_metadata_digest(std::string_view metadata);

}  // namespace handoff::storage

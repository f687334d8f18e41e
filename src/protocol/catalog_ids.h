#pragma once

#include <cstdint>

namespace handoff::wire {

// The random IDs of all other logs are at most slightly above 2^63, and a storage shard reserves the highest
// ones.
inline constexpr uint64_t kCatalogLogIdPrefix = 0b101;
inline constexpr int kCatalogLogIdShift = 61;

constexpr uint64_t get_catalog_log_id(uint64_t cluster_id) {
  return kCatalogLogIdPrefix << kCatalogLogIdShift | cluster_id >> (64 - kCatalogLogIdShift);
}

constexpr bool is_catalog_log_id(uint64_t log_id) {
  return log_id >> kCatalogLogIdShift == kCatalogLogIdPrefix;
}

}  // namespace handoff::wire

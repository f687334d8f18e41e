#pragma once

#include <cstdint>

namespace handoff::wire {

enum CatalogLogKind { kCatalogOwnershipLog, kCatalogDataLog };

// The random IDs of all other logs are at most 2^63, and a storage shard reserves the highest ones.
inline constexpr uint64_t kCatalogLogIdPrefix = 0b101;
inline constexpr int kCatalogLogIdShift = 61;

constexpr uint64_t get_catalog_log_id(uint64_t cluster_id, CatalogLogKind kind) {
  return kCatalogLogIdPrefix << kCatalogLogIdShift | (cluster_id >> 4) << 1 | static_cast<uint64_t>(kind);
}

constexpr bool is_catalog_log_id(uint64_t log_id) {
  return log_id >> kCatalogLogIdShift == kCatalogLogIdPrefix;
}

}  // namespace handoff::wire

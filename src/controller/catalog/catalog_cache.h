#pragma once

#include "controller/catalog/catalog.pb.h"
#include "controller/catalog/record_set.h"
#include "controller/metadata/leader_election.h"

namespace handoff::controller {

// etcd's copy of the catalog, as a controller has read it.
struct CachedRecords {
  RecordSet records;
  stored::CatalogMarker marker;

  // False if a replay was interrupted, or if anything but a leader has changed a record.
  bool is_consistent() const {
    return !marker.has_head() || marker.head().content_hash() == records.get_hash();
  }
};

// A marker that is absent or malformed is empty.
stored::CatalogMarker parse_catalog_marker(const std::optional<std::string>& value);
Task<Result<stored::CatalogMarker>> read_catalog_marker(MetadataStore& store);
// Reads the marker, and the records whose keys have one of key_prefixes.
Task<Result<CachedRecords>> read_cached_records(MetadataStore& store,
                                                std::span<const std::string> key_prefixes);

// etcd's copy of the catalog, and the leader's copy of that. At most one operation may run at a time. One
// that writes fails only if the leadership is lost.
class CatalogCache {
 public:
  explicit CatalogCache(LeaderElection& election) : election_(election) {}

  void set_contents(CachedRecords contents) { contents_ = std::move(contents); }
  // Sets the marker's is_restored if etcd was restored since it wrote the marker. Must precede `commit`.
  Task<Result<>> detect_restore(MetadataStore& store);

  const RecordSet& get_records() const { return contents_.records; }
  const stored::CatalogMarker& get_marker() const { return contents_.marker; }
  bool is_consistent() const { return contents_.is_consistent(); }

  // Uses several transactions if `mutations` do not fit in one. Each stores `marker`, if that is given.
  Task<Result<>> commit(std::vector<Mutation> mutations, std::optional<stored::CatalogMarker> marker);

 private:
  LeaderElection& election_;
  CachedRecords contents_;
  uint64_t min_raft_index_ = 0;
};

}  // namespace handoff::controller

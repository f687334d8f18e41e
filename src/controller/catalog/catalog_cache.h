#pragma once

#include "controller/catalog/catalog.pb.h"
#include "controller/catalog/record_set.h"
#include "controller/metadata/leader_election.h"

namespace handoff::controller {

// etcd's copy of the catalog, and the leader's copy of that. At most one operation may run at a time. One
// that writes fails only if the leadership is lost.
class CatalogCache {
 public:
  explicit CatalogCache(LeaderElection& election) : election_(election) {}

  // Reads the marker, and the records whose keys have one of key_prefixes.
  Task<Result<>> load_records(MetadataStore& store, std::span<const std::string> key_prefixes);

  const RecordSet& get_records() const { return records_; }
  const stored::CatalogMarker& get_marker() const { return marker_; }
  // False if a replay was interrupted, or if anything but a leader has changed a record.
  bool is_consistent() const {
    return !marker_.has_head() || marker_.head().content_hash() == records_.get_hash();
  }

  // Uses several transactions if `mutations` do not fit in one. Each stores `marker`, if that is given.
  Task<Result<>> commit(std::vector<Mutation> mutations, std::optional<stored::CatalogMarker> marker);

 private:
  LeaderElection& election_;
  RecordSet records_;
  stored::CatalogMarker marker_;
};

}  // namespace handoff::controller

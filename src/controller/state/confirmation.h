#pragma once

// After a forced recovery of the catalog, a record may be outdated. It has no effect until it is confirmed.

#include "controller/metadata/metadata_store.h"
#include "controller/state/entities.h"

namespace handoff::controller {

// Returns the changes that make `records` safe to load although later transactions may be lost.
// Precondition: an inventory can load them.
Task<std::vector<Mutation>> mark_records_as_unconfirmed(const RecordMap& records, Duration wall_time);

inline Result<> check_is_confirmed(bool needs_confirmation, std::string_view kind, const std::string& name) {
  if (needs_confirmation) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the record of {0} {1} may be outdated, because the catalog was recovered; check it, "
                      "and run 'handoff catalog confirm {1}'",
                      kind, name);
  }
  return {};
}

inline Result<> check_is_confirmed(const Group& group) {
  return check_is_confirmed(group.record.needs_confirmation(), group.get_kind(), group.get_name());
}

inline Result<> check_is_confirmed(const Image& image) {
  return check_is_confirmed(image.record.needs_confirmation(), "image", image.record.name());
}

}  // namespace handoff::controller

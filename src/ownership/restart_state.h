#pragma once

#include "base/common/identifiers.h"

namespace handoff::ownership {

// The values are stored in the cache region.
enum class RestartPhase {
  kOwned = 1,
  // A destination that has sent its RESUMED record, and has not served.
  kResuming = 2,
  // A source that has released the group, with each OutgoingHandoff::Status.
  kInDoubt = 3,
  kAborted = 4,
  kRevoked = 5,
};

// What the next process of a host needs to continue an ownership, besides the checkpoints of the data logs.
struct RestartState {
  RestartPhase phase = RestartPhase::kOwned;
  // Of the last ownership record that may have been sent.
  Epoch epoch;
  // The handoff that gave the group to this host, or 0.
  MigrationId incoming_migration_id;
  // 0 unless the phase is that of a source.
  MigrationId outgoing_migration_id;

  bool has_released() const { return phase >= RestartPhase::kInDoubt; }
};

}  // namespace handoff::ownership

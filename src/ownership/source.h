#pragma once

#include <string>

#include "base/common/identifiers.h"
#include "base/common/result.h"
#include "base/io/task.h"
#include "protocol/ownership.pb.h"

namespace handoff::ownership {

class Holder;

enum class InDoubtOutcome { kDestinationResumed, kReacquired, kLost };

// The driver of a handoff's source. Its operations retry through storage failures: the caller sets the
// deadline.
class Source {
 public:
  explicit Source(Holder& holder) : holder_(holder) {}

  // Stops serving, waits for the appended records and returns their positions. It writes no record.
  // Records that are appended later are not part of the release: they wait for an abort.
  Task<Result<wire::Release>> release_ownership(MigrationId migration_id, std::string destination_host);
  // If commit was not sent or was revoked: serves again, at epoch + 2 if release_ownership has returned.
  // Valid even if that was cancelled or never started. Fails only with kNotOwner. While it reacquires, the
  // group can serve for the remainder of the released epoch's lease, and data records wait.
  Task<Result<>> abort_release();
  // If commit was sent and got no answer. It fences the destination only once that has surrendered or its
  // lease has expired. It waits for a limited time for a replica that could show that a RESUMED record has
  // not committed. Ownership has ended unless the result is kReacquired.
  Task<InDoubtOutcome> resolve_in_doubt();
  // Its first step. Returns when the destination may be fenced, or the ownership has ended. The result
  // is the highest promised epoch that it has seen.
  Task<Epoch> wait_for_destination();
  // Whether nothing is in progress that would end the ownership on finding a RESUMED record.
  bool can_revoke_commit() const;
  // The destination has promised never to serve: abort_release() then ignores its RESUMED record.
  // Precondition: can_revoke_commit().
  void record_commit_revocation();
  // Whether a release would wait for a record. Precondition: the group can serve, and no abort_release is
  // in progress.
  bool has_uncommitted_record() const;

 private:
  Task<Result<>> reacquire_released();

  Holder& holder_;
};

}  // namespace handoff::ownership

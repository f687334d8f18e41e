#pragma once

#include "base/common/result.h"
#include "base/io/task.h"
#include "protocol/ownership.pb.h"
#include "protocol/storage.pb.h"

namespace handoff::ownership {

class Holder;

// The driver of a handoff's destination. Its operations retry through storage failures: the caller sets the
// deadline.
class Destination {
 public:
  explicit Destination(Holder& holder) : holder_(holder) {}

  // Connects, and also fails unless a quorum of every log, base images included, exchanges full-size packets.
  Task<Result<>> check_fitness();
  // Starts release.epoch + 1 on every log, and serves once its RESUMED record has committed. The
  // epoch starts of the data logs may commit later. After a failure or cancellation the record may still
  // commit, which ends the ownership of a source that has not revoked its commit.
  Task<Result<>> resume_released(wire::Release release);
  // The time of the RESUMED record in the server that completed its quorum; 0 if that is unknown.
  wire::FlowFeedback get_resume_feedback() const;
  // Gives up permanently. Fails once this holder has started to serve or to reacquire.
  Task<Result<>> abort_acquisition();
  Result<> check_can_abort() const;

 private:
  Holder& holder_;
};

}  // namespace handoff::ownership

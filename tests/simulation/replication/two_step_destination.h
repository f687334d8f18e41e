#pragma once

#include "ownership/group_logs.h"
#include "protocol/ownership.pb.h"

namespace handoff::replication {

// Writes the records of a destination that commits PREPARED before RESUMED, as version 0.2.0 can. It holds
// the lease of its epoch, and serves nothing.
class TwoStepDestination {
 public:
  TwoStepDestination(StoragePool& pool, const wire::GroupLayout& layout, const wire::Release& release);

  // Starts the release's next epoch on every log.
  Task<Result<>> commit_prepared_record();
  // Precondition: commit_prepared_record has succeeded.
  Task<Result<>> commit_record(wire::OwnershipState state);

 private:
  std::string encode_record(wire::OwnershipState state) const;

  ownership::GroupLogs logs_;
  const wire::Release release_;
};

}  // namespace handoff::replication

#pragma once

#include <deque>
#include <map>

#include "common/scope_exit.h"
#include "controller/metadata/leader_election.h"

namespace handoff::controller {

// Group-commits the leader's mutations in order, so that the store always holds a prefix of them.
// Callers bound the queue by awaiting sync() before they act on a mutation.
class MetadataWriter {
 public:
  explicit MetadataWriter(LeaderElection& election);

  void write(Mutation mutation);

  // The writes during the lifetime of the result are committed atomically. Batches nest.
  // Preconditions: the writes fit in one transaction, and the caller does not suspend.
  auto begin_batch() {
    if (batch_depth_++ == 0) {
      batches_.emplace_back();
      ++submitted_batch_count_;
      submitted_.notify_all();
    }
    return ScopeExit([this] { --batch_depth_; });
  }

  // Waits until every earlier write is durable. It never returns once the leadership is lost.
  Task<> sync();

  uint64_t get_transaction_count() const { return transaction_count_; }

 private:
  std::vector<Mutation> take_mutations();
  Task<> commit_batches();

  LeaderElection& election_;
  std::deque<std::vector<Mutation>> batches_;
  int batch_depth_ = 0;
  uint64_t submitted_batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  uint64_t transaction_count_ = 0;
  Condition submitted_;
  // The key is the batch count that the callers of sync() wait for.
  std::map<uint64_t, Condition> sync_waiters_;
  TaskScope tasks_;
};

}  // namespace handoff::controller

#pragma once

#include <deque>
#include <map>

#include "base/common/scope_exit.h"
#include "base/io/sync.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// Queues the leader's mutations, and groups them into transactions in order, so that the catalog always has a
// prefix of them. Callers bound the queue by awaiting sync() before they act on a mutation.
class MetadataWriter {
 public:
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

  // Waits until every earlier write is durable and the catalog is writable, which shows that the records that
  // the caller has read are current. It never returns once the leadership is lost.
  Task<> sync();
  // For an answer that must not wait for the catalog: returns whether that is writable and the first
  // batch_count batches are durable. It waits for at most kTrySyncTimeout, and not at all while the catalog
  // is read-only.
  Task<bool> try_sync(uint64_t batch_count);
  uint64_t get_batch_count() const { return submitted_batch_count_; }
  size_t get_queued_batch_count() const { return batches_.size(); }

  // The error says why the catalog is read-only.
  const Result<>& check_writable() const { return status_; }
  Task<Result<>> wait_until_writable(TimePoint deadline);
  uint64_t get_transaction_count() const { return transaction_count_; }

  // The remaining methods are for the catalog.
  void set_status(Result<> status);
  bool has_mutations() const { return !batches_.empty(); }
  [[nodiscard]] Waiter wait_for_mutations(TimePoint deadline) { return submitted_.wait_until(deadline); }
  // Removes the batches that fit in one transaction, and returns the last mutation of each key.
  std::vector<Mutation> take_transaction();
  // The transaction that was taken last is durable.
  void finish_transaction();

 private:
  // Half the timeout of a report.
  static constexpr Duration kTrySyncTimeout = 500ms;

  std::deque<std::vector<Mutation>> batches_;
  int batch_depth_ = 0;
  uint64_t submitted_batch_count_ = 0;
  uint64_t taken_batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  uint64_t transaction_count_ = 0;
  Result<> status_ = make_error(ErrorCode::kFailedPrecondition,
                                "the catalog is read-only: the leader has not acquired its log yet");
  Condition submitted_;
  Condition became_writable_;
  // The key is the batch count that the callers of sync() wait for.
  std::map<uint64_t, Condition> sync_waiters_;
};

}  // namespace handoff::controller

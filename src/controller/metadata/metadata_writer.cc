#include "controller/metadata/metadata_writer.h"

#include "common/log.h"

namespace handoff::controller {

MetadataWriter::MetadataWriter(LeaderElection& election) : election_(election) {
  tasks_.spawn(commit_batches());
}

void MetadataWriter::write(Mutation mutation) {
  const auto batch = begin_batch();
  batches_.back().push_back(std::move(mutation));
}

Task<> MetadataWriter::sync() {
  if (durable_batch_count_ < submitted_batch_count_) {
    co_await sync_waiters_[submitted_batch_count_].wait();
  }
}

// Removes the batches that fit in one transaction, and returns the last mutation of each key.
std::vector<Mutation> MetadataWriter::take_mutations() {
  std::map<std::string, std::optional<std::string>> values;
  size_t size = 0;
  for (; !batches_.empty(); batches_.pop_front()) {
    std::vector<Mutation>& batch = batches_.front();
    for (const Mutation& mutation : batch) {
      size += mutation.key.size() + (mutation.value ? mutation.value->size() : 0);
    }
    if (values.size() + batch.size() >= kMaxTransactionMutationCount || size > kMaxTransactionSize) {
      HANDOFF_CHECK(!values.empty(), "batch exceeds a transaction: count={} size={}", batch.size(), size);
      break;
    }
    for (Mutation& mutation : batch) {
      values[std::move(mutation.key)] = std::move(mutation.value);
    }
  }
  std::vector<Mutation> mutations;
  mutations.reserve(values.size());
  for (auto& [key, value] : values) {
    mutations.push_back({key, std::move(value)});
  }
  return mutations;
}

Task<> MetadataWriter::commit_batches() {
  while (true) {
    while (batches_.empty()) {
      co_await submitted_.wait();
    }
    HANDOFF_CHECK(batch_depth_ == 0, "a coroutine suspended inside a batch: depth={}", batch_depth_);
    std::vector<Mutation> mutations = take_mutations();
    const uint64_t taken_batch_count = submitted_batch_count_ - batches_.size();
    if (!mutations.empty()) {
      if (!co_await election_.commit_as_leader(std::move(mutations))) {
        co_return;
      }
      ++transaction_count_;
    }
    durable_batch_count_ = taken_batch_count;
    while (!sync_waiters_.empty() && sync_waiters_.begin()->first <= durable_batch_count_) {
      sync_waiters_.extract(sync_waiters_.begin()).mapped().notify_all();
    }
  }
}

}  // namespace handoff::controller

#include "controller/metadata/metadata_writer.h"

#include "base/common/log.h"

namespace handoff::controller {

void MetadataWriter::write(Mutation mutation) {
  const auto batch = begin_batch();
  batches_.back().push_back(std::move(mutation));
}

Task<> MetadataWriter::sync() {
  if (durable_batch_count_ < submitted_batch_count_) {
    co_await sync_waiters_[submitted_batch_count_].wait();
  }
  std::ignore = co_await wait_until_writable(kNoDeadline);
}

Task<bool> MetadataWriter::try_sync(uint64_t batch_count) {
  if (status_ && durable_batch_count_ < batch_count) {
    co_await sync_waiters_[batch_count].wait_until(get_time() + kTrySyncTimeout);
  }
  co_return status_&& durable_batch_count_ >= batch_count;
}

Task<Result<>> MetadataWriter::wait_until_writable(TimePoint deadline) {
  while (!status_ && get_time() < deadline) {
    co_await became_writable_.wait_until(deadline);
  }
  co_return status_;
}

void MetadataWriter::set_status(Result<> status) {
  status_ = std::move(status);
  if (status_) {
    became_writable_.notify_all();
  }
}

std::vector<Mutation> MetadataWriter::take_transaction() {
  HANDOFF_CHECK(batch_depth_ == 0, "a coroutine suspended inside a batch: depth={}", batch_depth_);
  std::map<std::string, std::optional<std::string>> values;
  size_t size = 0;
  for (; !batches_.empty(); batches_.pop_front()) {
    std::vector<Mutation>& batch = batches_.front();
    for (const Mutation& mutation : batch) {
      size += mutation.get_size();
    }
    if (values.size() + batch.size() > kMaxRecordMutationCount || size > kMaxTransactionSize) {
      HANDOFF_CHECK(!values.empty(), "batch exceeds a transaction: count={} size={}", batch.size(), size);
      break;
    }
    for (Mutation& mutation : batch) {
      values[std::move(mutation.key)] = std::move(mutation.value);
    }
  }
  taken_batch_count_ = submitted_batch_count_ - batches_.size();
  std::vector<Mutation> mutations;
  mutations.reserve(values.size());
  for (auto& [key, value] : values) {
    mutations.push_back({key, std::move(value)});
  }
  transaction_count_ += mutations.empty() ? 0 : 1;
  return mutations;
}

void MetadataWriter::finish_transaction() {
  durable_batch_count_ = taken_batch_count_;
  while (!sync_waiters_.empty() && sync_waiters_.begin()->first <= durable_batch_count_) {
    sync_waiters_.extract(sync_waiters_.begin()).mapped().notify_all();
  }
}

}  // namespace handoff::controller

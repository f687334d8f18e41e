#include "replication/replicated_log.h"

#include "protocol/limits.h"
#include "protocol/size_record.h"
#include "replication/recovery.h"

namespace handoff::replication {
namespace {

WindowRecord create_metadata_record(std::optional<std::string> metadata) {
  WindowRecord record;
  if (metadata) {
    record.header.set_metadata(std::move(*metadata));
  }
  return record;
}

}  // namespace

ReplicatedLog::ReplicatedLog(PoolContext& context, const wire::LogLayout& layout, LogObserver observer)
    : replicas_(context, layout,
                [this] {
                  if (leader_) {
                    leader_->apply_membership();
                  }
                }),
      observer_(std::move(observer)) {}

Future<Result<>> ReplicatedLog::start_epoch(Epoch epoch, std::optional<LogTail> tail,
                                            std::optional<std::string> metadata) {
  WindowRecord record = create_metadata_record(std::move(metadata));
  Future<Result<>> completion = record.completion;
  if (!replicas_.get_status()) {
    completion.set_value(replicas_.get_status());
    return completion;
  }
  if (tail) {
    leader_ = std::make_unique<LogLeader>(replicas_, observer_, std::move(*tail));
  }
  leader_->start_epoch(epoch, std::move(record));
  is_deferring_ = false;
  deferred_cost_ = 0;
  for (WindowRecord& deferred : std::exchange(deferred_records_, {})) {
    leader_->append_record(std::move(deferred));
  }
  return completion;
}

Task<Result<>> ReplicatedLog::recover_and_start_epoch(Epoch epoch, Duration straggler_timeout,
                                                      const wire::VolumeLayout* disk) {
  Backoff backoff(1ms, 200ms);
  while (true) {
    CO_RETURN_IF_ERROR(replicas_.get_status());
    Recovery recovery = co_await recover_log(
        replicas_, {.epoch = epoch, .max_promised_epoch = epoch, .straggler_timeout = straggler_timeout});
    if (recovery.tail) {
      std::optional<std::string> metadata;
      if (disk != nullptr) {
        CO_ASSIGN_OR_RETURN(
            metadata, wire::update_size_record(*disk, recovery.poll.find_most_advanced()->state.metadata()));
      }
      co_return co_await start_epoch(epoch, std::move(*recovery.tail), std::move(metadata)).wait();
    }
    if (recovery.poll.is_deleted) {
      co_return recovery.poll.make_quorum_error();
    }
    if (recovery.poll.is_superseded(epoch)) {
      co_return make_error(ErrorCode::kNotOwner,
                           "another host has taken over: log_id={} epoch={} promised_epoch={}",
                           replicas_.get_log_id(), epoch, recovery.poll.get_max_promised_epoch());
    }
    co_await backoff.wait_for_retry();
  }
}

Future<Result<>> ReplicatedLog::append_record(WindowRecord record) {
  Future<Result<>> completion = record.completion;
  if (!replicas_.get_status()) {
    completion.set_value(replicas_.get_status());
  } else if (is_deferring_) {
    record.append_time = get_time();
    deferred_cost_ += record.get_cost();
    deferred_records_.push_back(std::move(record));
  } else {
    leader_->append_record(std::move(record));
  }
  return completion;
}

Future<Result<>> ReplicatedLog::append_metadata(std::string metadata) {
  return append_record(create_metadata_record(std::move(metadata)));
}

void ReplicatedLog::stop_leading(const Error& error) {
  is_deferring_ = true;
  if (leader_) {
    leader_->fail_uncommitted_records(error);
    leader_.reset();
  }
}

void ReplicatedLog::close(const Error& error) {
  stop_leading(error);
  replicas_.set_error(error);
  replicas_.get_backlog_condition().notify_all();
  for (const WindowRecord& record : std::exchange(deferred_records_, {})) {
    record.completion.set_value(Failure(error));
  }
}

Task<Result<>> ReplicatedLog::check_free_space() {
  for (size_t index = 0; index < replicas_.get_replicas().size(); ++index) {
    if (!replicas_.get_replicas()[index]->shard->is_full()) {
      continue;
    }
    const auto replica = replicas_.get_replicas()[index];
    co_await replica->shard->wait_for_health_check();
    if (replica->shard->is_full() && replica->shard->is_responsive()) {
      co_return make_error(ErrorCode::kNoSpace, "storage server {} is full: log_id={}",
                           replica->server.name(), replicas_.get_log_id());
    }
  }
  co_return replicas_.get_status();
}

bool ReplicatedLog::has_capacity(Channel channel) const {
  if (!is_deferring_) {
    return leader_->has_capacity(channel);
  }
  return channel == kUrgentChannel || (channel == kGuestChannel && deferred_cost_ <= kMaxGuestBacklogBytes);
}

Task<Result<>> ReplicatedLog::wait_for_capacity(Channel channel, bool has_data) {
  while (true) {
    CO_RETURN_IF_ERROR(has_data ? co_await check_free_space() : replicas_.get_status());
    if (has_capacity(channel)) {
      co_return {};
    }
    // A replica becomes slow without an event.
    co_await replicas_.get_backlog_condition().wait_until(get_time() + storage_client::kHealthCheckInterval);
  }
}

uint64_t ReplicatedLog::get_record_size(Channel channel) const {
  uint64_t size = wire::kMaxRecordPayloadSize;
  for (const auto& replica : replicas_.get_replicas()) {
    if (ShardClient& shard = *replica->shard; shard.is_responsive()) {
      size = std::min(size, shard.get_flow_control().get_limiting_window(channel).get_transfer_size());
      // Urgent commits wait for the bulk record that the device is writing.
      if (channel == kBulkChannel) {
        size = std::min(size, std::max(shard.get_bulk_record_size(), flow::kMinTransferSize));
      }
    }
  }
  return size;
}

Duration ReplicatedLog::estimate_flush_latency() const {
  if (!deferred_records_.empty()) {
    return get_time() - deferred_records_.front().append_time;
  }
  return leader_ ? leader_->estimate_flush_latency() : 0s;
}

}  // namespace handoff::replication

#include "replication/replicated_log.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "protocol/catalog_ids.h"
#include "protocol/limits.h"
#include "replication/recovery.h"

namespace handoff::replication {
namespace {

// The third vote shows which records no quorum has had.
constexpr Duration kWithdrawalStragglerTimeout = 100ms;
constexpr Duration kRecoveryWarningDelay = 5s;

WindowRecord create_metadata_record(std::optional<std::string> metadata) {
  WindowRecord record;
  if (metadata) {
    record.header.set_metadata(std::move(*metadata));
  }
  return record;
}

// Whether no record after `floor`, a committed position, changes a sector or the size record.
bool ends_with_known_writes(const LogTail& tail, wire::Position floor) {
  return floor.sequence > 0 && tail.committed <= floor &&
         std::ranges::all_of(tail.records, [&](const WindowRecord& record) {
           return wire::decode_position(record.header.position()) <= floor ||
                  (record.header.extents().kinds().empty() && !record.header.has_metadata());
         });
}

}  // namespace

ReplicatedLog::ReplicatedLog(PoolContext& context, const wire::LogLayout& layout, LogObserver observer)
    : replicas_(context, layout,
                [this] {
                  if (leader_) {
                    leader_->apply_membership();
                  }
                }),
      observer_(std::move(observer)) {
  observer_.on_commit = [this, on_commit = std::move(observer_.on_commit)](const wire::LogRecord& record) {
    on_checkpoint_change_();
    if (on_commit) {
      on_commit(record);
    }
  };
}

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
                                                      MetadataUpdate update_metadata) {
  Backoff backoff(1ms, 200ms);
  TimePoint warning_time = get_time() + kRecoveryWarningDelay;
  while (true) {
    CO_RETURN_IF_ERROR(replicas_.get_status());
    Recovery recovery = co_await recover_log(
        replicas_, {.epoch = epoch, .max_promised_epoch = epoch, .straggler_timeout = straggler_timeout});
    if (recovery.tail) {
      // Checked first, because the epoch-start record makes any log look newer.
      const wire::Position last = recovery.tail->get_last_position();
      CO_RETURN_IF_ERROR(check_record_epoch(last));
      if (const wire::Position floor = replicas_.get_read_floor(); last < floor) {
        co_return make_error(ErrorCode::kNotOwner,
                             "storage was recovered without some of the flushed writes: log_id={} "
                             "last_position={}.{} committed_position={}.{}",
                             replicas_.get_log_id(), last.epoch, last.sequence, floor.epoch, floor.sequence);
      }
      std::optional<std::string> metadata;
      if (update_metadata) {
        CO_ASSIGN_OR_RETURN(metadata, update_metadata(recovery.poll.find_most_advanced()->state.metadata()));
      }
      // The previous process of this owner left no write in doubt, so no replica has one that a later
      // recovery could add. Reads then need no commit, which a full server may never accept.
      const bool is_end_known = std::exchange(max_record_epoch_, std::nullopt).has_value() && !metadata &&
                                ends_with_known_writes(*recovery.tail, replicas_.get_read_floor());
      on_checkpoint_change_();
      const Future<Result<>> start = start_epoch(epoch, std::move(*recovery.tail), std::move(metadata));
      if (is_end_known) {
        co_return {};
      }
      co_return co_await start.wait();
    }
    CO_RETURN_IF_ERROR(check_fence_can_succeed(recovery.poll, epoch));
    // The caller's timeout names no cause.
    if (get_time() >= warning_time) {
      warning_time = kNoDeadline;
      log_warning("cannot recover a log yet: log_id={} epoch={} error={}", replicas_.get_log_id(), epoch,
                  recovery.tail.error().message);
    }
    co_await backoff.wait_for_retry();
  }
}

Task<Result<Future<Result<>>>> ReplicatedLog::continue_at_epoch(Epoch epoch) {
  // The leader has no senders until start_epoch.
  defer_appends();
  leader_->end_epoch();
  // For reads, which the fence would reject.
  replicas_.set_epoch(epoch);
  for (Backoff backoff(1ms, 200ms); leader_->has_withdrawable_records();) {
    const QuorumResponse poll = co_await fence_replicas(
        replicas_,
        {.epoch = epoch, .max_promised_epoch = epoch, .straggler_timeout = kWithdrawalStragglerTimeout});
    CO_RETURN_IF_ERROR(replicas_.get_status());
    if (poll.has_quorum(&Vote::is_accepted)) {
      leader_->withdraw_records(poll);
      break;
    }
    CO_RETURN_IF_ERROR(check_fence_can_succeed(poll, epoch));
    co_await backoff.wait_for_retry();
    CO_RETURN_IF_ERROR(replicas_.get_status());
  }
  co_return start_epoch(epoch, std::nullopt);
}

Result<> ReplicatedLog::check_fence_can_succeed(const QuorumResponse& poll, Epoch epoch) const {
  if (poll.is_deleted) {
    return poll.make_quorum_error();
  }
  if (poll.is_superseded(epoch)) {
    return make_error(ErrorCode::kNotOwner,
                      "another host has taken over: log_id={} epoch={} promised_epoch={}",
                      replicas_.get_log_id(), epoch, poll.get_max_promised_epoch());
  }
  return {};
}

wire::LogCheckpoint ReplicatedLog::get_checkpoint(Epoch owner_epoch) const {
  wire::LogCheckpoint checkpoint;
  checkpoint.set_log_id(replicas_.get_log_id());
  *checkpoint.mutable_committed() = wire::encode_position(replicas_.get_read_floor());
  checkpoint.set_max_epoch(max_record_epoch_.value_or(owner_epoch));
  return checkpoint;
}

void ReplicatedLog::restore_checkpoint(const wire::LogCheckpoint& checkpoint) {
  replicas_.raise_read_floor(wire::decode_position(checkpoint.committed()));
  max_record_epoch_ = Epoch(checkpoint.max_epoch());
}

void ReplicatedLog::raise_checkpoint(wire::Position committed) {
  replicas_.raise_read_floor(committed);
  on_checkpoint_change_();
}

Result<> ReplicatedLog::check_record_epoch(wire::Position position) const {
  if (max_record_epoch_ && position.epoch > *max_record_epoch_ && is_guard_enabled("restart_epoch_check")) {
    return make_error(ErrorCode::kNotOwner, "another host has written to the disk: log_id={} record_epoch={}",
                      replicas_.get_log_id(), position.epoch);
  }
  return {};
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
  // Servers keep a reserve for the catalog.
  if (wire::is_catalog_log_id(replicas_.get_log_id())) {
    co_return replicas_.get_status();
  }
  for (size_t index = 0; index < replicas_.get_replicas().size(); ++index) {
    if (!replicas_.get_replicas()[index]->shard->refuses_data(replicas_.get_log_id())) {
      continue;
    }
    const auto replica = replicas_.get_replicas()[index];
    co_await replica->shard->wait_for_health_check();
    if (replica->shard->refuses_data(replicas_.get_log_id()) && replica->shard->is_responsive()) {
      co_return make_error(
          ErrorCode::kNoSpace, "storage server {} is full{}: log_id={}", replica->server.name(),
          replica->shard->is_full() ? "" : " for the disks that grow fastest", replicas_.get_log_id());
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

size_t ReplicatedLog::count_uncommitted_records() const {
  return deferred_records_.size() + (leader_ ? leader_->count_uncommitted_records() : 0);
}

Task<Result<>> ReplicatedLog::wait_for_capacity(Channel channel, bool has_data) {
  while (true) {
    CO_RETURN_IF_ERROR(has_data ? co_await check_free_space() : replicas_.get_status());
    if (has_capacity(channel)) {
      co_return {};
    }
    if (!has_data) {
      // A discard must reach the log even behind a backlog that full servers refuse, to free their space.
      if (const Result<> space = co_await check_free_space(); !space) {
        const bool is_admitted = space.error().code == ErrorCode::kNoSpace &&
                                 count_uncommitted_records() < kMaxDiscardBacklogCount;
        co_return is_admitted ? replicas_.get_status() : space;
      }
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
      // Other logs' commits wait for the record that the device is writing.
      if (channel != kUrgentChannel) {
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

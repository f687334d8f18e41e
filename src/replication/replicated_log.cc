#include "replication/replicated_log.h"

#include "common/log.h"
#include "protocol/limits.h"
#include "replication/pacing.h"
#include "replication/recovery.h"

namespace handoff::replication {
namespace {

// The third vote shows which records no quorum has had.
constexpr Duration kWithdrawalStragglerTimeout = 100ms;
constexpr Duration kRecoveryWarningDelay = 5s;

Record create_metadata_record(std::optional<std::string> metadata) {
  Record record;
  if (metadata) {
    record.header.set_metadata(std::move(*metadata));
  }
  return record;
}

// Whether no record after `floor`, a committed position, changes a sector.
bool ends_with_known_writes(const LogTail& tail, wire::Position floor) {
  return floor.sequence > 0 && tail.committed <= floor &&
         std::ranges::all_of(tail.records, [&](const Record& record) {
           return wire::decode_position(record.header.position()) <= floor ||
                  record.header.extents().kinds().empty();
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
      observer_(std::move(observer)) {}

Future<Result<>> ReplicatedLog::start_epoch(uint64_t epoch, std::optional<LogTail> tail,
                                            std::optional<std::string> metadata) {
  Record record = create_metadata_record(std::move(metadata));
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
  for (Record& deferred : std::exchange(deferred_records_, {})) {
    leader_->append_record(std::move(deferred));
  }
  return completion;
}

Task<Result<>> ReplicatedLog::recover_and_start_epoch(uint64_t epoch, Duration straggler_timeout) {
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
      // The previous process of this owner left no write in doubt, so no replica has one that a later
      // recovery could add. Reads then need no commit, which a full server may never accept.
      const bool is_end_known = std::exchange(max_record_epoch_, std::nullopt).has_value() &&
                                ends_with_known_writes(*recovery.tail, replicas_.get_read_floor());
      const Future<Result<>> start = start_epoch(epoch, std::move(*recovery.tail));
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

Task<Result<Future<Result<>>>> ReplicatedLog::continue_at_epoch(uint64_t epoch) {
  leader_->end_epoch();
  // For reads, which the fence would reject.
  replicas_.set_epoch(epoch);
  for (Backoff backoff(1ms, 200ms); leader_->has_withdrawable_records();) {
    const Poll poll = co_await fence_replicas(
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

Result<> ReplicatedLog::check_fence_can_succeed(const Poll& poll, uint64_t epoch) const {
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

wire::LogCheckpoint ReplicatedLog::get_checkpoint(uint64_t owner_epoch) const {
  wire::LogCheckpoint checkpoint;
  checkpoint.set_log_id(replicas_.get_log_id());
  *checkpoint.mutable_committed() = wire::encode_position(replicas_.get_read_floor());
  checkpoint.set_max_epoch(max_record_epoch_.value_or(owner_epoch));
  return checkpoint;
}

void ReplicatedLog::restore_checkpoint(const wire::LogCheckpoint& checkpoint) {
  replicas_.raise_read_floor(wire::decode_position(checkpoint.committed()));
  max_record_epoch_ = checkpoint.max_epoch();
}

Result<> ReplicatedLog::check_record_epoch(wire::Position position) const {
  if (max_record_epoch_ && position.epoch > *max_record_epoch_) {
    return make_error(ErrorCode::kNotOwner, "another host has written to the disk: log_id={} record_epoch={}",
                      replicas_.get_log_id(), position.epoch);
  }
  return {};
}

Future<Result<>> ReplicatedLog::append_record(Record record) {
  Future<Result<>> completion = record.completion;
  if (!replicas_.get_status()) {
    completion.set_value(replicas_.get_status());
  } else if (is_deferring_) {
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
  for (const Record& record : std::exchange(deferred_records_, {})) {
    record.completion.set_value(Failure(error));
  }
}

Task<Result<>> ReplicatedLog::acquire_credit(uint64_t byte_count, uint64_t extent_count,
                                             wire::TrafficClass traffic_class) {
  CO_RETURN_IF_ERROR(replicas_.get_status());
  if (byte_count > 0) {
    CO_RETURN_IF_ERROR(co_await check_free_space(replicas_));
  }
  if (get_channel(traffic_class) != kBulkChannel) {
    co_return {};
  }
  co_return co_await acquire_bulk_credit(replicas_, wire::compute_transfer_cost(byte_count, extent_count));
}

}  // namespace handoff::replication

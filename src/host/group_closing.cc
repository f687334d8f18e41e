#include "host/group_closing.h"

#include "base/io/race.h"

namespace handoff::host {
namespace {

using group_state::ChangingDisks;
using group_state::Reopening;
using group_state::Sending;

// Of a detachment during the host's stop, or after a discard.
constexpr Duration kShortDetachTimeout = 5s;
// Below the time after which the host answers a close.
constexpr Duration kCleanDetachTimeout = 15s;
// The controller repeats a close until it has begun.
constexpr Duration kCloseRepetitionTimeout = 5s;

Task<Result<>> succeed_after(Duration timeout) {
  co_await sleep_for(timeout);
  co_return {};
}

}  // namespace

bool GroupClosing::needs_preparation() const {
  const auto* reopening = life_cycle_.find_state<Reopening>();
  const bool is_standalone =
      reopening != nullptr
          ? !reopening->suspended.definition().has_vm()
          : life_cycle_.get_reported_state() == wire::GROUP_STATE_OWNED && !attachment_.get_vm_spec();
  return is_standalone && !life_cycle_.is_end_requested() && preparation_ != Preparation::kSucceeded;
}

Future<Result<>> GroupClosing::prepare_close(TimePoint deadline) {
  preparation_deadline_ = deadline + kCloseRepetitionTimeout;
  if (preparation_ == Preparation::kNone) {
    preparation_ = Preparation::kRunning;
    preparation_result_ = {};
    preparation_task_.spawn(run_preparation());
  }
  return preparation_result_;
}

void GroupClosing::cancel_preparation() {
  preparation_task_.cancel_all();
  if (std::exchange(preparation_, Preparation::kNone) == Preparation::kRunning) {
    preparation_result_.set_value(
        make_error(ErrorCode::kUnavailable, "{}",
                   life_cycle_.get_end_request() == EndRequest::kSuspend
                       ? "the host is stopping; repeat the command after its restart"
                       : "the group left the host or changed during the request"));
  }
}

void GroupClosing::revoke_preparation() {
  cancel_preparation();
  holds_.remove_hold(HoldReason::kClose);
}

Task<> GroupClosing::run_preparation() {
  const auto fail_at_deadline = [this]() -> Task<Result<>> {
    while (get_time() < preparation_deadline_) {
      co_await sleep_until(preparation_deadline_);
    }
    co_return Failure(last_error_);
  };
  const Result<> result = co_await race_tasks(flush_until_held_and_clean(), fail_at_deadline());
  preparation_result_.set_value(result);
  if (result) {
    preparation_ = Preparation::kSucceeded;
    co_await sleep_for(kCloseRepetitionTimeout);
  }
  preparation_ = Preparation::kNone;
  holds_.remove_hold(HoldReason::kClose);
}

Task<Result<>> GroupClosing::flush_until_held_and_clean() {
  do {
    CO_RETURN_IF_ERROR(co_await flush_and_reach_quorum());
    if (life_cycle_.is_in<Sending>()) {
      break;
    }
    holds_.add_hold(HoldReason::kClose);
    co_await attachment_.get_access().quiesce_requests();
  } while (attachment_.get_disks().get_writeback_status().dirty_extent_count > 0);
  co_return {};
}

Task<Result<>> GroupClosing::flush_and_reach_quorum() {
  while (life_cycle_.is_in<Reopening, ChangingDisks>()) {
    last_error_ = {ErrorCode::kTimeout, life_cycle_.is_in<Reopening>()
                                            ? "the host has restarted, and has not yet reacquired the disk"
                                            : "the disk is being resized"};
    co_await sleep_for(kFlushRetryInterval);
  }
  last_error_ = {ErrorCode::kTimeout, kUncommittedWritesReason};
  while (true) {
    Result<> result = co_await attachment_.get_disks().check_free_space();
    // Only the close ends a handoff, which may block the flush.
    if (result && !life_cycle_.is_in<Sending>()) {
      result = co_await attachment_.get_disks().flush();
    }
    if (result && !life_cycle_.is_in<Sending>()) {
      result = co_await attachment_.get_ownership().connect_logs();
    }
    if (result || result.error().code == ErrorCode::kNoSpace) {
      last_error_ = {ErrorCode::kTimeout, kUncommittedWritesReason};
      co_return result;
    }
    last_error_ = result.error();
    co_await sleep_for(kFlushRetryInterval);
  }
}

Task<bool> GroupClosing::flush_remaining_writes() {
  for (Result<> flushed; !(flushed = co_await attachment_.get_disks().flush());) {
    if (should_discard_if_full_ && flushed.error().code == ErrorCode::kNoSpace) {
      log_warning("discarding the unflushed writes on request: group_id={} dirty_bytes={} cause={:?}",
                  attachment_.get_ownership().get_layout().group_id(),
                  attachment_.get_disks().get_writeback_status().dirty_bytes, flushed.error().message);
      co_return false;
    }
    last_error_ = flushed.error();
    co_await sleep_for(kFlushRetryInterval);
  }
  co_return true;
}

// Without the detachment, the next owner recovers the logs as after a host crash.
Task<Result<>> GroupClosing::flush_and_detach() {
  ownership::OwnershipGroup& ownership = attachment_.get_ownership();
  if (!co_await flush_remaining_writes()) {
    // The detachment waits for the records in flight, which a full server may never accept.
    co_return co_await race_tasks(ownership.detach_disks(/*has_discarded_writes=*/true),
                                  succeed_after(kShortDetachTimeout));
  }
  // The detachment only spares another host the takeover, so unreachable storage does not prevent a stop. Nor
  // does it fail the close of a standalone disk, whose exports are removed.
  Task<Result<>> detachment = race_tasks(ownership.detach_disks(), fail_after_host_stop());
  if (holds_.has_hold(HoldReason::kClose)) {
    detachment = race_tasks(std::move(detachment), succeed_after(kCleanDetachTimeout));
  }
  co_return co_await detachment;
}

Task<Result<>> GroupClosing::fail_after_host_stop() {
  co_await host_stopping_.wait();
  co_await sleep_for(kShortDetachTimeout);
  co_return make_error(ErrorCode::kUnavailable, "{}", kHostStopReason);
}

}  // namespace handoff::host

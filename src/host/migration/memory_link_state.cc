#include "host/migration/memory_link_state.h"

#include <cmath>

namespace handoff::migration {

void MemoryLinkState::set_priority(hypervisor::MemoryPriority priority, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (priority != priority_ && !is_final_pass()) {
    priority_ = priority;
    stop_time_ = now;
    claim_ = is_final_pass() && channel_count_ > 0 && !error_ ? link_priority_->claim_for_final_pass(now)
                                                              : nullptr;
  }
}

void MemoryLinkState::set_access(LinkAccess access, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  access_ = access;
}

void MemoryLinkState::set_switchover_offset(uint64_t sent_bytes) {
  const std::lock_guard lock(mutex_);
  switchover_offset_ = sent_bytes;
}

bool MemoryLinkState::needs_reservation(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  if (!is_final_pass()) {
    return !error_ && !is_suspended() && has_reached_offset();
  }
  // The time limit is for a frozen hypervisor, and for channels that libvirt has.
  return !error_ && !have_channels_ended_ &&
         (now < stop_time_ + LinkPriority::kMaxFinalPassDuration ||
          (channel_count_ > 0 && pending_bytes_ > 0));
}

void MemoryLinkState::set_reserved(bool is_reserved) {
  const std::lock_guard lock(mutex_);
  is_reserved_ = is_reserved;
}

bool MemoryLinkState::has_reservation() const {
  const std::lock_guard lock(mutex_);
  return is_reserved_ && has_reached_offset();
}

void MemoryLinkState::request_switchover(TimePoint now) {
  const std::lock_guard lock(mutex_);
  switchover_offset_ = 0;
  is_switchover_requested_ = true;
  update_switchover_claim(now);
}

bool MemoryLinkState::can_switch_over(TimePoint now) {
  const std::lock_guard lock(mutex_);
  const bool has_claim = update_switchover_claim(now);
  return !is_blocked() && switchover_claim_time_ && (has_claim || !link_priority_->has_final_pass(now));
}

bool MemoryLinkState::update_switchover_claim(TimePoint now) {
  if (is_switchover_requested_ && !switchover_claim_time_ && !is_blocked() && !error_) {
    switchover_claim_ = link_priority_->try_claim_for_final_pass(now);
    if (switchover_claim_) {
      switchover_claim_time_ = now;
    }
  }
  return switchover_claim_ && now < *switchover_claim_time_ + LinkPriority::kMaxFinalPassDuration;
}

void MemoryLinkState::set_paused(bool is_paused) {
  const std::lock_guard lock(mutex_);
  is_paused_ = is_paused;
}

bool MemoryLinkState::is_paused() const {
  const std::lock_guard lock(mutex_);
  return is_paused_;
}

void MemoryLinkState::set_byte_limit(uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  byte_limit_ = byte_count;
}

bool MemoryLinkState::should_hold_chunk(TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  const bool is_link_taken = link_priority_->has_urgent_transfer(now) || !access_.may_send;
  is_held_ = !is_final_pass() && (is_blocked() || (!update_switchover_claim(now) && is_link_taken));
  if (is_held_) {
    progress_time_ = update_time_;
  }
  return is_held_;
}

bool MemoryLinkState::report_external_copy(uint64_t sent_bytes, TimePoint now) {
  {
    const std::lock_guard lock(mutex_);
    advance_time(now);
    statistics_.sent_bytes = std::max(statistics_.sent_bytes, sent_bytes);
    // Such a copy always has bytes to send.
    pending_bytes_ = 1;
  }
  return should_hold_chunk(now);
}

void MemoryLinkState::add_channel() {
  const std::lock_guard lock(mutex_);
  ++channel_count_;
}

double MemoryLinkState::get_channel_share() const {
  const std::lock_guard lock(mutex_);
  return (claim_ || switchover_claim_ ? 1 : std::pow(0.5, access_.predecessor_count)) /
         static_cast<double>(channel_count_);
}

void MemoryLinkState::remove_channel() {
  const std::lock_guard lock(mutex_);
  if (--channel_count_ == 0) {
    have_channels_ended_ = true;
    switchover_claim_.reset();
    claim_.reset();
  }
}

void MemoryLinkState::add_pending_bytes(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  if (pending_bytes_ == 0) {
    progress_time_ = update_time_;
  }
  pending_bytes_ += size;
}

void MemoryLinkState::acknowledge_bytes(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  progress_time_ = update_time_;
  pending_bytes_ -= size;
  statistics_.sent_bytes += size;
}

void MemoryLinkState::record_limit_wait(TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  limit_wait_time_ = progress_time_ = update_time_;
}

TimePoint MemoryLinkState::get_limit_wait_time() const {
  const std::lock_guard lock(mutex_);
  return limit_wait_time_;
}

Duration MemoryLinkState::get_stall_duration(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return pending_bytes_ == 0 ? 0s : now - progress_time_;
}

hypervisor::MemoryLinkStatistics MemoryLinkState::get_statistics(TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  return statistics_;
}

void MemoryLinkState::set_error(const Error& error) {
  const std::lock_guard lock(mutex_);
  error_ = error_.value_or(error);
  switchover_claim_.reset();
  claim_.reset();
}

std::optional<Error> MemoryLinkState::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

void MemoryLinkState::advance_time(TimePoint now) {
  // Another thread may have read its clock later, and taken the lock earlier.
  now = std::max(now, update_time_);
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (is_held_) {
    statistics_.held_duration += elapsed;
  } else if (pending_bytes_ > 0) {
    statistics_.send_duration += elapsed;
    statistics_.shared_duration += access_.is_shared ? elapsed : 0s;
  }
}

}  // namespace handoff::migration

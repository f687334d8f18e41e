#include "host/migration/copy_coordinator.h"

#include "base/common/log.h"

namespace handoff::migration {
namespace {

constexpr Duration kStartPollInterval = 2ms;
// Also between the requests of a waiting copy that the destination has denied.
constexpr Duration kUpdateInterval = 10ms;
// A copy that sends nothing keeps its rank for this part of its expected duration. So a short stall of a long
// copy starts no other one, and the fixed delays of short copies overlap.
constexpr double kIdleTimeoutShare = 1.0 / 8;
constexpr Duration kMaxCopyIdleTimeout = 250ms;
// A copy that only the other host holds keeps its rank for this long, because the decisions of the two hosts
// change at different times.
constexpr Duration kDisagreementTimeout = 3 * kUpdateInterval;
// A shorter copy counts as that of an idle guest. The gaps between such copies would cost more than their
// resent pages.
constexpr Duration kMinScheduledDuration = 2 * kUpdateInterval;

}  // namespace

Duration CopyCoordinator::estimate_wait() { return update_source(describe_demand(), true).expected_wait; }

Task<> CopyCoordinator::wait_for_start() {
  // A copy that its destination denies does not delay the later ones.
  bool is_denied = false;
  for (TimePoint request_time = get_time();; co_await sleep_for(kStartPollInterval)) {
    wire::CopyDemand demand = describe_demand();
    const bool is_admitted = !link_.is_paused();
    if (!update_source(demand, is_admitted && !is_denied).may_send || !is_admitted ||
        get_time() < request_time) {
      continue;
    }
    is_denied = !(co_await update_destination(demand, true)).may_send();
    request_time = get_time() + kUpdateInterval;
    if (update_source(demand, !is_denied).may_send && !is_denied) {
      demand.set_stage(wire::COPY_STAGE_FIRST_PASS);
      const auto decision = update_source(demand, true);
      log_debug("memory copy starts: migration_id={} predecessor_count={} demand={{{}}}", migration_id_,
                decision.predecessor_count, demand.ShortDebugString());
      co_return;
    }
    if (!is_denied) {
      co_await update_destination(demand, false);
    }
  }
}

Task<> CopyCoordinator::control_copy() {
  const std::chrono::duration<double> idle_timeout(
      std::clamp(kIdleTimeoutShare * estimate_copy_seconds(), 0.0, to_seconds(kMaxCopyIdleTimeout)));
  wire::ScheduleCopyResponse remote;
  remote.set_may_send(true);
  bool may_send = true;
  TimePoint progress_time = get_time();
  TimePoint agreement_time = get_time();
  for (uint64_t previous_bytes = 0;; co_await sleep_for(kUpdateInterval)) {
    const uint64_t sent_bytes = link_.get_statistics(get_time()).sent_bytes;
    const bool has_advanced = sent_bytes > std::exchange(previous_bytes, sent_bytes);
    progress_time = has_advanced || !may_send ? get_time() : progress_time;
    const bool is_active = get_time() - progress_time <= idle_timeout + kStartPollInterval;
    wire::CopyDemand demand = describe_demand();
    // A short copy cannot show more than its size in kCopyRateWindow, so it could lower the estimate of the
    // link's rate after a stall, but never raise it again.
    if (const uint64_t rate = measure_rate(sent_bytes); !is_short()) {
      demand.set_sent_bytes_per_second(rate);
    }
    if (link_.has_reservation()) {
      demand.set_stage(wire::COPY_STAGE_SWITCHOVER);
    } else {
      demand.set_stage(vm_.get_memory_progress().pass_count() > 1 ? wire::COPY_STAGE_LATER_PASS
                                                                  : wire::COPY_STAGE_FIRST_PASS);
    }
    // A copy that one host holds leaves the other host's link to other copies.
    const bool has_agreed = get_time() < agreement_time + kDisagreementTimeout;
    const auto local = update_source(demand, is_active && (remote.may_send() || has_agreed));
    const auto apply_decisions = [&] {
      agreement_time = local.may_send == remote.may_send() ? get_time() : agreement_time;
      if (may_send != (local.may_send && remote.may_send())) {
        may_send = !may_send;
        log_debug("memory copy {}: migration_id={} source_allows={} destination_allows={} demand={{{}}}",
                  may_send ? "continues" : "held", migration_id_, local.may_send, remote.may_send(),
                  demand.ShortDebugString());
      }
      link_.set_access({.may_send = may_send,
                        .is_shared = local.is_shared || remote.is_shared(),
                        .predecessor_count = local.predecessor_count},
                       get_time());
    };
    apply_decisions();
    remote = co_await update_destination(demand, is_active && (local.may_send || has_agreed));
    apply_decisions();
  }
}

double CopyCoordinator::estimate_copy_seconds() const {
  return static_cast<double>(vm_.get_memory_usage().populated_bytes()) / scheduler_.get_bytes_per_second();
}

bool CopyCoordinator::is_short() const { return estimate_copy_seconds() < to_seconds(kMinScheduledDuration); }

bool CopyCoordinator::is_limited() const {
  return get_time() < link_.get_limit_wait_time() + kMaxCopyIdleTimeout;
}

wire::CopyDemand CopyCoordinator::describe_demand() {
  const wire::MemoryProgress progress = vm_.get_memory_progress();
  wire::CopyDemand demand;
  demand.set_remaining_bytes(progress.remaining_bytes());
  dirty_rate_sum_ += static_cast<double>(progress.dirty_bytes_per_second());
  const double mean_dirty_rate = dirty_rate_sum_ / static_cast<double>(++dirty_rate_count_);
  if (!is_short()) {
    demand.set_dirty_bytes_per_second(static_cast<uint64_t>(mean_dirty_rate));
  }
  return demand;
}

// A copy that waits for a bandwidth limit gains nothing from a whole link. But the limit of a drain is shared
// by the source's copies, like a link.
hypervisor::CopyScheduler::Decision CopyCoordinator::update_source(wire::CopyDemand demand, bool is_active) {
  demand.set_is_active(is_active);
  demand.set_is_exclusive(link_.is_exclusive() && !(has_own_limit_ && is_limited()));
  return scheduler_.update_copy(ticket_, demand, get_time());
}

// The admission and the memory channels report a destination that fails.
Task<wire::ScheduleCopyResponse> CopyCoordinator::update_destination(wire::CopyDemand demand,
                                                                     bool is_active) {
  demand.set_is_active(is_active);
  demand.set_is_exclusive(link_.is_exclusive() && !is_limited());
  wire::ScheduleCopyResponse permission;
  permission.set_may_send(true);
  co_return (co_await destination_.schedule_copy(std::move(demand))).value_or(permission);
}

uint64_t CopyCoordinator::measure_rate(uint64_t sent_bytes) {
  const TimePoint now = get_time();
  progress_.emplace_back(now, sent_bytes);
  while (progress_.size() > 1 && progress_[1].first <= now - hypervisor::kCopyRateWindow) {
    progress_.pop_front();
  }
  const auto [start_time, start_bytes] = progress_.front();
  return static_cast<uint64_t>(static_cast<double>(sent_bytes - start_bytes) /
                               to_seconds(std::max(now - start_time, hypervisor::kCopyRateWindow)));
}

}  // namespace handoff::migration

#include "host/hypervisor/memory/memory_convergence.h"

#include <algorithm>
#include <cmath>

#include "base/common/units.h"

namespace handoff::hypervisor {
namespace {

constexpr Duration kInitialDowntimeLimit = 2ms;
// The range of QEMU's parameter. At 0 it would stop the guest after the first pass.
constexpr Duration kLowestDowntimeLimit = 1ms;
constexpr Duration kHighestDowntimeLimit = 2000s;
// Admission gives the disks at most half of the pause deadline. Device state needs the remainder.
constexpr int kPauseDeadlineDivisor = 3;
// Passes that shrink by this factor add up to ten times the first of them. Slower progress counts as none.
constexpr double kImprovementFactor = 0.9;
// The throttle follows this many passes without progress even if the measured rates do not explain them.
constexpr int kMaxStagnantPassCount = 3;
// A pass that shared the link for a larger part of its time says nothing about the whole link.
constexpr double kMaxSharedPart = 0.05;
// If each pass is at most this part of the previous one, the copy takes at most twice as long as its first.
constexpr double kTargetShrinkFactor = 0.5;
constexpr Duration kThrottleTimeSlice = 10ms;
// The upper one stops a vCPU for 90 ms.
constexpr uint64_t kLowestThrottlePercentage = 20;
constexpr uint64_t kHighestThrottlePercentage = 90;
// A longer interval is a freeze of QEMU, which has its own timeout.
constexpr Duration kMaxSampleInterval = 200ms;
// A shorter overload may be a burst of the guest, or of other traffic.
constexpr Duration kOverloadTimeout = 3s;
// A limited link sends nothing in most sampling intervals.
constexpr Duration kSendRateWindow = 2s;
// The last part of a pass needs the switchover's reservation. The first covers the error of the estimate of
// populated RAM, and the second the socket buffers in a later, short pass.
constexpr uint64_t kSwitchoverMarginDivisor = 8;
constexpr uint64_t kMinSwitchoverMargin = 4 * kMiB;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(seconds, to_seconds(kHighestDowntimeLimit))));
}

}  // namespace

Duration get_throttle_duration(uint64_t throttle_percentage) {
  const auto percentage = static_cast<int64_t>(std::min<uint64_t>(throttle_percentage, 99));
  return kThrottleTimeSlice * percentage / (100 - percentage);
}

MemoryConvergence::MemoryConvergence(const PrecopyOptions& options, uint64_t total_bytes,
                                     const wire::MemoryUsage& usage, TimePoint start_time)
    : link_(options.memory_link),
      usage_(usage),
      max_downtime_limit_(std::clamp(options.pause_deadline / kPauseDeadlineDivisor, kLowestDowntimeLimit,
                                     kHighestDowntimeLimit)),
      max_throttle_percentage_(
          std::clamp<uint64_t>(100 * max_downtime_limit_ / (max_downtime_limit_ + kThrottleTimeSlice),
                               kLowestThrottlePercentage, kHighestThrottlePercentage)),
      converge_timeout_(options.converge_timeout),
      downtime_limit_(std::min(kInitialDowntimeLimit, max_downtime_limit_)),
      latest_{{.sync_count = 1, .remaining_bytes = total_bytes}, link_->get_statistics(), start_time},
      pass_start_(latest_),
      last_improvement_(latest_),
      pass_bytes_(static_cast<double>(usage.populated_bytes())) {
  progress_.set_total_bytes(total_bytes);
  progress_.set_populated_bytes(usage.populated_bytes());
  progress_.set_remaining_bytes(usage.populated_bytes());
  progress_.set_dirty_bytes_per_second(usage.dirty_bytes_per_second());
  progress_.set_pass_count(1);
  update_switchover_offset(usage.populated_bytes(), 0);
}

// The hypervisor may stop the guest at the end of any pass, and only a full socket delays that.
void MemoryConvergence::update_switchover_offset(uint64_t remaining_bytes, uint64_t min_margin) {
  const uint64_t margin = std::max(remaining_bytes / kSwitchoverMarginDivisor, min_margin);
  link_->set_switchover_offset(latest_.link.sent_bytes + remaining_bytes - std::min(remaining_bytes, margin));
}

Duration MemoryConvergence::get_downtime_limit() const {
  return to_duration(to_seconds(downtime_limit_) * rate_correction_);
}

Result<> MemoryConvergence::record_sample(const MemorySample& sample, TimePoint now) {
  const Observation previous = std::exchange(latest_, {sample, link_->get_statistics(), now});
  const bool is_first_pass = progress_.pass_count() == 1;
  const uint64_t pass_size = is_first_pass ? progress_.total_bytes() : pass_start_.sample.remaining_bytes;
  // From QEMU 9.2, a timer also synchronizes every 5 s within a pass.
  const bool has_pass_ended = sample.sync_count > pass_start_.sample.sync_count &&
                              (sample.copied_bytes >= pass_start_.sample.copied_bytes + pass_size ||
                               sample.sync_count > previous.sample.sync_count + 1);
  if (has_pass_ended) {
    progress_.set_pass_count(progress_.pass_count() +
                             std::max<uint64_t>(sample.sync_count - previous.sample.sync_count, 1));
  }
  update_progress(previous);
  RETURN_IF_ERROR(check_copy_advances(previous));
  if (has_pass_ended) {
    update_switchover_offset(sample.remaining_bytes, kMinSwitchoverMargin);
    return finish_pass(previous);
  }
  // Without progress, the sample gives no rate of the link.
  const bool has_progress = sample.copied_bytes > previous.sample.copied_bytes;
  return is_first_pass && has_progress ? check_first_pass() : Result<>();
}

Result<> MemoryConvergence::check_copy_advances(const Observation& previous) {
  const bool has_advanced = latest_.sample.copied_bytes != previous.sample.copied_bytes ||
                            latest_.link.sent_bytes != previous.link.sent_bytes;
  const Duration interval = std::clamp<Duration>(get_active_duration(previous), 0s, kMaxSampleInterval);
  stall_duration_ = has_advanced ? 0s : stall_duration_ + interval;
  if (stall_duration_ < converge_timeout_) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "the memory copy made no progress for {}: copied={} remaining={}",
                    format_duration(converge_timeout_), format_size(latest_.sample.copied_bytes),
                    format_size(latest_.sample.remaining_bytes));
}

double MemoryConvergence::get_link_rate(const Observation& start) const {
  return static_cast<double>(latest_.sample.copied_bytes - start.sample.copied_bytes + 1) /
         to_seconds(std::max<Duration>(latest_.link.send_duration - start.link.send_duration, 1us));
}

Duration MemoryConvergence::get_active_duration(const Observation& start) const {
  return latest_.time - start.time - (latest_.link.held_duration - start.link.held_duration);
}

void MemoryConvergence::update_progress(const Observation& previous) {
  const uint64_t sent_bytes = latest_.link.sent_bytes;
  const uint64_t unsent_bytes = usage_.populated_bytes() - std::min(usage_.populated_bytes(), sent_bytes);
  progress_.set_sent_bytes(sent_bytes);
  progress_.set_remaining_bytes(progress_.pass_count() == 1
                                    ? std::min(latest_.sample.remaining_bytes, unsent_bytes)
                                    : latest_.sample.remaining_bytes);
  progress_.set_dirty_bytes_per_second(latest_.sample.dirty_bytes_per_second);
  // QEMU reports no throttle once the guest has stopped.
  progress_.set_throttle_percentage(
      std::max<uint64_t>(progress_.throttle_percentage(), latest_.sample.throttle_percentage));
  if (latest_.sample.throttle_percentage > 0) {
    progress_.set_throttle_duration_ns(progress_.throttle_duration_ns() +
                                       (latest_.time - previous.time).count());
  }
  if (latest_.time > previous.time) {
    const double seconds = to_seconds(latest_.time - previous.time);
    const double window_seconds = std::max(
        seconds,
        to_seconds(std::min(latest_.link.send_duration + latest_.link.held_duration, kSendRateWindow)));
    progress_.set_send_bytes_per_second(static_cast<uint64_t>(
        (static_cast<double>(progress_.send_bytes_per_second()) * (window_seconds - seconds) +
         static_cast<double>(sent_bytes - previous.link.sent_bytes)) /
        window_seconds));
  }
}

// Refuses a guest that would outrun the whole link at the highest throttle, long before its first pass ends.
Result<> MemoryConvergence::check_first_pass() {
  const double link_rate = get_link_rate(overload_start_.value_or(pass_start_));
  const double lowest_dirty_rate =
      static_cast<double>(latest_.sample.dirty_bytes_per_second * (100 - max_throttle_percentage_)) / 100;
  // The guest may rewrite the same pages in every window, and a long pause deadline allows for those.
  const bool may_fit_final_pass =
      static_cast<double>(latest_.sample.dirty_bytes_per_second) * to_seconds(kDirtyRateWindow) <=
      link_rate * to_seconds(max_downtime_limit_);
  if (lowest_dirty_rate <= link_rate || may_fit_final_pass) {
    overload_start_.reset();
    link_->set_priority(MemoryPriority::kNormal);
    return {};
  }
  link_->set_priority(MemoryPriority::kBusyGuest);
  overload_start_ = overload_start_.value_or(latest_);
  if (get_active_duration(*overload_start_) < std::min(kOverloadTimeout, converge_timeout_)) {
    return {};
  }
  return refuse_copy(link_rate);
}

// Returns the size of the pass that has started since `previous`, or the mean if several have.
double MemoryConvergence::measure_pass_size(const Observation& previous) const {
  const MemorySample& sample = latest_.sample;
  const auto remaining_bytes = static_cast<double>(sample.remaining_bytes);
  const double new_bytes = static_cast<double>(sample.copied_bytes - previous.sample.copied_bytes) +
                           remaining_bytes - static_cast<double>(previous.sample.remaining_bytes);
  const uint64_t pass_count = std::max<uint64_t>(sample.sync_count - previous.sample.sync_count, 1);
  // After a synchronization within a pass, remaining_bytes includes the rest of that pass.
  return std::max(new_bytes / static_cast<double>(pass_count), remaining_bytes);
}

bool MemoryConvergence::has_outrun_link(const Observation& start) const {
  return latest_.link.shared_duration - start.link.shared_duration <=
             kMaxSharedPart * (latest_.link.send_duration - start.link.send_duration) &&
         static_cast<double>(latest_.sample.dirty_bytes_per_second) >
             kImprovementFactor * get_link_rate(start);
}

Result<> MemoryConvergence::finish_pass(const Observation& previous) {
  const Observation start = std::exchange(pass_start_, latest_);
  const MemorySample& sample = latest_.sample;
  const double link_rate = get_link_rate(start);
  const auto copied_bytes = static_cast<double>(sample.copied_bytes - start.sample.copied_bytes);
  const bool was_first_pass = start.sample.copied_bytes == 0;
  const double previous_bytes = std::exchange(pass_bytes_, measure_pass_size(previous));
  progress_.set_rewritten_bytes(std::max(progress_.rewritten_bytes(), static_cast<uint64_t>(pass_bytes_)));
  const Duration pass_duration = to_duration(pass_bytes_ / link_rate);
  const bool is_smallest = pass_bytes_ < smallest_pass_bytes_ * kImprovementFactor;
  const bool is_stagnant = pass_bytes_ > previous_bytes * kImprovementFactor;
  stagnant_pass_count_ = (is_smallest ? 0 : stagnant_pass_count_) + (is_stagnant ? 1 : 0);

  // QEMU's rate includes the time of its synchronizations. Under emulation those wait for each throttled
  // vCPU, so throttling lowers the rate until no pass fits. A pass that the link carries in time may be the
  // last.
  rate_correction_ =
      downtime_limit_ == max_downtime_limit_ && pass_duration < downtime_limit_
          ? std::max(link_rate * to_seconds(get_active_duration(start)) / (copied_bytes + 1), 1.0)
          : 1;
  const Duration previous_limit = downtime_limit_;
  const uint64_t previous_throttle = throttle_percentage_;
  if (pass_bytes_ > previous_bytes * kTargetShrinkFactor && pass_duration > downtime_limit_) {
    link_->set_priority(MemoryPriority::kBusyGuest);
  }
  if (is_stagnant) {
    downtime_limit_ = std::min(downtime_limit_ * 2, max_downtime_limit_);
    if ((pass_duration > max_downtime_limit_ || previous_limit == max_downtime_limit_) &&
        (has_outrun_link(start) || stagnant_pass_count_ >= kMaxStagnantPassCount)) {
      raise_throttle(link_rate);
    }
  }
  if (is_smallest && !was_first_pass) {
    smallest_pass_bytes_ = pass_bytes_;
  }
  const bool has_remedy = sample.throttle_percentage < max_throttle_percentage_;
  // A pass of a large guest can outlast the timeout, which must not expire before a remedy has been tried.
  const bool is_remedy_pending =
      has_remedy && (throttle_percentage_ > previous_throttle ||
                     (is_stagnant && stagnant_pass_count_ < kMaxStagnantPassCount));
  if (is_smallest || is_remedy_pending ||
      (downtime_limit_ > previous_limit && pass_duration < max_downtime_limit_) ||
      sample.throttle_percentage > start.sample.throttle_percentage) {
    last_improvement_ = latest_;
  }
  if (get_active_duration(last_improvement_) <
      (has_remedy ? converge_timeout_ : std::min(kOverloadTimeout, converge_timeout_))) {
    return {};
  }
  return refuse_copy(link_rate);
}

// Starts at the throttle that the measured dirty rate needs, and halves the vCPUs' time whenever the current
// one has been in force for a whole pass without enough effect.
void MemoryConvergence::raise_throttle(double link_rate) {
  if (last_improvement_.sample.throttle_percentage < throttle_percentage_) {
    return;
  }
  const auto dirty_rate = static_cast<double>(
      std::max({usage_.dirty_bytes_per_second(), latest_.sample.dirty_bytes_per_second, uint64_t{1}}));
  const double run_percentage = std::min(100 * kTargetShrinkFactor * link_rate / dirty_rate,
                                         static_cast<double>(100 - throttle_percentage_) / 2);
  throttle_percentage_ = std::min(100 - static_cast<uint64_t>(run_percentage), max_throttle_percentage_);
}

Failure MemoryConvergence::refuse_copy(double link_rate) {
  progress_.set_has_diverged(true);
  const uint64_t dirty_rate = latest_.sample.dirty_bytes_per_second;
  const double lowest_dirty_rate = static_cast<double>(dirty_rate * (100 - max_throttle_percentage_)) /
                                   static_cast<double>(100 - latest_.sample.throttle_percentage);
  const bool has_finished_pass = progress_.pass_count() > 1;
  const double required_rate = std::max(lowest_dirty_rate, link_rate) / kTargetShrinkFactor;
  const Duration required_deadline =
      to_duration(kPauseDeadlineDivisor * pass_bytes_ / link_rate / kImprovementFactor);
  return make_error(
      ErrorCode::kLimitExceeded,
      "guest memory did not converge on this link: dirty_rate={} transfer_rate={} {}downtime_limit={} "
      "cpu_throttle={}% "
      "max_cpu_throttle={}%; it needs a lower load in the guest, a bandwidth of at least {}{}",
      format_bandwidth(dirty_rate), format_bandwidth(static_cast<uint64_t>(link_rate)),
      has_finished_pass ? fmt::format("pass_size={} ", format_size(static_cast<uint64_t>(pass_bytes_))) : "",
      format_duration(max_downtime_limit_), latest_.sample.throttle_percentage, max_throttle_percentage_,
      format_bandwidth(static_cast<uint64_t>(required_rate)),
      has_finished_pass ? fmt::format(", or a pause deadline of {}", format_duration(required_deadline))
                        : "");
}

}  // namespace handoff::hypervisor

#include "base/flow/window.h"

#include <algorithm>
#include <span>

#include "base/common/scope_exit.h"

namespace handoff::flow {
namespace {

// In one kBaseDelayPeriod. On a very slow device the standing queue lasts seconds, and adding it to the base
// delay in each period would make the transfers time out.
constexpr Duration kMaxBaseDelayIncrease = 500ms;

}  // namespace

Window::Permit::Permit(Window& window, uint64_t size)
    : window_(&window), size_(size), start_time_(get_time()) {
  const bool was_empty = window.in_flight_bytes_ == 0;
  if (was_empty && window.resume_time_ < start_time_ - kFlowIdleTimeout) {
    window.size_ = std::max(static_cast<double>(size), window.initial_size_);
  }
  window.in_flight_bytes_ += size;
  is_window_used_ =
      2.0 * static_cast<double>(window.in_flight_bytes_) >= window.size_ &&
      (!was_empty || window.resume_time_ >= start_time_ - window.pause_ - window.get_target_latency());
}

Window::Permit::Permit(Permit&& other) noexcept
    : window_(std::exchange(other.window_, nullptr)),
      size_(other.size_),
      start_time_(other.start_time_),
      is_window_used_(other.is_window_used_) {}

Window::Permit::~Permit() {
  if (window_ != nullptr) {
    window_->release_bytes(size_);
  }
}

void Window::Permit::set_size(uint64_t size) {
  window_->in_flight_bytes_ += size;
  window_->release_bytes(std::exchange(size_, size));
}

void Window::Permit::complete(Duration service_time, Duration reported_delay) {
  window_->update_size(*this, service_time, reported_delay);
  std::exchange(window_, nullptr)->release_bytes(size_);
}

Task<Window::Permit> Window::acquire(uint64_t size, uint64_t sender_id) {
  if (std::optional<Permit> permit = try_acquire(size)) {
    co_return std::move(*permit);
  }
  Sender& sender = senders_[sender_id];
  ++sender.waiter_count;
  sender.last_finish_tag = std::max(sender.last_finish_tag, admitted_finish_tag_) + size;
  Condition state_changed;
  const auto waiter = waiters_.emplace(sender.last_finish_tag, &state_changed);
  const ScopeExit remove_waiter([&] {
    if (--sender.waiter_count == 0) {
      senders_.erase(sender_id);
    }
    waiters_.erase(waiter);
    notify_first_waiter();
  });
  // The clock is read before has_capacity reads it, so that a pause that ends in between keeps its timer.
  for (TimePoint now = get_time(); waiter != waiters_.begin() || !has_capacity(size); now = get_time()) {
    const bool awaits_pause = waiter == waiters_.begin() && now < resume_time_;
    co_await state_changed.wait_until(awaits_pause ? resume_time_ : kNoDeadline);
  }
  admitted_finish_tag_ = waiter->first;
  co_return Permit(*this, size);
}

std::optional<Window::Permit> Window::try_acquire(uint64_t size) {
  if (has_waiters() || !has_capacity(size)) {
    return std::nullopt;
  }
  return Permit(*this, size);
}

void Window::record_round_trip(Duration delay) {
  if (const TimePoint now = get_time(); now >= base_period_end_time_) {
    base_period_end_time_ = now + kBaseDelayPeriod;
    previous_base_delay_ = base_delay_;
    base_delay_ = base_delay_ == Duration::max() ? delay : base_delay_ + kMaxBaseDelayIncrease;
  }
  base_delay_ = std::min(base_delay_, delay);
}

uint64_t Window::get_transfer_size() const {
  return std::max(kMinTransferSize, align_down(get_size() / 4, kMinTransferSize));
}

bool Window::has_capacity(uint64_t size) const {
  return get_time() >= resume_time_ && (in_flight_bytes_ == 0 || in_flight_bytes_ + size / 2 <= get_size());
}

Duration Window::get_base_delay() const {
  return base_delay_ == Duration::max() ? 0s : std::min(base_delay_, previous_base_delay_);
}

Duration Window::get_target_latency() const { return get_base_delay() + service_time_ + target_delay_; }

Duration Window::get_pause(uint64_t size) const {
  return std::chrono::duration_cast<Duration>(get_target_latency() *
                                              std::max(static_cast<double>(size) / size_ - 1, 0.0));
}

void Window::release_bytes(uint64_t size) {
  in_flight_bytes_ -= size;
  notify_first_waiter();
}

void Window::notify_first_waiter() {
  if (!waiters_.empty()) {
    waiters_.begin()->second->notify_all();
  }
}

Duration Window::filter_jitter(Duration queueing_delay) {
  recent_delays_.at(sample_count_++ % kDelaySampleCount) = queueing_delay;
  const Duration lowest_delay =
      std::ranges::min(std::span(recent_delays_).first(std::min(sample_count_, kDelaySampleCount)));
  jitter_ += (queueing_delay - lowest_delay - jitter_) / 16;
  // Raises the target to twice the jitter. The flows cause some jitter themselves, hence the upper bound.
  const Duration allowance = std::clamp<Duration>(2 * jitter_ - kTargetDelay, 0s, 2 * get_base_delay());
  return std::max<Duration>(lowest_delay - allowance, 0s);
}

void Window::update_size(const Permit& permit, Duration service_time, Duration reported_delay) {
  const TimePoint now = get_time();
  const Duration latency = std::max<Duration>(now - permit.start_time_, 1us);
  service_time = std::clamp<Duration>(service_time, 0s, latency);
  record_round_trip(latency - service_time);
  const Duration queueing_delay = latency - service_time - get_base_delay();
  update_average(queueing_delay_, queueing_delay);
  update_average(service_time_, service_time);
  const Duration standing_delay = reported_delay + filter_jitter(queueing_delay - reported_delay);

  // A cycle is the time in which the flow sends its window, or one transfer if that is larger.
  const auto transfer_size = static_cast<double>(permit.size_);
  const double cycle_bytes = std::max(size_, transfer_size);
  const double bytes_per_second = cycle_bytes / to_seconds(latency + get_pause(permit.size_));
  const double queued_bytes = bytes_per_second * to_seconds(standing_delay - target_delay_);
  // A bottleneck stays busy only if several transfers are queued, so oversized ones raise the budget.
  const double budget =
      share_ * kQueueBudget * std::max(1.0, transfer_size / static_cast<double>(get_transfer_size()));
  const double growth = std::min(kWindowGain * (budget - queued_bytes) / cycle_bytes, 1.0);
  if (growth < 0 || permit.is_window_used_ || size_ < transfer_size) {
    size_ = std::clamp<double>(size_ * (1 + growth * transfer_size / cycle_bytes), 1, kMaxWindowSize);
  }
  // The pause starts at the completion, so flows that collided in a queue return in the order and at the
  // intervals in which they left it.
  pause_ = std::min(get_pause(permit.size_), kFlowIdleTimeout);
  resume_time_ = now + pause_;
}

}  // namespace handoff::flow

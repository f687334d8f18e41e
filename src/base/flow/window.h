#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/flow/constants.h"
#include "base/io/sync.h"

namespace handoff::flow {

inline void update_average(Duration& average, Duration sample) { average += (sample - average) / 4; }

// Limits the bytes that one flow has in flight on one path, from the queueing delay of its transfers. It
// finds the bottleneck wherever that delay arises: in a link, an event loop or a device.
//
//   Window::Permit permit = co_await window.acquire(size);
//   if (co_await send_and_wait_for_reply(size)) {
//     permit.complete();
//   }
//
// The rate converges to share * kQueueBudget / (queueing delay - target_delay). A window that is smaller than
// a transfer pauses after each one. It must outlive its permits, and has no timer unless a caller waits.
class Window {
 public:
  // Counts a transfer as in flight. Destroying it without `complete` leaves the window's size unchanged.
  class Permit {
   public:
    Permit(Permit&& other) noexcept;
    Permit& operator=(Permit&&) = delete;
    ~Permit();

    // A flow that does not use its window learns nothing about a larger one.
    bool is_window_used() const { return is_window_used_; }
    // For a transfer whose size is known only after its admission.
    void set_size(uint64_t size);
    // Ends the transfer, and takes the time since its admission as a sample. service_time is the part of it
    // that is known not to be queueing, and reported_delay the part that is known to be.
    void complete(Duration service_time = {}, Duration reported_delay = {});

   private:
    friend class Window;
    Permit(Window& window, uint64_t size);

    Window* window_;
    uint64_t size_;
    TimePoint start_time_;
    bool is_window_used_;
  };

  // A flow with a higher target_delay displaces those with a lower one. An idle flow's window falls to
  // initial_size.
  explicit Window(double share = 1, Duration target_delay = kTargetDelay,
                  uint64_t initial_size = kMinTransferSize)
      : share_(share), target_delay_(target_delay), initial_size_(static_cast<double>(initial_size)) {}

  // The callers of one sender_id proceed in arrival order. Different senders get equal shares of the bytes
  // (self-clocked fair queueing), so a small transfer does not wait for the backlog of another sender.
  Task<Permit> acquire(uint64_t size, uint64_t sender_id = 0);
  // Returns nullopt if `acquire` would wait.
  std::optional<Permit> try_acquire(uint64_t size);

  // The flow's part of kQueueBudget: its class's share, divided by the flows of the class at the bottleneck.
  void set_share(double share) { share_ = share; }
  // Adds a sample of the base delay. A flow that may start on a loaded path needs one from before.
  void record_round_trip(Duration delay);

  // The size of transfers that keeps several in flight. At least kMinTransferSize.
  uint64_t get_transfer_size() const;
  uint64_t get_size() const { return static_cast<uint64_t>(size_); }
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  bool has_waiters() const { return !waiters_.empty(); }
  // The latency without queueing and service time. 0 until the first sample.
  Duration get_base_delay() const;
  // Moving averages over the completed transfers.
  Duration get_queueing_delay() const { return queueing_delay_; }
  Duration get_service_time() const { return service_time_; }

 private:
  // A sender that has waiters.
  struct Sender {
    size_t waiter_count = 0;
    uint64_t last_finish_tag = 0;
  };

  bool has_capacity(uint64_t size) const;
  void notify_first_waiter();
  // The latency of a transfer while the queueing delay is at the target.
  Duration get_target_latency() const;
  // The pause after a transfer of `size`; 0 if it fits into the window.
  Duration get_pause(uint64_t size) const;
  void release_bytes(uint64_t size);
  // Returns the part of a sample that is a standing queue.
  Duration filter_jitter(Duration queueing_delay);
  void update_size(const Permit& permit, Duration service_time, Duration reported_delay);

  double share_;
  const Duration target_delay_;
  const double initial_size_;
  double size_ = initial_size_;
  uint64_t in_flight_bytes_ = 0;
  TimePoint resume_time_ = TimePoint::min();
  Duration pause_{};
  std::array<Duration, kDelaySampleCount> recent_delays_{};
  size_t sample_count_ = 0;
  // A moving average of a sample's excess over the lowest of recent_delays_.
  Duration jitter_{};
  Duration queueing_delay_{};
  Duration service_time_{};
  Duration base_delay_ = Duration::max();
  Duration previous_base_delay_ = Duration::max();
  TimePoint base_period_end_time_ = TimePoint::min();
  // By finish tag: the bytes that each backlogged sender will have sent at the end of the transfer.
  std::multimap<uint64_t, Condition*> waiters_;
  std::map<uint64_t, Sender> senders_;
  uint64_t admitted_finish_tag_ = 0;
};

}  // namespace handoff::flow

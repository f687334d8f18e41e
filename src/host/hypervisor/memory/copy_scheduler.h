#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <tuple>
#include <vector>

#include "base/common/bandwidth_limiter.h"
#include "host/hypervisor/memory/copy_limit.h"
#include "protocol/memory.pb.h"

namespace handoff::hypervisor {

// Decides which memory copies may use one direction of a host's link. A guest dirties pages for as long as
// its copy lasts, so copies share the link only while their guests dirty little in total, or while fewer
// copies do not fill it. Thread-safe.
class CopyScheduler {
 private:
  struct Entry;

 public:
  // The guests of concurrent copies may together dirty this part of the link's rate. A guest above it is
  // busy.
  static constexpr double kMaxDirtyShare = 0.03;
  // A copy counts for this long after its last update.
  static constexpr Duration kUpdateTimeout = 250ms;

  // Leaves the scheduler on destruction, and must not outlive it.
  using Ticket = std::shared_ptr<Entry>;

  struct Decision {
    // For a waiting copy: whether it may start.
    bool may_send = true;
    // Another copy is sending.
    bool is_shared = false;
    size_t predecessor_count = 0;
    // The time for the current passes of the predecessors. 0 with may_send.
    Duration expected_wait{};
  };

  // link_bytes_per_second is an upper bound of the link's rate, or 0 if none is known.
  // `limiter` has the bandwidth limit of the copies, and also counts the migrations' other traffic.
  explicit CopyScheduler(uint64_t link_bytes_per_second, std::shared_ptr<const BandwidthLimiter> limiter =
                                                             std::make_shared<BandwidthLimiter>());

  // Waiting copies start in the order of their tickets.
  Ticket take_ticket();
  // Replaces the copy's demand. A copy that is not active gets the decision that it would get otherwise.
  Decision update_copy(const Ticket& ticket, const wire::CopyDemand& demand, TimePoint now);
  // Returns the recent rate of all copies together, or an assumption before the first measurement.
  double get_bytes_per_second() const;

 private:
  struct Entry {
    // When it joined the queue, and then when it started.
    uint64_t sequence_number = 0;
    wire::CopyDemand demand;
    TimePoint update_time = TimePoint::min();
    bool may_send = false;

    bool is_active(TimePoint now) const { return demand.is_active() && now < update_time + kUpdateTimeout; }
    bool is_sending(TimePoint now) const {
      return is_active(now) && may_send && demand.stage() != wire::COPY_STAGE_WAITING;
    }
  };

  // Precondition of these five: mutex_ is locked.
  double get_link_rate() const;
  double get_current_rate() const;
  // The lowest rank sends first.
  std::tuple<int, double, uint64_t> get_rank(const Entry& entry) const;
  void measure_senders(TimePoint now);
  // Returns the rate of all traffic through limiter_ since the previous call.
  double measure_total_rate(TimePoint now);

  const uint64_t link_bytes_per_second_;
  const std::shared_ptr<const BandwidthLimiter> limiter_;
  mutable std::mutex mutex_;
  // The measurements are valid for this limit.
  uint64_t bandwidth_limit_ = 0;
  uint64_t total_bytes_ = 0;
  TimePoint total_time_;
  std::list<Entry> entries_;
  uint64_t next_sequence_number_ = 0;
  // The sequence numbers of the copies that are sending, and since when they have been the same.
  std::vector<uint64_t> senders_;
  TimePoint sender_change_time_;
  TimePoint next_sample_time_ = TimePoint::min();
  // A maximum that decays. 0 before the first sample.
  double measured_bytes_per_second_ = 0;
  CopyLimit limit_;
};

// The two directions of a host's link.
struct CopySchedulers {
  CopySchedulers(uint64_t link_bytes_per_second, std::shared_ptr<const BandwidthLimiter> outgoing_limiter)
      : outgoing(link_bytes_per_second, std::move(outgoing_limiter)), incoming(link_bytes_per_second) {}

  CopyScheduler outgoing;
  CopyScheduler incoming;
};

}  // namespace handoff::hypervisor

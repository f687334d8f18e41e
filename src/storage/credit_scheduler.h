#pragma once

#include <array>
#include <map>
#include <string>

#include "base/common/result.h"
#include "base/common/scope_exit.h"
#include "base/common/sizes.h"
#include "base/io/sync.h"
#include "base/metrics/histogram.h"
#include "protocol/limits.h"
#include "protocol/storage.pb.h"

namespace handoff::storage {

constexpr bool is_bulk_class(wire::TrafficClass traffic_class) {
  return traffic_class >= wire::TRAFFIC_CLASS_WRITEBACK;
}

// Paces the bulk traffic of one shard. Grants stop while the bulk operations in progress exceed a target
// queue delay, and are otherwise spaced by the measured service rate. A grant reserves nothing, so a client
// that never uses it blocks nobody. journal/credit-pacing.md has the measurements.
class CreditScheduler {
 public:
  static constexpr size_t kMaxWaitingCount = 16384;

  // Returns when the client may start a transfer of `cost`; at once unless traffic_class is a bulk class.
  Task<Result<>> acquire_credit(std::string client_name, wire::TrafficClass traffic_class, uint64_t cost);
  // For a page of a copy or of a repair. Transfers without credit can suspend all grants for longer than the
  // page's peer waits, so it also returns after 5 s without one, except in the prefetch class.
  Task<Result<>> acquire_page_credit(std::string client_name, wire::TrafficClass traffic_class,
                                     uint64_t cost);

  // The backlog may hold several batches of this size, so that slow syncs get full batches.
  void set_batch_size(uint64_t batch_size) { batch_size_ = batch_size; }

  // Counts a device operation as in progress for the lifetime of the result.
  auto track_operation(wire::TrafficClass traffic_class, uint64_t cost) {
    const uint64_t bulk_cost = is_bulk_class(traffic_class) ? cost : 0;
    begin_operation(bulk_cost);
    return ScopeExit([this, bulk_cost] { end_operation(bulk_cost); });
  }

  // Cost per second while bulk operations are in progress, which excludes what urgent traffic takes.
  double get_service_rate() const { return completed_cost_ / busy_seconds_; }
  size_t get_waiting_count() const { return waiting_count_; }
  const Histogram& get_wait_histogram() const { return wait_histogram_; }

 private:
  struct Request {
    uint64_t cost;
    Future<bool> granted;
  };

  // Start-time fair queueing: a tag is the cost that a client has received, on a clock that skips idle time.
  struct ClassQueue {
    uint64_t weight;
    // The same for this class among the classes, divided by `weight`.
    uint64_t class_tag = 0;
    uint64_t current_tag = 0;
    std::map<std::string, uint64_t> next_tags{};
    std::multimap<uint64_t, Request> requests{};
  };

  void begin_operation(uint64_t cost);
  void end_operation(uint64_t cost);
  void update_busy_time();
  Future<bool> enqueue_request(const std::string& client_name, ClassQueue& queue, uint64_t cost);
  Request dequeue_request();
  Task<> grant_requests();

  // Writeback, repair, and prefetch, which includes the scrubber.
  std::array<ClassQueue, 3> queues_{{{64}, {16}, {1}}};
  uint64_t current_class_tag_ = 0;
  size_t waiting_count_ = 0;
  bool is_granting_ = false;
  TimePoint next_grant_time_ = TimePoint::min();
  TimePoint congestion_end_time_ = TimePoint::min();

  uint64_t batch_size_ = 0;
  uint64_t backlog_cost_ = 0;
  Condition backlog_decreased_;
  // Both decay with busy time. The initial values are a weak prior.
  double completed_cost_ = 100 * kKiB;
  double busy_seconds_ = 1e-4;
  TimePoint busy_update_time_;

  Histogram wait_histogram_;
  TaskScope scope_;
};

}  // namespace handoff::storage

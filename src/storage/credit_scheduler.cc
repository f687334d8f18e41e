#include "storage/credit_scheduler.h"

#include <algorithm>
#include <cmath>

#include "base/io/combinators.h"

namespace handoff::storage {
namespace {

constexpr double kTargetDelaySeconds = 0.010;
// Keeps a device busy on which a single record exceeds the target delay. A higher limit lets handoffs raise
// more queued records to their class: journal/slow-replicas.md.
constexpr double kMinBacklogLimit = 1 * kMiB;
constexpr double kMinBacklogBatchCount = 3;
// Above 1, so that the backlog builds up although some grants are used late or never.
constexpr double kPacingGain = 1.5;
// These bound the grants that a sudden storm receives before its first bytes arrive.
constexpr double kUncongestedGain = 4;
constexpr double kMinUncongestedRate = 512.0 * kMiB;
constexpr Duration kCongestionPeriod = 500ms;
constexpr Duration kBurstDuration = 1ms;
// Well below the timeout of a bulk request to a peer, and that of an idle export.
constexpr Duration kPageCreditTimeout = 5s;
constexpr double kRateTimeConstantSeconds = 0.2;

}  // namespace

Task<Result<>> CreditScheduler::acquire_credit(std::string client_name, wire::TrafficClass traffic_class,
                                               uint64_t cost) {
  if (!is_bulk_class(traffic_class)) {
    co_return {};
  }
  if (waiting_count_ >= kMaxWaitingCount) {
    co_return make_error(ErrorCode::kLimitExceeded, "too many credit requests: waiting_count={}",
                         waiting_count_);
  }
  const TimePoint start_time = get_time();
  ClassQueue& queue = queues_.at(traffic_class - wire::TRAFFIC_CLASS_WRITEBACK);
  const Future<bool> granted = enqueue_request(client_name, queue, cost);
  // Cancelled requests would otherwise fill the queue while no grant is made.
  const ScopeExit withdraw_request([&, tag = queue.next_tags.at(client_name) - cost] {
    if (!granted.is_ready()) {
      granted.set_value(false);
      const auto [begin, end] = queue.requests.equal_range(tag);
      queue.requests.erase(
          std::find_if(begin, end, [](const auto& entry) { return entry.second.granted.is_ready(); }));
      --waiting_count_;
    }
  });
  if (!std::exchange(is_granting_, true)) {
    scope_.spawn(grant_requests());
  }
  co_await granted.wait();
  wait_histogram_.record(get_time() - start_time);
  co_return {};
}

Task<Result<>> CreditScheduler::acquire_page_credit(std::string client_name, wire::TrafficClass traffic_class,
                                                    uint64_t cost) {
  Task<Result<>> grant = acquire_credit(std::move(client_name), traffic_class, cost);
  if (!is_bulk_class(traffic_class) || traffic_class == wire::TRAFFIC_CLASS_PREFETCH) {
    co_return co_await grant;
  }
  const Result<> result = co_await run_with_timeout(std::move(grant), kPageCreditTimeout, "a credit request");
  co_return !result && result.error().code == ErrorCode::kTimeout ? Result<>() : result;
}

void CreditScheduler::begin_operation(uint64_t cost) {
  if (cost > 0) {
    update_busy_time();
    backlog_cost_ += cost;
  }
}

void CreditScheduler::end_operation(uint64_t cost) {
  if (cost > 0) {
    update_busy_time();
    backlog_cost_ -= cost;
    completed_cost_ += static_cast<double>(cost);
    backlog_decreased_.notify_all();
  }
}

void CreditScheduler::update_busy_time() {
  const TimePoint now = get_time();
  if (backlog_cost_ > 0) {
    // The upper bound keeps a stall of the device from suppressing the rate after the stall.
    const double elapsed_seconds =
        std::clamp(to_seconds(now - busy_update_time_), 0.0, kRateTimeConstantSeconds);
    const double decay = std::exp(-elapsed_seconds / kRateTimeConstantSeconds);
    completed_cost_ *= decay;
    busy_seconds_ = busy_seconds_ * decay + elapsed_seconds;
  }
  busy_update_time_ = now;
}

Future<bool> CreditScheduler::enqueue_request(const std::string& client_name, ClassQueue& queue,
                                              uint64_t cost) {
  if (queue.next_tags.size() > 2 * kMaxWaitingCount) {
    queue.next_tags.clear();
  }
  queue.class_tag = std::max(queue.class_tag, current_class_tag_);
  uint64_t& next_tag = queue.next_tags[client_name];
  const uint64_t tag = std::max(next_tag, queue.current_tag);
  next_tag = tag + cost;
  ++waiting_count_;
  return queue.requests.emplace(tag, Request{cost, {}})->second.granted;
}

CreditScheduler::Request CreditScheduler::dequeue_request() {
  ClassQueue& queue = *std::ranges::min_element(queues_, {}, [](const ClassQueue& candidate) {
    return std::pair(candidate.requests.empty(), candidate.class_tag);
  });
  auto node = queue.requests.extract(queue.requests.begin());
  queue.current_tag = node.key();
  current_class_tag_ = queue.class_tag;
  queue.class_tag += node.mapped().cost / queue.weight;
  --waiting_count_;
  return std::move(node.mapped());
}

Task<> CreditScheduler::grant_requests() {
  while (waiting_count_ > 0) {
    const TimePoint now = get_time();
    if (static_cast<double>(backlog_cost_) >
        std::max({kMinBacklogLimit, kMinBacklogBatchCount * static_cast<double>(batch_size_),
                  get_service_rate() * kTargetDelaySeconds})) {
      co_await backlog_decreased_.wait();
      congestion_end_time_ = get_time() + kCongestionPeriod;
    } else if (now < next_grant_time_) {
      co_await sleep_until(next_grant_time_);
    } else {
      const Request request = dequeue_request();
      request.granted.set_value(true);
      const double rate = now < congestion_end_time_
                              ? kPacingGain * get_service_rate()
                              : std::max(kUncongestedGain * get_service_rate(), kMinUncongestedRate);
      const auto interval =
          std::chrono::duration_cast<Duration>(1s * (static_cast<double>(request.cost) / rate));
      next_grant_time_ =
          std::max(next_grant_time_, now - kBurstDuration) + std::min(interval, kCongestionPeriod);
    }
  }
  is_granting_ = false;
}

}  // namespace handoff::storage

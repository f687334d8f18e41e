#include "storage/engine/read_scheduler.h"

namespace handoff::engine {
namespace {

// However long the queue is, a log keeps this part of flow::kQueueBudget in flight.
constexpr double kReadShare = 0.5;
// A read of this size takes one round, unless earlier ones have found a queue.
constexpr uint64_t kInitialReadWindowSize = 1 * kMiB;

}  // namespace

std::shared_ptr<flow::Window> ReadScheduler::find_window(LogId log_id) {
  const TimePoint now = get_time();
  users_.record_request(log_id, now);
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + flow::kFlowIdleTimeout;
    std::erase_if(readers_, [&](const auto& entry) {
      return entry.second.window.use_count() == 1 &&
             entry.second.last_read_time < now - flow::kFlowIdleTimeout;
    });
  }
  if (!users_.is_shared(now)) {
    return nullptr;
  }
  Reader& reader = readers_[log_id];
  reader.last_read_time = now;
  if (!reader.window) {
    reader.window = std::make_shared<flow::Window>(kReadShare, flow::kTargetDelay, kInitialReadWindowSize);
  }
  // The device's queue may never be empty, and must not count as the base delay.
  reader.window->record_round_trip(0s);
  return reader.window;
}

}  // namespace handoff::engine

#include "controller/operations/work_queue.h"

#include "common/log.h"
#include "io/backoff.h"

namespace handoff::controller {
namespace {

constexpr Duration kInitialBackoff = 100ms;

}  // namespace

void WorkQueue::enqueue(uint64_t id) {
  const auto [entry, is_new] = items_.try_emplace(id);
  entry->second.is_requested = true;
  entry->second.requested.notify_all();
  if (is_new) {
    tasks_.spawn(process_item(id, entry->second));
  }
}

void WorkQueue::retry_all() {
  for (const auto& [id, item] : items_) {
    enqueue(id);
  }
}

Task<> WorkQueue::process_item(uint64_t id, Item& item) {
  Backoff backoff(kInitialBackoff, max_backoff_);
  bool has_failed = false;
  while (item.is_requested) {
    Semaphore::Permit slot = co_await slots_.acquire();
    item.is_requested = false;
    const Result<> result = co_await handler_(id);
    slot.reset();
    if (std::exchange(item.is_deferred, false) && !item.is_requested) {
      co_await item.requested.wait();
    }
    if (result) {
      continue;
    }
    if (!std::exchange(has_failed, true)) {
      log_info("{} will be retried: id={} error={}", name_, id, result.error().message);
    }
    const Duration delay = backoff.take_delay();
    co_await item.requested.wait_until(get_time() + (item.is_requested ? kInitialBackoff : delay));
    item.is_requested = true;
  }
  items_.erase(id);
}

Task<> run_for_each(std::vector<uint64_t> ids, size_t max_concurrency,
                    std::function<Task<>(uint64_t)> function) {
  Semaphore slots(max_concurrency);
  TaskScope tasks;
  for (const uint64_t id : ids) {
    Semaphore::Permit slot = co_await slots.acquire();
    tasks.spawn([&function, id, slot = std::move(slot)]() -> Task<> { co_await function(id); });
  }
  co_await slots.acquire(max_concurrency);
}

}  // namespace handoff::controller

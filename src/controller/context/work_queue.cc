#include "controller/context/work_queue.h"

#include "base/common/identifiers.h"
#include "base/common/log.h"
#include "base/io/backoff.h"

namespace handoff::controller {
namespace {

constexpr Duration kInitialBackoff = 100ms;

}  // namespace

template <typename Id>
void WorkQueue<Id>::enqueue(Id id) {
  const auto [entry, is_new] = items_.try_emplace(id);
  entry->second.is_requested = true;
  entry->second.changed.notify_all();
  if (is_new) {
    tasks_.spawn(process_item(id, entry->second));
  }
}

template <typename Id>
void WorkQueue<Id>::retry_all() {
  for (const auto& [id, item] : items_) {
    enqueue(id);
  }
}

template <typename Id>
void WorkQueue<Id>::update_rank(Id id) {
  const auto entry = items_.find(id);
  if (entry == items_.end() || !entry->second.position) {
    return;
  }
  auto& position = *entry->second.position;
  if (const uint64_t rank = policy_.get_rank(id); rank != position->first) {
    waiting_ids_.erase(std::exchange(position, waiting_ids_.emplace(rank, id)));
  }
}

template <typename Id>
Task<> WorkQueue<Id>::wait_for_admission(Id id, Item& item) {
  item.position = waiting_ids_.emplace(policy_.get_rank(id), id);
  // The IDs that were enqueued together are all ranked before the first one runs.
  co_await sleep_for(0s);
  admit_items();
  while (item.position) {
    co_await item.changed.wait();
  }
}

template <typename Id>
void WorkQueue<Id>::admit_items() {
  while (!waiting_ids_.empty() && running_count_ < policy_.get_max_concurrency()) {
    Item& item = items_.at(waiting_ids_.extract(waiting_ids_.begin()).mapped());
    ++running_count_;
    item.position.reset();
    item.changed.notify_all();
  }
}

template <typename Id>
Task<> WorkQueue<Id>::process_item(Id id, Item& item) {
  Backoff backoff(kInitialBackoff, max_backoff_);
  bool has_failed = false;
  while (item.is_requested) {
    co_await wait_for_admission(id, item);
    item.is_requested = false;
    const Result<> result = co_await handler_(id);
    --running_count_;
    admit_items();
    if (std::exchange(item.is_deferred, false) && !item.is_requested) {
      co_await item.changed.wait();
    }
    if (result) {
      continue;
    }
    if (!std::exchange(has_failed, true)) {
      log_info("{} will be retried: id={} error={}", name_, id, result.error().message);
    }
    const Duration delay = backoff.take_delay();
    co_await item.changed.wait_until(get_time() + (item.is_requested ? kInitialBackoff : delay));
    item.is_requested = true;
  }
  items_.erase(id);
}

template class WorkQueue<GroupId>;
template class WorkQueue<LogId>;
template class WorkQueue<VolumeId>;

}  // namespace handoff::controller

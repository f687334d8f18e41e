#pragma once

#include <functional>
#include <map>
#include <ranges>

#include "base/common/result.h"
#include "base/io/sync.h"

namespace handoff::controller {

// Runs `handler` for each enqueued ID until it succeeds, with exponential backoff and at most one run per ID
// at a time. An ID that is enqueued during its run is run again.
template <typename Id>
class WorkQueue {
 public:
  using Handler = std::function<Task<Result<>>(Id id)>;

  // Which IDs run when more are waiting than may.
  struct ConcurrencyPolicy {
    std::function<size_t()> get_max_concurrency;
    // The lowest rank runs first, and equal ranks run in arrival order.
    std::function<uint64_t(Id id)> get_rank = [](Id /*id*/) { return 0; };
  };

  WorkQueue(std::string name, ConcurrencyPolicy policy, Duration max_backoff, Handler handler)
      : name_(std::move(name)),
        policy_(std::move(policy)),
        max_backoff_(max_backoff),
        handler_(std::move(handler)) {}
  WorkQueue(std::string name, size_t max_concurrency, Duration max_backoff, Handler handler)
      : WorkQueue(std::move(name), ConcurrencyPolicy{[=] { return max_concurrency; }}, max_backoff,
                  std::move(handler)) {}

  // Also ends the backoff of `id`.
  void enqueue(Id id);
  void retry_all();
  // For the handler of `id`: after its successful return, the ID keeps its backoff and waits for enqueue.
  void defer_item(Id id) { items_.at(id).is_deferred = true; }
  // Evaluates the rank of `id` again, if it is waiting to run.
  void update_rank(Id id);

  bool contains(Id id) const { return items_.contains(id); }
  auto list_ids() const { return std::views::keys(items_); }
  size_t size() const { return items_.size(); }

 private:
  // The key is the rank.
  using WaitList = std::multimap<uint64_t, Id>;

  struct Item {
    bool is_requested = true;
    bool is_deferred = false;
    // Present while the item waits to run.
    std::optional<typename WaitList::iterator> position;
    Condition changed;
  };

  Task<> process_item(Id id, Item& item);
  Task<> wait_for_admission(Id id, Item& item);
  void admit_items();

  std::string name_;
  ConcurrencyPolicy policy_;
  Duration max_backoff_;
  Handler handler_;
  std::map<Id, Item> items_;
  WaitList waiting_ids_;
  size_t running_count_ = 0;
  TaskScope tasks_;
};

// Runs function(id) once for each of `ids`, at most max_concurrency at a time.
template <typename Id>
Task<> run_for_each(std::vector<Id> ids, size_t max_concurrency, std::invocable<Id> auto function) {
  Semaphore slots(max_concurrency);
  TaskScope tasks;
  for (const Id& id : ids) {
    Semaphore::Permit slot = co_await slots.acquire();
    tasks.spawn([&function, id, slot = std::move(slot)]() -> Task<> { co_await function(id); });
  }
  co_await slots.acquire(max_concurrency);
}

}  // namespace handoff::controller

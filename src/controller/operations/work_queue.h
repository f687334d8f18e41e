#pragma once

#include <functional>
#include <map>
#include <ranges>

#include "common/result.h"
#include "io/sync.h"

namespace handoff::controller {

// Runs `handler` for each enqueued ID until it succeeds, with exponential backoff and at most one run per ID
// at a time. An ID that is enqueued during its run is run again.
class WorkQueue {
 public:
  using Handler = std::function<Task<Result<>>(uint64_t id)>;

  WorkQueue(std::string name, size_t max_concurrency, Duration max_backoff, Handler handler)
      : name_(std::move(name)),
        max_backoff_(max_backoff),
        handler_(std::move(handler)),
        slots_(max_concurrency) {}

  // Also ends the backoff of `id`.
  void enqueue(uint64_t id);
  void retry_all();
  // For the handler of `id`: after its successful return, the ID keeps its backoff and waits for enqueue.
  void defer_item(uint64_t id) { items_.at(id).is_deferred = true; }

  bool contains(uint64_t id) const { return items_.contains(id); }
  auto list_ids() const { return std::views::keys(items_); }
  size_t size() const { return items_.size(); }

 private:
  struct Item {
    bool is_requested = true;
    bool is_deferred = false;
    Condition requested;
  };

  Task<> process_item(uint64_t id, Item& item);

  std::string name_;
  Duration max_backoff_;
  Handler handler_;
  Semaphore slots_;
  std::map<uint64_t, Item> items_;
  TaskScope tasks_;
};

// Runs function(id) once for each of `ids`, at most max_concurrency at a time.
Task<> run_for_each(std::vector<uint64_t> ids, size_t max_concurrency,
                    std::function<Task<>(uint64_t)> function);

}  // namespace handoff::controller

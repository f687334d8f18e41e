#pragma once

// Synchronization between the coroutines of one executor. Nothing here is thread-safe.

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/io/executor.h"

namespace handoff {

// A condition variable: `while (!predicate) { co_await condition.wait(); }`.
// Coroutines that wait on a destroyed Condition stay suspended until their deadline or cancellation.
class Condition {
 public:
  [[nodiscard]] Waiter wait() { return Waiter(kNoDeadline, &waiters_); }
  // `co_await` yields false if `deadline` passed before a notification.
  [[nodiscard]] Waiter wait_until(TimePoint deadline) { return Waiter(deadline, &waiters_); }

  void notify_all() {
    while (!waiters_.empty()) {
      waiters_.front().wake();
    }
  }

 private:
  detail::List<Waiter> waiters_;
};

// A value that is set once and awaited by any number of coroutines. Copies share the state, so the
// producer and the consumers may be destroyed in any order.
template <typename T>
class Future {
 public:
  // Only the first call has an effect.
  void set_value(T value) const {
    if (!state_->value) {
      state_->value.emplace(std::move(value));
      state_->changed.notify_all();
    }
  }

  bool is_ready() const { return state_->value.has_value(); }

  Task<T> wait() const {
    return
        [](Task<std::optional<T>> value) -> Task<T> { co_return *co_await value; }(wait_until(kNoDeadline));
  }

  // Returns nullopt if the value is not set at `deadline`.
  Task<std::optional<T>> wait_until(TimePoint deadline) const { return wait_for_state(state_, deadline); }

 private:
  struct State {
    std::optional<T> value;
    Condition changed;
  };

  static Task<std::optional<T>> wait_for_state(std::shared_ptr<State> state, TimePoint deadline) {
    if (!state->value) {
      co_await state->changed.wait_until(deadline);
    }
    co_return state->value;
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A first-in, first-out counting semaphore; with capacity 1, a mutex. It must outlive its permits.
class Semaphore {
  struct Releaser {
    uint64_t count;
    void operator()(Semaphore* semaphore) const { semaphore->release(count); }
  };

 public:
  // Returns its units on destruction or reset().
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // A count above the capacity acquires the whole capacity.
  Task<Permit> acquire(uint64_t count = 1);
  uint64_t get_available_count() const { return available_; }

 private:
  struct Request : detail::ListHook {
    uint64_t count = 0;
    Waiter waiter;
    Permit permit;
  };

  void release(uint64_t count);

  uint64_t capacity_;
  uint64_t available_;
  detail::List<Request> requests_;
};

}  // namespace handoff

#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace handoff {
namespace detail {

template <typename T>
struct TaskValue {
  std::optional<T> value;

  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A lazy coroutine: it starts when it is awaited or given to a TaskScope.
//
// Destroying a suspended Task cancels it: its locals are destroyed and it never resumes. Every
// co_await is therefore a point where the coroutine may end; restore invariants in destructors.
// A coroutine that is not awaited in the calling expression must take its parameters by value.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct Promise : detail::TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle handle) noexcept { return handle.promise().continuation; }
    };

    std::coroutine_handle<> continuation = std::noop_coroutine();

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    [[noreturn]] void unhandled_exception() { std::terminate(); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  friend class TaskScope;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace handoff

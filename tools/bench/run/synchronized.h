#pragma once

#include <mutex>

namespace handoff::bench {

// A value that is reachable only with its mutex held: `record.lock()->add_errors(...)`.
template <typename T>
class Synchronized {
 public:
  struct Guard {
    std::unique_lock<std::mutex> lock;
    T& value;

    T* operator->() const { return &value; }
    T& operator*() const { return value; }
  };

  Guard lock() { return {std::unique_lock(mutex_), value_}; }

 private:
  std::mutex mutex_;
  T value_{};
};

}  // namespace handoff::bench

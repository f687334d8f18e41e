#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace handoff::checker {

// Calls function(index) for each index below `count`, on at most thread_count threads.
inline void run_in_parallel(size_t count, const std::function<void(size_t)>& function,
                            size_t thread_count = std::thread::hardware_concurrency()) {
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(count, thread_count)) {
    threads.emplace_back(run_worker);
  }
  run_worker();
}

}  // namespace handoff::checker

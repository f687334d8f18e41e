#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace handoff::uring {

// Runs blocking functions. It has one thread from the start, and adds one when all are busy. While the system
// refuses threads, the functions wait for the existing ones. Without any, enqueue runs the function itself.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count);
  // Runs the queued functions to completion.
  ~WorkerPool();

  void enqueue(std::function<void()> function);

 private:
  void try_add_thread();
  void run_worker();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> queue_;
  size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace handoff::uring

#include "base/uring/worker_pool.h"

#include <pthread.h>

#include <utility>

#include "base/common/log.h"

namespace handoff::uring {

WorkerPool::WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) { try_add_thread(); }

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void WorkerPool::enqueue(std::function<void()> function) {
  std::unique_lock lock(mutex_);
  if (queue_.size() >= idle_count_ && threads_.size() < max_thread_count_) {
    try_add_thread();
  }
  if (threads_.empty()) {
    lock.unlock();
    return function();
  }
  queue_.push_back(std::move(function));
  lock.unlock();
  changed_.notify_one();
}

void WorkerPool::try_add_thread() {
  try {
    threads_.emplace_back([this] { run_worker(); });
  } catch (const std::system_error& error) {
    log_debug("no worker thread was added: thread_count={} error={}", threads_.size(), error.what());
  }
}

void WorkerPool::run_worker() {
  pthread_setname_np(pthread_self(), "worker");
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    --idle_count_;
    if (queue_.empty()) {
      return;
    }
    std::function<void()> function = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
  }
}

}  // namespace handoff::uring

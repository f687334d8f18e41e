#pragma once

#include <atomic>
#include <cstddef>

namespace handoff::cache {

// Counts the disks of a host that compete for writeback bandwidth in order to converge. A disk that cannot
// converge at its share waits until it is the only one. Thread-safe.
class ConvergenceQueue {
 public:
  // One converging disk. It is active from its construction, and must not outlive the queue.
  class Entry {
   public:
    explicit Entry(ConvergenceQueue& queue) : active_count_(queue.active_count_) { ++active_count_; }
    ~Entry() { active_count_ -= is_active_ ? 1 : 0; }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    bool is_active() const { return is_active_; }

    // Fails if no other entry is active. Precondition: is_active().
    bool try_deactivate() {
      size_t count = active_count_;
      while (count > 1 && !active_count_.compare_exchange_weak(count, count - 1)) {
      }
      is_active_ = count <= 1;
      return !is_active_;
    }

    // Fails while another entry is active. Precondition: !is_active().
    bool try_activate() {
      size_t count = 0;
      is_active_ = active_count_.compare_exchange_strong(count, 1);
      return is_active_;
    }

   private:
    std::atomic<size_t>& active_count_;
    bool is_active_ = true;
  };

 private:
  std::atomic<size_t> active_count_ = 0;
};

}  // namespace handoff::cache

#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <numeric>
#include <type_traits>

#include "base/common/scope_exit.h"
#include "host/attachment/disk_set.h"
#include "host/attachment/request_timer.h"
#include "host/attachment/stall_history.h"

namespace handoff::attachment {

enum class AccessMode {
  kHeld,      // Requests wait.
  kIncoming,  // Reads are served without ownership, and writes are refused.
  kOwner,     // Requests are served while the lease is valid, and wait otherwise.
};

<<<<<<< released
enum class RequestKind { kRead, kWrite, kFlush };

// QEMU saves this much state for each failed request.
inline constexpr uint64_t kSavedRequestSize = 48 * kKiB;
// The time to send it at 1 Gbit/s.
inline constexpr Duration kSavedRequestDuration = 400us;
// A request below the size of its saved state is cheaper to serve. The final flush sends a write to three
// replicas.
inline constexpr uint64_t kMaxServedWriteSize = kSavedRequestSize / 3;

struct RequestSizeLimits {
  uint64_t max_read_size = UINT64_MAX;
  uint64_t max_write_size = UINT64_MAX;
};

// The served reads that are too small to be saved at a stop.
struct SmallReadTotals {
  uint64_t count = 0;
  Duration duration{};
};

||||||| 3101ec1
enum class RequestKind { kRead, kWrite };

=======
>>>>>>> f59c5a9
// Decides, for every guest request of a group, whether it runs, waits or fails.
class AccessControl {
 public:
  explicit AccessControl(std::shared_ptr<DiskSet> disks) : disks_(std::move(disks)) {}

  RequestTimer& get_request_timer() { return request_timer_; }
  DiskSet& get_disks() const { return *disks_; }
  // Precondition: no request that was started as the owner is in progress.
  void replace_disks(std::shared_ptr<DiskSet> disks) { disks_ = std::move(disks); }

  void set_mode(AccessMode mode) {
    mode_ = mode;
    size_limits_ = {};
    ++mode_change_count_;
    mode_changed_.notify_all();
  }

<<<<<<< released
  // Until the next change of the mode, larger reads and writes must not run.
  void set_size_limits(RequestSizeLimits limits) { size_limits_ = limits; }
  const RequestSizeLimits& get_size_limits() const { return size_limits_; }
  Task<> wait_for_mode_change() { co_await mode_changed_.wait(); }

  // Counts the requests that have been executed, with any result.
  uint64_t get_served_request_count() const {
    return std::reduce(served_request_counts_.begin(), served_request_counts_.end());
  }
  uint64_t get_served_request_count(size_t disk_index) const { return served_request_counts_[disk_index]; }
  const SmallReadTotals& get_small_read_totals(size_t disk_index) const {
    return small_read_totals_[disk_index];
  }
  // Counts the reads and writes that arrived with a size at which a stop rejects them.
  void record_large_request(size_t disk_index) { ++large_request_counts_[disk_index]; }
  uint64_t get_large_request_count(size_t disk_index) const { return large_request_counts_[disk_index]; }
  const StallHistory& get_read_history() const { return read_history_; }

  // Returns how long the reads in flight may take, judging by their age and by the last one that completed.
  Duration estimate_read_duration() const {
    return read_start_times_.empty() ? Duration()
                                     : std::max(get_time() - read_start_times_.front(), last_read_duration_);
  }

  // Holds new requests, and waits for the writes and flushes that were started as the owner. A read changes
  // nothing, so one that is in flight is held like a new one.
||||||| 3101ec1
  // Holds new requests, and waits for those that were started as the owner.
=======
  // While set, every write is treated as if it had the FUA flag.
  void set_write_through(bool is_enabled) { is_write_through_ = is_enabled; }
  bool is_write_through() const { return is_write_through_; }

  Future<bool> get_first_held_request() const { return first_request_held_; }

  // Holds new requests, and waits for those that were started as the owner.
>>>>>>> f59c5a9
  Task<> quiesce_requests() {
    set_mode(AccessMode::kHeld);
    while (owner_request_count_ > 0) {
      co_await owner_requests_ended_.wait();
    }
  }

<<<<<<< released
  // Runs operation(cache::CachedDisk&) when the mode and the lease allow it. read_size is 0 for a request
  // that reads no data.
||||||| 3101ec1
  // Runs operation(cache::CachedDisk&) when the mode and the lease allow it.
=======
  // Runs operation(cache::CachedDisk&) when the mode and the lease allow it. disk_index may change while
  // the request waits.
>>>>>>> f59c5a9
  template <typename Operation>
<<<<<<< released
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_request(size_t disk_index, RequestKind kind,
                                                                   Operation operation,
                                                                   uint64_t read_size = 0) {
    while (true) {
||||||| 3101ec1
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_request(size_t disk_index, RequestKind kind,
                                                                   Operation operation) {
    while (mode_ != AccessMode::kOwner || !disks_->get_ownership().can_serve()) {
=======
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_request(const size_t& disk_index, RequestKind kind,
                                                                   Operation operation) {
    RequestTimer::Request request(request_timer_, disk_index, kind);
    while (mode_ != AccessMode::kOwner || !disks_->get_ownership().can_serve()) {
>>>>>>> f59c5a9
      if (mode_ == AccessMode::kHeld) {
        // Only a guest that has survived a restart sends requests before the first mode is set.
        request.begin_wait(mode_change_count_ == 0 ? wire::IO_WAIT_CAUSE_HOST_RESTART
                                                   : wire::IO_WAIT_CAUSE_PAUSE);
        first_request_held_.set_value(true);
        co_await mode_changed_.wait();
<<<<<<< released
      } else if (mode_ == AccessMode::kOwner && !disks_->get_ownership().can_serve()) {
        CO_RETURN_IF_ERROR(co_await disks_->get_ownership().wait_until_serving());
      } else if (mode_ == AccessMode::kOwner && kind != RequestKind::kRead) {
        break;
      } else if (kind == RequestKind::kWrite) {
||||||| 3101ec1
      } else if (mode_ == AccessMode::kOwner) {
        CO_RETURN_IF_ERROR(co_await disks_->get_ownership().wait_until_serving());
      } else if (kind == RequestKind::kWrite) {
=======
      } else if (mode_ == AccessMode::kOwner) {
        request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
        CO_RETURN_IF_ERROR(co_await wait_for_lease());
      } else if (kind.is_write) {
>>>>>>> f59c5a9
        co_return make_error(ErrorCode::kNotOwner, "an incoming export accepts no writes");
      } else {
        const std::shared_ptr<DiskSet> disks = disks_;
        const uint64_t initial_change_count = mode_change_count_;
        const auto start_time = read_start_times_.insert(read_start_times_.end(), get_time());
        const ScopeExit end_read([&] { read_start_times_.erase(start_time); });
        const auto confirmation =
            mode_ == AccessMode::kOwner ? disks->get_ownership().start_lease_confirmation() : std::nullopt;
        auto result = co_await operation(*disks->get_caches()[disk_index]);
        if (confirmation && mode_change_count_ == initial_change_count) {
          const Result<> confirmed =
              co_await disks->get_ownership().wait_for_lease_confirmation(*confirmation);
          if (mode_change_count_ == initial_change_count) {
            CO_RETURN_IF_ERROR(confirmed);
          }
        }
        last_read_duration_ = get_time() - *start_time;
        read_history_.record_wait(last_read_duration_);
        ++served_request_counts_[disk_index];
        if (read_size > 0 && read_size <= kSavedRequestSize) {
          ++small_read_totals_[disk_index].count;
          small_read_totals_[disk_index].duration += last_read_duration_;
        }
        // A read that overlapped an acquisition may predate the last delta, and one that overlapped a release
        // may have failed for its epoch, so both are reissued.
        if (mode_change_count_ == initial_change_count) {
          if (mode_ == AccessMode::kOwner && !disks->get_ownership().can_serve()) {
            CO_RETURN_IF_ERROR(co_await disks->get_ownership().wait_until_serving());
          }
          co_return std::move(result);
        }
      }
    }
    ++owner_request_count_;
    const ScopeExit end_request([this] {
      if (--owner_request_count_ == 0) {
        owner_requests_ended_.notify_all();
      }
    });
<<<<<<< released
    const auto confirmation = disks_->get_ownership().start_lease_confirmation();
||||||| 3101ec1
=======
    request.begin_wait(kind.cause);
>>>>>>> f59c5a9
    auto result = co_await operation(*disks_->get_caches()[disk_index]);
    ++served_request_counts_[disk_index];
    if (confirmation) {
      CO_RETURN_IF_ERROR(co_await disks_->get_ownership().wait_for_lease_confirmation(*confirmation));
    }
    if (!disks_->get_ownership().can_serve()) {
      request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
      CO_RETURN_IF_ERROR(co_await disks_->get_ownership().wait_until_serving());
    }
    request_timer_.report_request(request);
    co_return std::move(result);
  }

 private:
  // Also returns if the disks are replaced.
  Task<Result<>> wait_for_lease() const {
    const std::shared_ptr<DiskSet> disks = disks_;
    const Result<> result = co_await disks->get_ownership().wait_until_serving();
    co_return disks == disks_ ? result : Result<>();
  }

  std::shared_ptr<DiskSet> disks_;
  AccessMode mode_ = AccessMode::kHeld;
  bool is_write_through_ = false;
  uint64_t mode_change_count_ = 0;
  RequestSizeLimits size_limits_;
  std::vector<uint64_t> served_request_counts_ = std::vector<uint64_t>(disks_->get_caches().size());
  std::vector<uint64_t> large_request_counts_ = std::vector<uint64_t>(disks_->get_caches().size());
  std::vector<SmallReadTotals> small_read_totals_ = std::vector<SmallReadTotals>(disks_->get_caches().size());
  // Writes and flushes.
  size_t owner_request_count_ = 0;
<<<<<<< released
  // From oldest to newest.
  std::list<TimePoint> read_start_times_;
  Duration last_read_duration_{};
  StallHistory read_history_;
||||||| 3101ec1
=======
  RequestTimer request_timer_;
>>>>>>> f59c5a9
  Condition mode_changed_;
  Future<bool> first_request_held_;
  Condition owner_requests_ended_;
};

}  // namespace handoff::attachment

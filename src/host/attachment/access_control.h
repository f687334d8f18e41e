#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <numeric>
#include <set>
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

// Decides, for every guest request of a group, whether it runs, waits or fails.
class AccessControl {
 public:
  explicit AccessControl(std::shared_ptr<DiskSet> disks) : disks_(std::move(disks)) {}

  RequestTimer& get_request_timer() { return request_timer_; }
  DiskSet& get_disks() const { return *disks_; }
  // Resets the request counters, and returns the previous disks. Precondition: no request that was started as
  // the owner is in progress.
  std::shared_ptr<DiskSet> replace_disks(std::shared_ptr<DiskSet> disks) {
    counters_.assign(disks->get_caches().size(), {});
    return std::exchange(disks_, std::move(disks));
  }

  void set_mode(AccessMode mode) {
    mode_ = mode;
    size_limits_ = {};
    ++mode_change_count_;
    mode_changed_.notify_all();
    release_limited_replies();
  }

  // The disks' rate limits delay no reply while the result exists, or while requests are held.
  [[nodiscard]] std::shared_ptr<const void> suspend_rate_limits() {
    release_limited_replies();
    return limit_suspension_;
  }
  bool are_rate_limits_suspended() const {
    return mode_ == AccessMode::kHeld || limit_suspension_.use_count() > 1;
  }
  void release_limited_replies() {
    for (DelayedReply& reply : delayed_replies_) {
      reply.released.notify_all();
    }
  }
  // Releases one for each operation, which ends the stalls that the limits cause. Returns false without any.
  bool release_oldest_limited_replies() {
    std::set<std::string_view> operations;
    for (DelayedReply& reply : delayed_replies_) {
      if (operations.insert(reply.operation).second) {
        reply.released.notify_all();
      }
    }
    return !operations.empty();
  }
  uint64_t count_delayed_replies(size_t disk_index) const {
    return std::ranges::count(delayed_replies_, disk_index, &DelayedReply::disk_index);
  }
  // Delays the reply to a request that has succeeded. Like any other, it then needs a valid lease.
  Task<Result<>> delay_reply(size_t disk_index, RequestType type, TimePoint reply_time) {
    {
      const auto reply = delayed_replies_.emplace(delayed_replies_.end(), disk_index, type.name);
      const ScopeExit erase_reply([&] { delayed_replies_.erase(reply); });
      co_await reply->released.wait_until(reply_time);
    }
    if (mode_ != AccessMode::kOwner || disks_->get_ownership().can_serve()) {
      co_return {};
    }
    RequestTimer::Request request(request_timer_, disk_index, type);
    co_return co_await wait_for_lease(request);
  }

  // Until the next change of the mode, larger reads and writes must not run.
  void set_size_limits(RequestSizeLimits limits) { size_limits_ = limits; }
  const RequestSizeLimits& get_size_limits() const { return size_limits_; }
  Task<> wait_for_mode_change() { co_await mode_changed_.wait(); }

  // While set, every write is treated as if it had the FUA flag.
  void set_write_through(bool is_enabled) { is_write_through_ = is_enabled; }
  bool is_write_through() const { return is_write_through_; }

  Future<bool> get_first_held_request() const { return first_request_held_; }

  // Counts the requests that have been executed, with any result, except for fragments.
  uint64_t get_served_request_count() const {
    return std::transform_reduce(counters_.begin(), counters_.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&DiskCounters::served_request_count));
  }
  uint64_t get_served_request_count(size_t disk_index) const {
    return counters_[disk_index].served_request_count;
  }
  const SmallReadTotals& get_small_read_totals(size_t disk_index) const {
    return counters_[disk_index].small_reads;
  }
  // Counts the reads and writes that arrived with a size at which a stop rejects them.
  void record_large_request(size_t disk_index) { ++counters_[disk_index].large_request_count; }
  uint64_t get_large_request_count(size_t disk_index) const {
    return counters_[disk_index].large_request_count;
  }
  const StallHistory& get_read_history() const { return read_history_; }

  // Returns how long the reads in flight may take, judging by their age and by the last one that completed.
  Duration estimate_read_duration() const {
    return read_start_times_.empty() ? Duration()
                                     : std::max(get_time() - read_start_times_.front(), last_read_duration_);
  }

  // Holds new requests, and waits for the writes and flushes that were started as the owner. A read changes
  // nothing, so one that is in flight is held like a new one.
  Task<> quiesce_requests() {
    set_mode(AccessMode::kHeld);
    while (owner_request_count_ > 0) {
      co_await requests_ended_.wait();
    }
  }

  // After quiesce_requests: waits until no read uses the current disks.
  Task<> wait_for_reads() {
    while (!read_start_times_.empty()) {
      co_await requests_ended_.wait();
    }
  }

  // Runs operation(cache::CachedDisk&) when the mode and the lease allow it. disk_index may change while the
  // request waits. read_size is 0 for a request that reads no data.
  template <typename Operation>
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_request(const size_t& disk_index, RequestType type,
                                                                   Operation operation,
                                                                   uint64_t read_size = 0) {
    RequestTimer::Request request(request_timer_, disk_index, type);
    while (true) {
      if (mode_ == AccessMode::kHeld) {
        // Only a guest that has survived a restart sends requests before the first mode is set.
        request.begin_wait(mode_change_count_ == 0 ? wire::IO_WAIT_CAUSE_HOST_RESTART
                                                   : wire::IO_WAIT_CAUSE_PAUSE);
        first_request_held_.set_value(true);
        co_await mode_changed_.wait();
      } else if (mode_ == AccessMode::kOwner && !disks_->get_ownership().can_serve()) {
        CO_RETURN_IF_ERROR(co_await wait_for_lease(request));
      } else if (mode_ == AccessMode::kOwner && type.kind != RequestKind::kRead) {
        break;
      } else if (type.kind == RequestKind::kWrite) {
        co_return make_error(ErrorCode::kNotOwner, "an incoming export accepts no writes");
      } else {
        const std::shared_ptr<DiskSet> disks = disks_;
        const uint64_t initial_change_count = mode_change_count_;
        const auto start_time = read_start_times_.insert(read_start_times_.end(), get_time());
        const ScopeExit end_read([&] {
          read_start_times_.erase(start_time);
          if (read_start_times_.empty()) {
            requests_ended_.notify_all();
          }
        });
        const auto confirmation =
            mode_ == AccessMode::kOwner ? disks->get_ownership().start_lease_confirmation() : std::nullopt;
        request.begin_wait(type.cause);
        auto result = co_await operation(*disks->get_caches()[disk_index]);
        if (confirmation && mode_change_count_ == initial_change_count) {
          request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
          const Result<> confirmed =
              co_await disks->get_ownership().wait_for_lease_confirmation(*confirmation);
          if (mode_change_count_ == initial_change_count) {
            CO_RETURN_IF_ERROR(confirmed);
          }
        }
        record_read(disk_index, read_size, get_time() - *start_time);
        // A read that overlapped an acquisition may predate the last delta, and one that overlapped a release
        // may have failed for its epoch, so both are reissued.
        if (mode_change_count_ == initial_change_count) {
          if (mode_ == AccessMode::kOwner && !disks->get_ownership().can_serve()) {
            CO_RETURN_IF_ERROR(co_await wait_for_lease(request));
          }
          request_timer_.report_request(request);
          co_return std::move(result);
        }
      }
    }
    ++owner_request_count_;
    const ScopeExit end_request([this] {
      if (--owner_request_count_ == 0) {
        requests_ended_.notify_all();
      }
    });
    const auto confirmation = disks_->get_ownership().start_lease_confirmation();
    request.begin_wait(type.cause);
    auto result = co_await operation(*disks_->get_caches()[disk_index]);
    counters_[disk_index].served_request_count += type.is_fragment ? 0 : 1;
    if (confirmation) {
      request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
      CO_RETURN_IF_ERROR(co_await disks_->get_ownership().wait_for_lease_confirmation(*confirmation));
    }
    if (!disks_->get_ownership().can_serve()) {
      CO_RETURN_IF_ERROR(co_await wait_for_lease(request));
    }
    request_timer_.report_request(request);
    co_return std::move(result);
  }

 private:
  struct DiskCounters {
    uint64_t served_request_count = 0;
    uint64_t large_request_count = 0;
    SmallReadTotals small_reads;
  };

  struct DelayedReply {
    DelayedReply(size_t index, std::string_view name) : disk_index(index), operation(name) {}

    size_t disk_index;
    std::string_view operation;
    Condition released;
  };

  // Succeeds if the disks have been replaced meanwhile.
  Task<Result<>> wait_for_lease(RequestTimer::Request& request) const {
    request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
    const std::shared_ptr<DiskSet> disks = disks_;
    const Result<> result = co_await disks->get_ownership().wait_until_serving();
    co_return disks == disks_ ? result : Result<>();
  }

  void record_read(size_t disk_index, uint64_t size, Duration duration) {
    last_read_duration_ = duration;
    read_history_.record_wait(duration);
    DiskCounters& counters = counters_[disk_index];
    ++counters.served_request_count;
    if (size > 0 && size <= kSavedRequestSize) {
      ++counters.small_reads.count;
      counters.small_reads.duration += duration;
    }
  }

  std::shared_ptr<DiskSet> disks_;
  AccessMode mode_ = AccessMode::kHeld;
  bool is_write_through_ = false;
  uint64_t mode_change_count_ = 0;
  RequestSizeLimits size_limits_;
  std::vector<DiskCounters> counters_ = std::vector<DiskCounters>(disks_->get_caches().size());
  // Writes and flushes.
  size_t owner_request_count_ = 0;
  // From oldest to newest.
  std::list<TimePoint> read_start_times_;
  Duration last_read_duration_{};
  StallHistory read_history_;
  RequestTimer request_timer_;
  Condition mode_changed_;
  // Each suspension is a copy.
  const std::shared_ptr<const void> limit_suspension_ = std::make_shared<bool>();
  // From oldest to newest.
  std::list<DelayedReply> delayed_replies_;
  Future<bool> first_request_held_;
  Condition requests_ended_;
};

}  // namespace handoff::attachment

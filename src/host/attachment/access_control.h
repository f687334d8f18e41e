#pragma once

#include <memory>
#include <type_traits>

#include "base/common/scope_exit.h"
#include "host/attachment/disk_set.h"
#include "host/attachment/request_timer.h"

namespace handoff::attachment {

enum class AccessMode {
  kHeld,      // Requests wait.
  kIncoming,  // Reads are served without ownership, and writes are refused.
  kOwner,     // Requests are served while the lease is valid, and wait otherwise.
};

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
    ++mode_change_count_;
    mode_changed_.notify_all();
  }

  // While set, every write is treated as if it had the FUA flag.
  void set_write_through(bool is_enabled) { is_write_through_ = is_enabled; }
  bool is_write_through() const { return is_write_through_; }

  Future<bool> get_first_held_request() const { return first_request_held_; }

  // Holds new requests, and waits for those that were started as the owner.
  Task<> quiesce_requests() {
    set_mode(AccessMode::kHeld);
    while (owner_request_count_ > 0) {
      co_await owner_requests_ended_.wait();
    }
  }

  // Runs operation(cache::CachedDisk&) when the mode and the lease allow it. disk_index may change while
  // the request waits.
  template <typename Operation>
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_request(const size_t& disk_index, RequestKind kind,
                                                                   Operation operation) {
    RequestTimer::Request request(request_timer_, disk_index, kind);
    while (mode_ != AccessMode::kOwner || !disks_->get_ownership().can_serve()) {
      if (mode_ == AccessMode::kHeld) {
        // Only a guest that has survived a restart sends requests before the first mode is set.
        request.begin_wait(mode_change_count_ == 0 ? wire::IO_WAIT_CAUSE_HOST_RESTART
                                                   : wire::IO_WAIT_CAUSE_PAUSE);
        first_request_held_.set_value(true);
        co_await mode_changed_.wait();
      } else if (mode_ == AccessMode::kOwner) {
        request.begin_wait(wire::IO_WAIT_CAUSE_LEASE);
        CO_RETURN_IF_ERROR(co_await wait_for_lease());
      } else if (kind.is_write) {
        co_return make_error(ErrorCode::kNotOwner, "an incoming export accepts no writes");
      } else {
        const std::shared_ptr<DiskSet> disks = disks_;
        const uint64_t initial_change_count = mode_change_count_;
        auto result = co_await operation(*disks->get_caches()[disk_index]);
        // A read that overlapped an acquisition may predate the last delta, so it is reissued.
        if (mode_change_count_ == initial_change_count) {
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
    request.begin_wait(kind.cause);
    auto result = co_await operation(*disks_->get_caches()[disk_index]);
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
  size_t owner_request_count_ = 0;
  RequestTimer request_timer_;
  Condition mode_changed_;
  Future<bool> first_request_held_;
  Condition owner_requests_ended_;
};

}  // namespace handoff::attachment

#pragma once

#include <functional>

#include "host/group_life_cycle.h"

namespace handoff::host {

// The calls on the VM of an owned group. They must be cancelled before the VM is destroyed.
class VmCalls {
 public:
  template <typename T>
  using Function = std::function<Task<Result<T>>(hypervisor::VirtualMachine&)>;

  VmCalls(const GroupLifeCycle& life_cycle, attachment::Attachment& attachment, GroupId group_id)
      : life_cycle_(life_cycle), attachment_(attachment), group_id_(group_id) {}

  // Returns `result`, which becomes kUnavailable if the call is cancelled, or the group is being reopened
  // after a restart.
  template <typename T>
  Future<Result<T>> call_vm(Function<T> function, Future<Result<T>> result = {}) {
    if (life_cycle_.get_reported_state() != wire::GROUP_STATE_OWNED || attachment_.get_vm() == nullptr) {
      result.set_value(make_error(life_cycle_.is_in<group_state::Reopening>()
                                      ? ErrorCode::kUnavailable
                                      : ErrorCode::kFailedPrecondition,
                                  "the group has no running VM: group_id={}", group_id_));
      return result;
    }
    // A task that is cancelled before its start destroys only its captures.
    const std::shared_ptr<void> fail_if_cancelled(
        nullptr, [this, result](void* /*pointer*/) { result.set_value(make_cancellation_error()); });
    tasks_.spawn([this, result, fail_if_cancelled, function = std::move(function)]() -> Task<> {
      result.set_value(co_await function(*attachment_.get_vm()));
    });
    return result;
  }

  // Like call_vm, but after all earlier changes, and only if check_request is empty or succeeds then.
  template <typename T>
  Future<Result<T>> change_vm(std::function<Result<>()> check_request, Function<T> function,
                              Future<Result<T>> result = {}) {
    return call_vm<T>(
        [this, check = std::move(check_request),
         change = std::move(function)](hypervisor::VirtualMachine& vm) -> Task<Result<T>> {
          const Semaphore::Permit permit = co_await change_mutex_.acquire();
          CO_RETURN_IF_ERROR(check ? check() : Result<>());
          co_return co_await change(vm);
        },
        std::move(result));
  }

  void cancel_calls() { tasks_.cancel_all(); }

 private:
  Failure make_cancellation_error() const {
    return make_error(ErrorCode::kUnavailable, "{}: group_id={}",
                      life_cycle_.get_end_request() == EndRequest::kSuspend
                          ? "the host is stopping; repeat the command after its restart"
                          : "the group left the host during the request",
                      group_id_);
  }

  const GroupLifeCycle& life_cycle_;
  attachment::Attachment& attachment_;
  GroupId group_id_;
  Semaphore change_mutex_{1};
  TaskScope tasks_;
};

}  // namespace handoff::host

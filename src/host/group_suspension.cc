#include "host/group_suspension.h"

#include "base/io/combinators.h"
#include "host/group_closing.h"

namespace handoff::host {
namespace {

using group_state::Receiving;
using group_state::Reopening;

constexpr Duration kOperationPollInterval = 5ms;
// For the scalar fields of a SuspendedGroup, and for memberships that grow during the stop.
constexpr uint64_t kRecordSizeMargin = kKiB;

Task<Result<>> wait_until_detachable(hypervisor::VirtualMachine& vm) {
  co_await vm.wait_until_detachable();
  co_return {};
}

Task<Result<>> prepare_detach(hypervisor::VirtualMachine& vm) {
  co_await vm.prepare_detach();
  co_return {};
}

}  // namespace

Future<bool> GroupSuspension::flush_while_serving(StopKind kind) {
  holds_.remove_hold(HoldReason::kHostStop);
  has_restart_lease_ = false;
  return start_step(run_flush_step(kind));
}

Future<bool> GroupSuspension::hold_requests_and_flush(StopKind kind, Duration timeout) {
  return start_step(run_hold_step(kind, get_time() + timeout));
}

Future<bool> GroupSuspension::start_step(Task<bool> step) {
  step_result_ = {};
  step_.spawn([result = step_result_, task = std::move(step)]() mutable -> Task<> {
    result.set_value(co_await task);
  });
  return step_result_;
}

Task<bool> GroupSuspension::run_flush_step(StopKind kind) {
  // Such a group can flush only after its reacquisition.
  while (kind == StopKind::kExit && life_cycle_.is_in<Reopening>() &&
         life_cycle_.find_state<Reopening>()->suspended.is_live()) {
    co_await sleep_for(kOperationPollInterval);
  }
  while (life_cycle_.has_operation()) {
    life_cycle_.cancel_operation(kHostStopReason);
    co_await sleep_for(kOperationPollInterval);
  }
  if (has_surviving_vm()) {
    std::ignore = co_await vm_calls_.call_vm<void>(wait_until_detachable).wait();
  }
  while (kind == StopKind::kExit && life_cycle_.has_served() && !co_await attachment_.get_disks().flush()) {
    co_await sleep_for(kFlushRetryInterval);
  }
  co_return true;
}

Task<bool> GroupSuspension::run_hold_step(StopKind kind, TimePoint deadline) {
  if (life_cycle_.has_operation()) {
    co_return false;
  }
  if (!life_cycle_.has_served()) {
    co_return true;
  }
  if (has_surviving_vm()) {
    const auto prepare_in_time = [deadline](hypervisor::VirtualMachine& vm) {
      return run_with_timeout(prepare_detach(vm), deadline - get_time(), "pausing the guest");
    };
    if (!co_await vm_calls_.call_vm<void>(prepare_in_time).wait()) {
      co_return false;
    }
  }
  if (kind == StopKind::kReload) {
    co_return true;
  }
  holds_.add_hold(HoldReason::kHostStop);
  // A write that started before the hold may complete during a flush.
  attachment::DiskSet& disks = attachment_.get_disks();
  while (get_time() < deadline && co_await run_with_timeout(disks.flush(), deadline - get_time(), "flush")) {
    if (disks.get_writeback_status().dirty_bytes == 0) {
      co_return true;
    }
  }
  co_return false;
}

bool GroupSuspension::has_unadopted_vm() const {
  const auto* reopening = life_cycle_.find_state<Reopening>();
  return reopening != nullptr && reopening->suspended.definition().has_vm() &&
         attachment_.get_vm() == nullptr;
}

bool GroupSuspension::has_surviving_vm() const {
  const hypervisor::VirtualMachine* vm = attachment_.get_vm();
  return !life_cycle_.is_end_requested() &&
         (has_unadopted_vm() || (vm != nullptr && vm->get_max_detached_state_size()));
}

uint64_t GroupSuspension::get_max_record_size() const {
  const auto* receiving = life_cycle_.find_state<Receiving>();
  if (life_cycle_.is_end_requested() || (receiving != nullptr && !receiving->has_incoming_clients) ||
      (attachment_.get_vm_spec() && !has_surviving_vm())) {
    return 0;
  }
  const hypervisor::VirtualMachine* vm = attachment_.get_vm();
  const auto* reopening = life_cycle_.find_state<Reopening>();
  return kRecordSizeMargin + 2 * attachment_.get_definition().ByteSizeLong() +
         (vm != nullptr ? *vm->get_max_detached_state_size() : 0) +
         (reopening != nullptr ? reopening->suspended.ByteSizeLong() : 0);
}

bool GroupSuspension::needs_restart_lease() const {
  // An incoming guest gets a new deadline when it resumes.
  return has_surviving_vm() && !life_cycle_.is_in<Receiving>() && !has_restart_lease_ &&
         !attachment_.get_run_lease().has_expired();
}

void GroupSuspension::record_restart_lease() {
  has_restart_lease_ |= !life_cycle_.is_in<Receiving>() && !attachment_.get_run_lease().has_expired();
}

std::optional<SuspendedGroup> GroupSuspension::detach_clients() {
  SuspendedGroup record;
  if (has_unadopted_vm()) {
    record = life_cycle_.find_state<Reopening>()->suspended;
  } else {
    if (hypervisor::VirtualMachine* vm = attachment_.get_vm()) {
      Result<std::string> state = vm->detach();
      if (!state) {
        return std::nullopt;
      }
      record.set_detached_vm_state(std::move(*state));
    }
    *record.mutable_definition() = attachment_.get_definition();
    record.set_attachment_id(attachment_.get_id());
  }
  if (record.definition().has_vm()) {
    record.set_run_deadline_ns(
        attachment_.get_run_lease().get_deadline()->get_time().time_since_epoch().count());
  }
  if (life_cycle_.is_in<group_state::Incoming>()) {
    record.mutable_definition()->set_mode(wire::OPEN_MODE_INCOMING);
  }
  return record;
}

void GroupSuspension::add_log_positions(SuspendedGroup& record) const {
  const ownership::OwnershipGroup& ownership = attachment_.get_ownership();
  // The ownership group has an epoch once its reacquisition has started.
  if (const auto* reopening = life_cycle_.find_state<Reopening>();
      reopening != nullptr && ownership.get_epoch() == 0) {
    record.set_epoch(reopening->suspended.epoch());
    *record.mutable_checkpoints() = reopening->suspended.checkpoints();
  } else {
    record.set_epoch(ownership.get_epoch());
    *record.mutable_checkpoints() = ownership.list_checkpoints();
  }
}

}  // namespace handoff::host

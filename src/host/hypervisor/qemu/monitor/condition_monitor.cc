#include "host/hypervisor/qemu/monitor/condition_monitor.h"

#include "base/common/units.h"
#include "host/hypervisor/qemu/event_recording.h"

namespace handoff::qemu {
namespace {

constexpr Duration kUnresponsiveTimeout = 5s;

// A vCPU keeps its panic state until a reset. Without Hyper-V's crash registers, only the text of the error
// shows that.
Task<Result<bool>> query_panic(QmpClient& monitor) {
  CO_ASSIGN_OR_RETURN(const Json cpus,
                      co_await monitor.execute_command("query-cpus-fast", Json::object(), kNoCommandTimeout));
  for (const Json& cpu : get_array(cpus)) {
    const Json property{{"path", get_string(cpu, "/qom-path")}, {"property", "crash-information"}};
    const Result<Json> crash = co_await monitor.execute_command("qom-get", property, kNoCommandTimeout);
    if (crash || crash.error().message.ends_with("No crash information")) {
      co_return true;
    }
    if (!crash.error().message.ends_with("No crash occurred")) {
      co_return Failure(crash.error());
    }
  }
  co_return false;
}

}  // namespace

void ConditionMonitor::handle_event(const Json& event) {
  const std::string name = get_string(event, "/event");
  if (name == "GUEST_PANICKED" || name == "GUEST_CRASHLOADED") {
    has_panicked_ = true;
    has_started_crash_kernel_ |= name == "GUEST_CRASHLOADED";
    ++fault_count_;
  } else if (name == "RESET") {
    has_panicked_ = false;
    has_started_crash_kernel_ = false;
    ++reset_count_;
  } else if (name == "RESUME" || name == "WAKEUP") {
    run_state_ = "running";
  } else if (name == "BLOCK_IO_ERROR" && get_string(event, "/data/action") == "stop") {
    has_new_io_error_ = true;
    last_io_error_ = fmt::format("a {} on {} keeps failing: {}", get_string(event, "/data/operation"),
                                 get_string(event, "/data/node-name"), get_string(event, "/data/reason"));
  }
}

Task<Result<std::string>> ConditionMonitor::update_run_state() {
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await monitor_.execute_command("query-status", Json::object(), kNoCommandTimeout));
  const std::string previous_state = std::exchange(run_state_, get_string(status, "/status"));
  fault_count_ += run_state_ == "internal-error" && run_state_ != previous_state ? 1 : 0;
  has_new_io_error_ |= run_state_ == "io-error";
  io_error_update_count_ =
      std::exchange(has_new_io_error_, false) ? std::min(io_error_update_count_ + 1, 2) : 0;
  co_return run_state_;
}

Task<> ConditionMonitor::replay_panic_events() {
  const auto events = co_await stop_event_recording(monitor_, directory_);
  // Any panic or reset that the monitor has received is at least as new as the recorded ones.
  if (!events || fault_count_ + reset_count_ > 0) {
    co_return;
  }
  for (const Json& event : *events) {
    const std::string name = get_string(event, "/event");
    if (name == "GUEST_PANICKED" || name == "GUEST_CRASHLOADED" || name == "RESET") {
      handle_event(event);
    }
  }
}

Task<Result<>> ConditionMonitor::refresh_panic_state() {
  co_await replay_panic_events();
  const auto event_counts = std::pair(fault_count_, reset_count_);
  CO_ASSIGN_OR_RETURN(const bool has_panicked, co_await query_panic(monitor_));
  // An event meanwhile may be newer than the answer.
  if (event_counts == std::pair(fault_count_, reset_count_)) {
    fault_count_ += has_panicked && !has_panicked_ ? 1 : 0;
    has_panicked_ = has_panicked || has_started_crash_kernel_;
  }
  co_return {};
}

void ConditionMonitor::save_panic_state(GuestState& state) const {
  state.set_has_panicked(has_panicked_);
  state.set_has_started_crash_kernel(has_started_crash_kernel_);
}

void ConditionMonitor::load_panic_state(const GuestState& state) {
  has_panicked_ = state.has_panicked();
  has_started_crash_kernel_ = state.has_started_crash_kernel();
}

void ConditionMonitor::add_condition(wire::GroupStatus& status) const {
  auto [condition, reason] = get_condition();
  status.set_vm_condition(condition);
  status.set_vm_reason(std::move(reason));
  status.set_vm_fault_count(fault_count_);
}

std::pair<wire::VmCondition, std::string> ConditionMonitor::get_condition() const {
  if (monitor_.get_response_delay() > kUnresponsiveTimeout) {
    return {wire::VM_CONDITION_UNRESPONSIVE, fmt::format("QEMU has answered no command for more than {}",
                                                         format_duration(kUnresponsiveTimeout))};
  }
  if (run_state_ == "internal-error") {
    return {wire::VM_CONDITION_INTERNAL_ERROR,
            "QEMU paused the guest after an error of the accelerator: " + directory_.read_log_tail()};
  }
  if (has_panicked_ || run_state_ == "guest-panicked") {
    return {wire::VM_CONDITION_PANICKED, "the guest reported a panic; see its console"};
  }
  if (io_error_update_count_ > 1) {
    return {wire::VM_CONDITION_IO_ERROR, "the guest is paused because " + last_io_error_};
  }
  if (run_state_ == "suspended") {
    return {wire::VM_CONDITION_SUSPENDED, "the guest suspended itself to RAM"};
  }
  if (run_state_ == "paused" || run_state_ == "debug" || run_state_ == "watchdog") {
    return {wire::VM_CONDITION_PAUSED, "QEMU's run state is " + run_state_};
  }
  return {wire::VM_CONDITION_NORMAL, ""};
}

}  // namespace handoff::qemu

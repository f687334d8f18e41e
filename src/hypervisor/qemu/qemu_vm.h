#pragma once

#include "hypervisor/qemu/condition_monitor.h"
#include "hypervisor/qemu/console.h"
#include "hypervisor/qemu/memory_transfer.h"
#include "hypervisor/qemu/process.h"
#include "hypervisor/qemu/queue_probe.h"
#include "hypervisor/qemu/response_probe.h"

namespace handoff::qemu {

// A VM that is controlled through the monitor of `process`. One of the initialize methods must succeed first.
class QemuVm final : public hypervisor::VirtualMachine {
 public:
  // config.spec has a complete machine. monitor_connection is a socket or a stream; see QmpClient.
  QemuVm(Network& network, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         auto monitor_connection, GuestNetwork guest_network = {})
      : network_(network),
        guest_network_(std::move(guest_network)),
        config_(std::move(config)),
        process_(std::move(process)),
        monitor_(std::move(monitor_connection), std::bind_front(&QemuVm::handle_event, this)) {
    tasks_.spawn(watch_process());
    tasks_.spawn(retry_failed_requests());
  }

  Task<Result<>> initialize_new();
  Task<Result<>> initialize_incoming();
  void initialize_adopted(const DetachedState& state);
  // For a detached guest that has powered itself off, and whose process has ended.
  void initialize_powered_off(const DetachedState& state);

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override;
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override;
  bool can_repeat_requests() const override { return true; }
  Task<hypervisor::RequestQueue> query_request_queue() override { return queue_probe_.query_queue(); }
  bool has_final_memory() const override { return true; }
  Task<Result<>> send_final_memory() override { return transfer_->send_final_pass(); }
  Task<Result<>> load_state(std::string state) override;
  Task<Result<>> check_responsive() override { return run_command("query-status"); }
  Task<Result<>> resume() override;
  Result<> check_network() const override { return guest_network_.check_ports(); }
  int get_process_id() const override { return process_->get_pid(); }
  std::shared_ptr<Stream> get_memory_stream() const override { return incoming_stream_; }
  Task<Duration> wait_for_response_delay() override { return response_probe_.wait_for_delay(); }
  void complete_spec(wire::VmSpec& spec) const override { spec = config_.spec; }
  void add_condition(wire::GroupStatus& status) const override;
  std::string read_error_output() const override { return process_->get_directory().read_log_tail(); }
  Task<Result<>> press_power_button(std::function<Result<>()> check_command) override;
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  uint64_t get_console_start_offset() const override { return console_.get_start_offset(); }
  uint64_t get_console_id() const override { return console_.get_id(); }
  Result<std::string> detach() override;
  std::optional<uint64_t> get_max_detached_state_size() const override;

 private:
  Task<Result<>> initialize_monitor();
  Task<Result<>> run_command(std::string command, Json arguments = Json::object(), Duration timeout = 30s);
  Task<Result<std::string>> query_status(std::string command);
  GuestState save_guest_state() const;
  void load_guest_state(const GuestState& state);
  void load_detached_state(const DetachedState& state);
  Task<> watch_process();
  Task<Result<>> prepare_guest_for_copy();
  Task<Result<>> check_loaded_guest(const GuestState& state);
  Task<Result<>> abort_migration(bool should_cancel);
  Task<Result<>> wait_for_migration_end();
  Task<> wait_for_cleanup();
  Task<Result<>> ensure_guest_runs();
  Task<Result<>> send_cont(uint64_t previous_cont_count, Duration timeout);
  Task<> interrupt_blocking_requests(Duration min_delay);
  Task<> retry_failed_requests();
  Task<> watch_guest();
  void handle_event(const Json& event);

  Network& network_;
  GuestNetwork guest_network_;
  hypervisor::VmConfig config_;
  std::unique_ptr<Process> process_;
  Future<hypervisor::VmExit> exit_;
  QmpClient monitor_;
  Console console_{monitor_};
  ConditionMonitor condition_{monitor_, process_->get_directory()};
  ResponseProbe response_probe_{monitor_, guest_network_, config_.spec.qemu().uses_libvirt()};
  QueueProbe queue_probe_{monitor_, config_};
  // The latest result of check_network after which QEMU has answered.
  Result<> network_check_;
  // Set on a destination until resume.
  std::shared_ptr<Stream> incoming_stream_;
  Future<bool> memory_loaded_;
  // Set on a source from precopy_memory until resume.
  std::unique_ptr<MemoryTransfer> transfer_;
  // Of the latest outgoing migration.
  std::shared_ptr<hypervisor::Interruptions> interruptions_;
  // The answer to query-version, before a handoff.
  Json version_;
  std::optional<TimePoint> adoption_time_;
  // Of the events STOP and SUSPEND.
  uint64_t stop_count_ = 0;
  // Of the commands that send_cont has sent.
  uint64_t cont_count_ = 0;
  // The value of stop_count_ when the guest was last known to run.
  std::optional<uint64_t> running_stop_count_;
  // Until then, the guest of a QEMU with ioeventfd is assumed to run unless it has reported a stop.
  TimePoint resume_grace_end_time_ = TimePoint::min();
  // Set if a failed request may have stopped the guest.
  Future<bool> request_failed_;
  // Set during an abort until QEMU has completed a cleanup that waits for the requests of a running guest.
  bool is_cleanup_pending_ = false;
  bool has_interrupted_requests_ = false;
  uint64_t interrupt_count_ = 0;
  bool is_detached_ = false;
  // Ends an outgoing migration. It continues if resume times out.
  TaskScope abort_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu

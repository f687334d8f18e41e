#pragma once

#include "host/hypervisor/qemu/console.h"
#include "host/hypervisor/qemu/guest_device.h"
#include "host/hypervisor/qemu/monitor/condition_monitor.h"
#include "host/hypervisor/qemu/process.h"
#include "host/hypervisor/qemu/queue_probe.h"
#include "host/hypervisor/qemu/transfer/memory_meter.h"
#include "host/hypervisor/qemu/transfer/memory_transfer.h"
#include "host/hypervisor/qemu/transfer/response_probe.h"
#include "host/hypervisor/qemu/transfer/resume_gate.h"

namespace handoff::qemu {

// A VM that is controlled through the monitor of `process`. One of the initialize methods must succeed first.
class QemuVm : public hypervisor::VirtualMachine {
 public:
<<<<<<< released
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
||||||| 3101ec1
  // config.spec has a complete machine.
  QemuVm(Network& network, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         std::unique_ptr<Stream> monitor_stream);
=======
  // config.spec has a complete machine.
  QemuVm(Runtime& runtime, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         std::unique_ptr<Stream> monitor_stream);
>>>>>>> f59c5a9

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
  Task<Result<>> send_final_memory() override;
  Task<Result<>> load_state(std::string state) override;
  Task<Result<>> check_responsive() override;
  Task<Result<>> resume() override;
<<<<<<< released
  Result<> check_network() const override { return guest_network_.check_ports(); }
  int get_process_id() const override { return process_->get_pid(); }
  std::shared_ptr<Stream> get_memory_stream() const override { return incoming_stream_; }
||||||| 3101ec1
  std::shared_ptr<Stream> get_memory_stream() const override { return incoming_stream_; }
=======
  uint32_t get_memory_channel_count() const override;
  Task<Result<hypervisor::MemoryListener>> listen_for_memory(uint32_t max_channel_count) override;
  wire::MemoryUsage get_memory_usage() const override { return meter_.get_usage(); }
  wire::MemoryProgress get_memory_progress() const override;
>>>>>>> f59c5a9
  Task<Duration> wait_for_response_delay() override { return response_probe_.wait_for_delay(); }
  void complete_spec(wire::VmSpec& spec) const override { spec = config_.spec; }
  void add_condition(wire::GroupStatus& status) const override;
  std::string read_error_output() const override { return process_->get_directory().read_log_tail(); }
<<<<<<< released
  Task<Result<>> press_power_button(std::function<Result<>()> check_command) override;
||||||| 3101ec1
  Task<Result<>> press_power_button() override;
=======
  Task<Result<>> resize_disk(hypervisor::DiskAttachment disk) override;
  Task<Result<>> press_power_button() override;
>>>>>>> f59c5a9
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  uint64_t get_console_start_offset() const override { return console_.get_start_offset(); }
  uint64_t get_console_id() const override { return console_.get_id(); }
  Result<std::string> detach() override;
<<<<<<< released
  std::optional<uint64_t> get_max_detached_state_size() const override;
||||||| 3101ec1
=======
  std::optional<Task<>> delay_destruction() override;

 protected:
  virtual void handle_job_event() {}
  hypervisor::VmConfig& get_config() { return config_; }
  Process& get_process() { return *process_; }
  QmpClient& get_monitor() { return monitor_; }
  bool is_migrating_externally() const { return transfer_ && transfer_->is_external(); }
  void set_can_retry_reads(bool can_retry_reads) { can_retry_reads_ = can_retry_reads; }
  // QEMU learns the size of an export only in a handshake, and connects again only for a request.
  virtual Task<Result<>> renegotiate_export(std::string export_name, GuestDevice device);
  virtual bool can_interrupt_requests() const { return true; }
>>>>>>> f59c5a9

 private:
  // Returns QEMU's version.
  Task<Result<>> open_session(Duration timeout = 30s);
  Task<Result<>> run_command(std::string command, Json arguments = Json::object(), Duration timeout = 30s);
  Task<Result<std::string>> query_status(std::string command);
  GuestState save_guest_state() const;
  void load_guest_state(const GuestState& state);
<<<<<<< released
  void load_detached_state(const DetachedState& state);
  Task<> watch_process();
  Task<Result<>> prepare_guest_for_copy();
  Task<Result<>> check_loaded_guest(const GuestState& state);
  Task<Result<>> abort_migration(bool should_cancel);
  Task<Result<>> wait_for_migration_end();
  Task<> wait_for_cleanup();
||||||| 3101ec1
  Task<Result<>> abort_migration(bool should_cancel);
  Task<Result<>> wait_for_migration_end();
=======
  Result<> listen_on_gate();
  Task<Result<>> close_gate();
  Task<Result<std::string>> copy_memory_and_state(Future<TimePoint> stop_time);
  Task<Result<>> resume_external_incoming();
  Task<> unblock_libvirt_job();
  Task<> restore_write_caches();
  Task<Result<>> abort_migration(bool is_external);
  Task<Result<>> wait_for_migration_end(bool is_external);
>>>>>>> f59c5a9
  Task<Result<>> ensure_guest_runs();
<<<<<<< released
  Task<Result<>> send_cont(uint64_t previous_cont_count, Duration timeout);
||||||| 3101ec1
=======
  Task<Result<>> restore_pause();
>>>>>>> f59c5a9
  Task<> interrupt_blocking_requests(Duration min_delay);
  Task<> retry_failed_requests();
  Task<> watch_guest();
  void handle_event(const Json& event);

<<<<<<< released
  Network& network_;
  GuestNetwork guest_network_;
||||||| 3101ec1
  Network& network_;
=======
  Runtime& runtime_;
>>>>>>> f59c5a9
  hypervisor::VmConfig config_;
  std::unique_ptr<Process> process_;
  Future<hypervisor::VmExit> exit_;
  QmpClient monitor_;
  Console console_{monitor_, !config_.spec.qemu().has_domain()};
  ConditionMonitor condition_{monitor_, process_->get_directory()};
<<<<<<< released
  ResponseProbe response_probe_{monitor_, guest_network_, config_.spec.qemu().uses_libvirt()};
  QueueProbe queue_probe_{monitor_, config_};
  // The latest result of check_network after which QEMU has answered.
  Result<> network_check_;
||||||| 3101ec1
  ResponseProbe response_probe_{monitor_, config_.spec.qemu().uses_libvirt()};
=======
  ResponseProbe response_probe_{monitor_, config_.spec.qemu().uses_libvirt()};
  MemoryMeter meter_{runtime_, monitor_, process_->get_directory(), config_.spec.memory_bytes()};
  // 0 until QEMU has answered.
  uint64_t major_version_ = 0;
>>>>>>> f59c5a9
  // Set on a destination until resume.
<<<<<<< released
  std::shared_ptr<Stream> incoming_stream_;
||||||| 3101ec1
  std::shared_ptr<Stream> incoming_stream_;
  bool is_source_unrecorded_ = false;
=======
  bool is_incoming_ = false;
  // Set from the start of the memory copy until the end of the handoff.
  bool is_paused_by_client_ = false;
  bool is_source_unrecorded_ = false;
>>>>>>> f59c5a9
  Future<bool> memory_loaded_;
  TimePoint load_end_time_ = TimePoint::min();
  // Set on a source from precopy_memory until resume.
  std::unique_ptr<MemoryTransfer> transfer_;
<<<<<<< released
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
||||||| 3101ec1
=======
  // Created for the first external migration.
  std::unique_ptr<ResumeGate> gate_;
  bool is_unblocking_libvirt_ = false;
  bool has_write_through_exports_ = false;
  // The disks of an external migration whose write caches are still to be turned off.
  std::vector<std::string> pending_write_through_disks_;
  Future<bool> shutdown_started_;
>>>>>>> f59c5a9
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

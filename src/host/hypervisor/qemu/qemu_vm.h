#pragma once

#include "host/hypervisor/qemu/console.h"
#include "host/hypervisor/qemu/guest_device.h"
#include "host/hypervisor/qemu/monitor/condition_monitor.h"
#include "host/hypervisor/qemu/process.h"
#include "host/hypervisor/qemu/transfer/memory_meter.h"
#include "host/hypervisor/qemu/transfer/memory_transfer.h"
#include "host/hypervisor/qemu/transfer/response_probe.h"
#include "host/hypervisor/qemu/transfer/resume_gate.h"

namespace handoff::qemu {

// A VM that is controlled through the monitor of `process`. One of the initialize methods must succeed first.
class QemuVm : public hypervisor::VirtualMachine {
 public:
  // config.spec has a complete machine.
  QemuVm(Runtime& runtime, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         std::unique_ptr<Stream> monitor_stream);

  Task<Result<>> initialize_new();
  // is_unrecorded: the guest comes from a handoff-host that neither recorded its machine nor preserved the
  // modes of its write caches.
  Task<Result<>> initialize_incoming(bool is_unrecorded);
  void initialize_adopted(const DetachedState& state, bool is_unrecorded);

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override;
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override;
  bool has_final_memory() const override { return true; }
  Task<Result<>> send_final_memory() override;
  Task<Result<>> load_state(std::string state) override;
  Task<Result<>> check_responsive() override;
  Task<Result<>> resume() override;
  uint32_t get_memory_channel_count() const override;
  Task<Result<hypervisor::MemoryListener>> listen_for_memory(uint32_t max_channel_count) override;
  wire::MemoryUsage get_memory_usage() const override { return meter_.get_usage(); }
  wire::MemoryProgress get_memory_progress() const override;
  Task<Duration> wait_for_response_delay() override { return response_probe_.wait_for_delay(); }
  void complete_spec(wire::VmSpec& spec) const override { spec = config_.spec; }
  void add_condition(wire::GroupStatus& status) const override { condition_.add_condition(status); }
  std::string read_error_output() const override { return process_->get_directory().read_log_tail(); }
  Task<Result<>> resize_disk(hypervisor::DiskAttachment disk) override;
  Task<Result<>> press_power_button() override;
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  uint64_t get_console_start_offset() const override { return console_.get_start_offset(); }
  Result<std::string> detach() override;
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

 private:
  // Returns QEMU's version.
  Task<Result<>> open_session(Duration timeout = 30s);
  Task<Result<>> run_command(std::string command, Json arguments = Json::object(), Duration timeout = 30s);
  Task<Result<std::string>> query_status(std::string command);
  GuestState save_guest_state() const;
  void load_guest_state(const GuestState& state);
  Result<> listen_on_gate();
  Task<Result<>> close_gate();
  Task<Result<std::string>> copy_memory_and_state(Future<TimePoint> stop_time);
  Task<Result<>> resume_external_incoming();
  Task<> unblock_libvirt_job();
  Task<> restore_write_caches();
  Task<Result<>> abort_migration(bool is_external);
  Task<Result<>> wait_for_migration_end(bool is_external);
  Task<Result<>> ensure_guest_runs();
  Task<Result<>> restore_pause();
  Task<> interrupt_blocking_requests(Duration min_delay);
  Task<> retry_failed_requests();
  Task<> watch_guest();
  void handle_event(const Json& event);

  Runtime& runtime_;
  hypervisor::VmConfig config_;
  std::unique_ptr<Process> process_;
  Future<hypervisor::VmExit> exit_;
  QmpClient monitor_;
  Console console_{monitor_, !config_.spec.qemu().has_domain()};
  ConditionMonitor condition_{monitor_, process_->get_directory()};
  ResponseProbe response_probe_{monitor_, config_.spec.qemu().uses_libvirt()};
  MemoryMeter meter_{runtime_, monitor_, process_->get_directory(), config_.spec.memory_bytes()};
  // 0 until QEMU has answered.
  uint64_t major_version_ = 0;
  // Set on a destination until resume.
  bool is_incoming_ = false;
  // Set from the start of the memory copy until the end of the handoff.
  bool is_paused_by_client_ = false;
  bool is_source_unrecorded_ = false;
  Future<bool> memory_loaded_;
  TimePoint load_end_time_ = TimePoint::min();
  // Set on a source from precopy_memory until resume.
  std::unique_ptr<MemoryTransfer> transfer_;
  // Created for the first external migration.
  std::unique_ptr<ResumeGate> gate_;
  bool is_unblocking_libvirt_ = false;
  bool has_write_through_exports_ = false;
  // The disks of an external migration whose write caches are still to be turned off.
  std::vector<std::string> pending_write_through_disks_;
  Future<bool> shutdown_started_;
  Future<bool> request_failed_;
  bool can_retry_reads_ = true;
  bool has_interrupted_requests_ = false;
  bool is_detached_ = false;
  // Ends an outgoing migration. It continues if resume times out.
  TaskScope abort_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu

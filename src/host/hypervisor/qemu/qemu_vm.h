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
#include "host/hypervisor/qemu/write_cache.h"

namespace handoff::qemu {

// A VM that is controlled through the monitor of `process`. One of the initialize methods must succeed first.
class QemuVm : public hypervisor::VirtualMachine {
 public:
  // config.spec has a complete machine.
  QemuVm(Runtime& runtime, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         MonitorConnection monitor_connection, GuestNetwork guest_network = {});

  Task<Result<>> initialize_new();
  // For a process that libvirt has started, and whose guest it may leave paused.
  Task<Result<>> initialize_started();
  // Writes to the console if the firmware has nothing to boot.
  void start_boot_disk_check(Network& network);
  Task<Result<>> initialize_incoming();
  void initialize_adopted(const DetachedState& state);
  // For a detached guest that has powered itself off, and whose process has ended.
  void initialize_powered_off(const DetachedState& state);

  Task<Result<>> prepare_handoff(wire::VmSpec& spec) override;
  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override;
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override;
  bool can_repeat_requests() const override { return true; }
  Task<hypervisor::RequestQueue> query_request_queue() override { return queue_probe_.query_queue(); }
  Task<Result<>> send_final_memory() override;
  Task<Result<>> load_state(std::string state) override;
  Task<Result<>> check_responsive() override;
  Task<Result<>> resume() override;
  Result<> check_network() const override { return guest_network_.check_ports(); }
  int get_process_id() const override { return process_->get_pid(); }
  uint32_t get_memory_channel_count() const override;
  Task<Result<hypervisor::MemoryListener>> listen_for_memory(uint32_t max_channel_count) override;
  wire::MemoryUsage get_memory_usage() const override { return meter_.get_usage(); }
  wire::MemoryProgress get_memory_progress() const override;
  Task<Duration> wait_for_response_delay() override { return response_probe_.wait_for_delay(); }
  void complete_spec(wire::VmSpec& spec) const override { spec = config_.spec; }
  void add_condition(wire::GroupStatus& status) const override;
  std::string read_error_output() const override { return process_->get_directory().read_log_tail(); }
  Task<Result<>> resize_disk(hypervisor::DiskAttachment disk) override;
  Task<Result<>> press_power_button(std::function<Result<>()> check_command) override;
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  uint64_t get_console_start_offset() const override { return console_.get_start_offset(); }
  uint64_t get_console_id() const override { return console_.get_id(); }
  Result<std::string> detach() override;
  std::optional<uint64_t> get_max_detached_state_size() const override;
  std::string save_state() const override { return make_detached_state().SerializeAsString(); }
  void continue_after_adoption() override;
  std::optional<Task<>> delay_destruction() override;

 protected:
  virtual DetachedState make_detached_state() const;
  virtual void handle_job_event() {}
  hypervisor::VmConfig& get_config() { return config_; }
  Process& get_process() const { return *process_; }
  QmpClient& get_monitor() { return monitor_; }
  GuestNetwork& get_guest_network() { return guest_network_; }
  // See QueueProbe::set_disk_indexes.
  void set_disk_devices(std::map<std::string, size_t> disk_indexes);
  bool is_incoming() const { return is_incoming_; }
  bool is_migrating_externally() const { return transfer_ && transfer_->is_external(); }
  // Changes LibvirtDomain.live_xml, so that the destination keeps the modes of the write caches.
  Task<Result<>> add_write_cache_modes(std::string& live_xml);
  // Returns false unless initialize_adopted was called, and otherwise true once the disks are served.
  Task<bool> wait_for_adopted_disks();
  // QEMU learns the size of an export only in a handshake, and connects again only for a request.
  virtual Task<Result<>> renegotiate_export(std::string export_name, GuestDevice device);
  virtual bool can_interrupt_requests() const { return true; }
  // Whether this process repeats a failed read when its guest resumes.
  virtual bool can_retry_reads() const { return true; }
  // After an adoption, it precedes each step that can make QEMU reactivate the disks of a stopped guest.
  virtual Task<> prepare_disk_activation() { co_return; }
  // Returns once libvirt has ended its side of an incoming external migration.
  virtual Task<> wait_for_incoming_job() { co_return; }

 private:
  static constexpr Duration kStatusPollInterval = 1ms;
  static constexpr Duration kInterruptDelay = 20ms;
  static constexpr Duration kResponseTimeout = 10s;

  Task<Result<>> initialize_process();
  std::string format_version() const;
  Task<Result<>> open_session(Duration timeout = 30s);
  Task<Result<>> run_command(std::string command, Json arguments = Json::object(), Duration timeout = 30s);
  Task<Result<std::string>> query_status(std::string command);
  GuestState save_guest_state() const;
  void load_guest_state(const GuestState& state);
  void load_detached_state(const DetachedState& state);
  Task<> recover_run_state();
  Task<> watch_process();
  Task<> watch_guest();
  void handle_power_off();
  void handle_event(const Json& event);

  // In qemu_vm_incoming.cc.
  Task<Result<>> check_loaded_guest(const GuestState& state);
  Result<> apply_write_through_levels(const GuestState& state);
  Task<> restore_write_caches();
  Task<Result<>> resume_incoming();

  // In qemu_vm_outgoing.cc.
  struct AbortOptions {
    bool is_external = false;
    bool should_cancel = false;
    // The run state paused is due to a client of libvirt.
    bool should_keep_pause = false;
  };
  uint32_t get_max_channel_count() const;
  CopyMode select_copy_mode() const;
  Task<Result<>> prepare_guest_for_copy();
  Task<Result<std::string>> copy_memory_and_state(Future<TimePoint> stop_time);
  Task<Result<std::vector<std::string>>> inspect_stopped_disks();
  Task<> detect_traced_stop();
  Task<Result<>> resume_outgoing();
  Task<Result<>> abort_migration(AbortOptions options);
  Task<Result<>> wait_for_migration_end(bool is_external);
  Task<> wait_for_cleanup();
  Task<Result<>> announce_addresses();

  // In qemu_vm_libvirt.cc.
  Task<Result<>> listen_on_gate();
  Task<> restore_gate();
  Task<Result<>> close_gate();
  Task<Result<>> resume_external_incoming();
  Task<> unblock_libvirt_job();

  // In qemu_vm_run_state.cc.
  static bool is_resumable(const std::string& run_state);
  bool is_client_pause(const std::string& run_state) const;
  void track_run_state(const std::string& event_name);
  Task<Result<>> ensure_guest_runs(bool should_keep_pause);
  Task<Result<>> send_cont(uint64_t previous_cont_count, Duration timeout);
  Task<Result<>> restore_pause();
  bool is_guest_running(Duration response_delay) const;
  Task<> interrupt_blocking_requests(Duration min_delay);
  Task<> retry_failed_requests();

  GuestNetwork guest_network_;
  hypervisor::VmConfig config_;
  std::unique_ptr<Process> process_;
  Future<hypervisor::VmExit> exit_;
  QmpClient monitor_;
  Console console_{monitor_, !config_.spec.qemu().has_domain()};
  ConditionMonitor condition_{monitor_, process_->get_directory()};
  ResponseProbe response_probe_{monitor_, guest_network_, config_.spec.qemu().uses_libvirt()};
  RunStateTrace trace_{process_->get_pid()};
  QueueProbe queue_probe_{monitor_, trace_, config_};
  // The latest result of check_network after which QEMU has answered.
  Result<> network_check_;
  MemoryMeter meter_;
  // Major and minor, which are 0 until QEMU has answered. libvirt, an upgrade or an adoption can make them
  // differ from the host's QemuSupport.
  std::pair<uint64_t, uint64_t> version_;
  // Set on a destination until resume.
  bool is_incoming_ = false;
  // From initialize_adopted until recover_run_state has ended.
  struct Adoption {
    bool is_sending_externally = false;
    // Set by continue_after_adoption.
    Future<bool> may_run;
  };
  std::optional<Adoption> adoption_;
  // Set on a destination until the guest has been told to run.
  bool needs_cont_ = false;
  // From initialize_started until the guest has run. Until then, the run state prelaunch is a client's pause.
  bool awaits_first_resume_ = false;
  // Set from the start of the memory copy until the end of the handoff.
  bool is_paused_by_client_ = false;
  Future<bool> memory_loaded_;
  TimePoint load_end_time_ = TimePoint::min();
  // Set on a source from precopy_memory until resume.
  std::unique_ptr<MemoryTransfer> transfer_;
  bool has_last_copy_diverged_ = false;
  // Set on a source from prepare_handoff until precopy_memory, if it cannot use a socket pair.
  std::unique_ptr<Listener> memory_listener_;
  // Only under libvirt.
  std::unique_ptr<ResumeGate> gate_;
  bool is_unblocking_libvirt_ = false;
  bool has_write_through_exports_ = false;
  // The disks of an external migration whose write caches are still to be turned off.
  std::vector<std::string> pending_write_through_disks_;
  // Of an incoming domain: the disks that QEMU has started with the write cache off.
  std::map<std::string, WriteThroughLevel> write_through_levels_;
  Future<bool> shutdown_started_;
  // From a power-off until a reset.
  bool is_powered_off_ = false;
  // Of the latest outgoing migration.
  std::shared_ptr<hypervisor::Interruptions> interruptions_;
  std::optional<TimePoint> adoption_time_;
  // Of the events STOP and SUSPEND.
  uint64_t stop_count_ = 0;
  // Of the commands that send_cont has sent.
  uint64_t cont_count_ = 0;
  // The value of stop_count_ when the guest was last known to run.
  std::optional<uint64_t> running_stop_count_;
  // Until then, the guest of a QEMU with ioeventfd and without a trace is assumed to run unless it has
  // reported a stop.
  TimePoint resume_grace_end_time_ = TimePoint::min();
  // Set if a failed request may have stopped the guest.
  Future<bool> request_failed_;
  // Set during an abort until QEMU has completed a cleanup that waits for the requests of a running guest.
  bool is_cleanup_pending_ = false;
  bool has_interrupted_requests_ = false;
  uint64_t interrupt_count_ = 0;
  // Of the latest interruption, BLOCK_IO_ERROR event or run state io-error.
  TimePoint last_failure_time_ = TimePoint::min();
  bool is_detached_ = false;
  // Set by delay_destruction.
  bool is_handed_off_ = false;
  // Restores the run state after a migration. It continues if resume times out.
  TaskScope abort_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu

#pragma once

#include "base/io/combinators.h"
#include "host/hypervisor/qemu/libvirt/domain_calls.h"
#include "host/hypervisor/qemu/libvirt/hidden_image_check.h"
#include "host/hypervisor/qemu/options.h"
#include "host/hypervisor/qemu/qemu_user.h"
#include "host/hypervisor/qemu/qemu_vm.h"

namespace handoff::qemu {

// What the VMs of one shard share. It outlives them.
struct DriverContext {
  Runtime& runtime;
  Options options;
  const LinkMonitor& links;
  std::optional<QemuUser> user;
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>(runtime);

  std::unique_ptr<Client> create_client() const {
    return std::make_unique<Client>(mailbox, options.libvirt_uri);
  }
};

// Returns function(session, arguments...), or kTimeout.
template <typename Function, typename... Arguments>
auto call_libvirt(Client& client, Function function, Arguments... arguments) {
  constexpr Duration kTimeout = 1min;
  return run_with_timeout(client.call([=](Session& session) { return function(session, arguments...); }),
                          kTimeout, "a call of libvirt");
}

// An adopted domain. libvirt and its clients may change it at any time, and this class publishes the result.
//
// Without a handoff disk it boots on no other host, so it needs no fencing: its process is then neither
// supervised nor killed by a failure of handoff-host.
class DomainVm final : public QemuVm {
 public:
  // `process` is detached. `client` has run the earlier calls about the domain.
  DomainVm(const DriverContext& context, hypervisor::VmConfig config, std::unique_ptr<Process> process,
           MonitorConnection monitor_connection, std::unique_ptr<Client> client);
  ~DomainVm() override;

  // A new object needs one of these calls. The second is for a guest whose earlier run deadline must be
  // replaced before the host's first report, and may block.
  Task<Result<>> initialize_disks() { return set_disks(get_config().disks); }
  Result<> initialize_disks_now();
  // Replaces initialize_incoming. It does not call libvirt, which may be waiting for its hook.
  Task<Result<>> initialize_destination();
  Task<std::string> wait_for_process_exit() { return get_process().wait_for_exit(); }
  // Follows initialize_new, initialize_started or initialize_adopted.
  void start_tracking(bool is_paused_for_restart = false);
  // A crash of the daemon may precede the first refresh, so the error policies are needed from the start.
  void record_error_policies(const std::vector<DomainDisk>& disks);
  void inherit_error_policies(const DetachedState& state) {
    can_retry_requests_ = !state.reports_disk_errors();
  }
  // Of an incoming copy: defines the domain on this host once it has resumed.
  void request_definition() { needs_definition_ = get_config().spec.qemu().domain().is_persistent(); }

  Task<Result<>> prepare_handoff(wire::VmSpec& spec) override;
  bool can_repeat_requests() const override;
  bool can_fail_requests(const std::string& disk_name) const override;
  Task<hypervisor::RequestQueue> query_request_queue() override;
  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override;
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override;
  Task<Result<>> send_final_memory() override;
  Task<Result<>> resume() override;
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  Task<Result<>> set_disks(std::vector<hypervisor::DiskAttachment> disks) override;
  Task<Result<wire::ChangeDomainResponse>> change_domain(wire::ChangeDomainRequest request) override;
  Result<> pin_until_change_ends() override;
  void handle_next_start() override;
  void set_end_cause(hypervisor::EndCause cause) override { end_cause_ = cause; }
  std::optional<Task<>> delay_destruction() override;
  Task<> wait_until_detachable() override;
  Task<> prepare_detach() override;
  Result<std::string> detach() override;
  std::string save_state() const override;

 private:
  // The source's side of a handoff, from prepare_handoff until resume.
  struct Departure {
    // The result of read_hardware that the destination has. Empty until prepare_handoff has ended.
    std::string hardware;
    std::map<std::string, std::string> active_nodes;
    // A change that may give the guest another image has started.
    bool has_image_change = false;
    // Set once a change has ended.
    Future<bool> changed;
    Future<TimePoint> stop_time;
  };

  DetachedState make_detached_state() const override;
  Result<> update_supervision();
  Task<Result<>> refresh_state();
  Task<Result<>> update_binding();
  Task<> refresh_network(wire::QemuSpec& reported);
  void refresh_disk_devices();
  // Returns the top block node of each device.
  Task<Result<std::map<std::string, std::string>>> list_active_nodes();
  // Sets departure_->changed if libvirt's domain differs from the destination's.
  Task<Result<>> compare_with_destination();
  void record_change_start();
  // Covers a block copy under a libvirtd that has not loaded the lock driver.
  void handle_job_event() override { record_change_start(); }
  Task<> watch_exit();
  Task<Result<>> check_no_block_job();
  Task<Result<>> pause_for_reconnection(Duration timeout);
  Task<> restore_connections();
  Task<Result<>> reconnect_disks();
  Task<Result<>> reconnect_idle_disks();
  Task<Result<>> reconnect_exports(std::function<bool(const std::string&)> is_selected);
  Task<> reconnect_unless_running();
  Task<Result<>> reconnect_and_continue();
  Task<> prepare_disk_activation() override;
  Task<> wait_for_incoming_job() override;
  Task<Result<>> release_domain();
  bool can_interrupt_requests() const override;
  bool can_retry_reads() const override;
  Task<Result<>> renegotiate_export(std::string export_name, GuestDevice device) override;

  const DriverContext& context_;
  const std::string uuid_;
  std::unique_ptr<Client> client_;
  std::vector<DomainDisk> handoff_disks_;
  HiddenImageCheck hidden_images_;
  std::optional<Departure> departure_;
  // The changes that may have given the guest another image, and those whose result a refresh has read. The
  // first may have begun under an earlier daemon.
  uint64_t started_change_count_ = 1;
  uint64_t observed_change_count_ = 0;
  Condition change_started_;
  // QEMU stops the guest after a failed request of any handoff disk.
  bool can_retry_requests_ = true;
  bool needs_definition_ = false;
  bool is_supervised_ = false;
  bool is_paused_for_reconnection_ = false;
  bool is_detach_prepared_ = false;
  bool is_detached_ = false;
  bool is_released_ = false;
  bool has_guest_exited_ = false;
  std::optional<hypervisor::EndCause> end_cause_;
  Future<hypervisor::VmExit> exit_;
  TaskScope tracking_;
  TaskScope exit_watch_;
};

}  // namespace handoff::qemu

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/identifiers.h"
#include "base/common/names.h"
#include "base/common/result.h"
#include "base/io/network.h"
#include "base/io/sync.h"
#include "host/hypervisor/memory_link.h"
#include "host/hypervisor/run_deadline.h"
#include "protocol/domain_pin.h"
#include "protocol/host.pb.h"
#include "protocol/memory.pb.h"

namespace handoff::hypervisor {

struct DiskAttachment {
  std::string disk_name;
  VolumeId volume_id;
  uint64_t size = 0;
  // 0 without a base image.
  uint64_t base_size = 0;
  std::string socket_path;
  std::string export_name;
};

// The exports that the definition of an externally managed domain names, whichever disks it has.
struct ExportBinding {
  std::string socket_path;
  AttachmentId attachment_id;
};

// disk_index is 0 for all disks of an adopted domain.
inline std::string format_export_name(const std::string& disk_name, size_t disk_index,
                                      AttachmentId attachment_id) {
  return fmt::format("{}.{}.{:016x}", disk_name.substr(0, kMaxNameLength), disk_index, attachment_id);
}

// The steps, in order, in which libvirt starts an externally managed VM, or the incoming VM of an external
// migration.
struct ExternalStart {
  // Set by libvirt's hook, before the driver is called or later.
  Future<std::string> offered_definition;
  // Set by the driver: the definition with this host's disks.
  Future<std::string> accepted_definition;
  // Set by the hook, which then keeps libvirt waiting until the driver's call has returned. True if libvirt
  // will not resume the guest of an external migration.
  Future<bool> process_started;
  // Set by the hook if libvirt gives a boot up.
  Future<bool> abandoned;
  // After that call, disk requests wait for the commit. A hypervisor issues the first when it is told to
  // resume, if a disk has an image format whose metadata it must read again.
  Future<bool> disk_request_held;

  // Returns process_started once libvirt has started the process of `definition`.
  Task<bool> start_process(std::string definition) const {
    accepted_definition.set_value(std::move(definition));
    return process_started.wait();
  }
};

struct VmConfig {
  wire::VmSpec spec;
  std::vector<DiskAttachment> disks;
  // For boot_vm: the ownership epoch, which is higher at every later boot on any of the disks.
  Epoch epoch;
  // Answers the hypervisor's pending disk requests with an error, after which it repeats them. No data is
  // discarded. A read fails with kNoSpace. The requests of other NBD clients continue.
  std::function<void()> interrupt_requests;
  // Already set when the driver is called.
  std::shared_ptr<RunDeadline> run_deadline;
  // For a VM whose definition changes while it runs.
  std::function<void(const wire::VmSpec&)> publish_spec;
  std::function<bool(const std::string& export_name)> has_used_connection;
  // While true, the exports make every write durable before they acknowledge it.
  std::function<void(bool)> set_write_through;
  std::function<void(const std::string& export_name)> close_connections;
  // Affects only new connections, and is permanent.
  std::function<void(const std::string& export_name)> refuse_connections;
  // For boot_vm: the pin that the acquisition has inherited.
  wire::DomainPin inherited_pin;
  // See OwnershipGroup.
  std::function<void(wire::DomainPin)> set_pin;
  std::function<Task<Result<>>()> wait_for_pin_commit;
  // Present if libvirt starts the process.
  std::optional<ExternalStart> external_start;
  // Like interrupt_requests, for a hypervisor that would report a failed read to the guest. Reads continue.
  std::function<void()> interrupt_writes;
  // For a command that stops the guest until its queued requests have completed: the disks' rate limits delay
  // none while the result exists.
  std::function<std::shared_ptr<const void>()> suspend_rate_limits = [] { return nullptr; };
  // Of `disks`.
  ExportBinding export_binding;
};

// The disk requests that a guest has submitted and that have not completed.
struct RequestQueue {
  // By disk index. A missing disk has none.
  std::map<size_t, uint64_t> request_counts;
  // Whether they can become part of the guest's state at the stop. Otherwise the pause waits for all of them.
  bool can_be_saved = true;
};

// The intervals of a memory copy in which the hypervisor kept the guest from running.
struct Interruptions {
  // Of those that have ended.
  Duration longest_duration{};
  // Of one that has not ended, or that runs into the stop.
  std::optional<TimePoint> start_time;
};

struct PrecopyOptions {
  // It also enforces the bandwidth limit. It stays open until the driver closes it or the handoff ends.
  std::shared_ptr<MemoryLink> memory_link;
  Duration pause_deadline{};
  Duration converge_timeout{};
  // Updated by the driver.
  std::shared_ptr<Interruptions> interruptions = std::make_shared<Interruptions>();
  // Present if libvirt copies the memory. stop_for_switchover sets it once libvirt may start.
  std::optional<Future<bool>> external_copy_allowed;
  // For a driver that chooses the time of the stop, and whose pause includes an I/O stall that runs into it:
  // ends the stalls that the disks' rate limits cause. Returns false if they delay no reply.
  std::function<bool()> release_oldest_limited_replies = [] { return false; };
  // Set by a driver for itself. A failure ends the copy before the pass that inactivates the disks' images.
  std::function<Result<>()> check_final_pass = [] { return Result<>(); };
};

struct VmExit {
  // The guest powered itself off, so it must not be restarted.
  bool is_guest_shutdown = false;
  std::string reason;
};

enum class EndCause { kStopped, kHandedOff };

// One copy of a VM on one host. Destruction kills it, unless detach() was called.
//
// A handoff calls precopy_memory, stop_for_switchover and send_final_memory on the source, and
// load_state, check_responsive and resume on the destination. To abort, it cancels whichever call is pending
// on the source, calls resume there, and destroys the destination's copy.
//
// An external migration has the same calls. Although libvirt also controls both copies, neither may run
// between the return of send_final_memory and a call of its resume.
class VirtualMachine {
 public:
  virtual ~VirtualMachine() = default;

  // Adds to `spec` what a destination needs in order to continue the running guest. kLimitExceeded refuses
  // the handoff.
  virtual Task<Result<>> prepare_handoff(wire::VmSpec& /*spec*/) { co_return {}; }
  // Runs during disk convergence. The guest must not stop before stop_for_switchover is called.
  virtual Task<Result<>> precopy_memory(PrecopyOptions options) = 0;
  // Sets stop_time as soon as the guest stops, to the start of its pause, which starts the pause
  // deadline. Returns the state for load_state once the guest has no disk request in flight.
  // kLimitExceeded means that memory does not converge.
  virtual Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) = 0;
  // Whether a read or write that fails after stop_time becomes part of the guest's state, and is repeated by
  // the copy that resumes. The errors are those of VmConfig::interrupt_requests.
  virtual bool can_repeat_requests() const { return false; }
  // If false, the disk's requests are served at the stop and in an abort, however long they take.
  virtual bool can_fail_requests(const std::string& /*disk_name*/) const { return true; }
  // For a hypervisor that sends only a part of the guest's queue to the host. It has no timeout.
  virtual Task<RequestQueue> query_request_queue() { co_return RequestQueue(); }
  // Runs during Release, and returns when the destination has all guest memory.
  virtual Task<Result<>> send_final_memory() { co_return {}; }

  // Returns when the guest is ready to run. It must not run before resume.
  virtual Task<Result<>> load_state(std::string state) = 0;
  // Fails or hangs if resume would. A destination calls it just before the point of no return.
  virtual Task<Result<>> check_responsive() = 0;
  // Returns when the pause has ended. On a guest that is running, it only ends the memory transfer.
  // On a source, kTimeout means that the hypervisor does not answer. The VM then resumes once it does.
  virtual Task<Result<>> resume() = 0;

  // Fails unless this host passes the packets of each of the guest's network devices. kUnavailable means that
  // the cause is expected to end by itself. It does not wait.
  virtual Result<> check_network() const { return {}; }
  // Of the process that sends the guest's disk requests. See Stream::get_peer_process_id.
  virtual int get_process_id() const { return 0; }

  // Of a source: the most memory channels that it can use, or 0 if it sends no memory.
  virtual uint32_t get_memory_channel_count() const { return 0; }
  // Of an incoming VM: prepares it for at most max_channel_count channels. 0 comes from a source that sends
  // no memory, and from version 0.2.0, which uses one channel.
  virtual Task<Result<MemoryListener>> listen_for_memory(uint32_t /*max_channel_count*/) {
    co_return MemoryListener();
  }
  // Returns a measurement that is at most some seconds old.
  virtual wire::MemoryUsage get_memory_usage() const { return {}; }
  // Of a source, from precopy_memory until resume.
  virtual wire::MemoryProgress get_memory_progress() const { return {}; }
  // Of a copy that has resumed as a destination: returns how much later its guest served the network again,
  // or 0 if that is unknown. It returns within 2 s of the resume.
  virtual Task<Duration> wait_for_response_delay() { co_return Duration(); }
  // Adds to `spec` what this copy chose and what the next host must reproduce.
  virtual void complete_spec(wire::VmSpec& /*spec*/) const {}
  // Sets vm_condition and vm_reason.
  virtual void add_condition(wire::GroupStatus& /*status*/) const {}
  // Returns the hypervisor's most recent error messages as one line.
  virtual std::string read_error_output() const { return ""; }
  // Gives the guest the size of `disk`, whose export has grown. By default, it gets that at its next boot.
  virtual Task<Result<>> resize_disk(DiskAttachment /*disk*/) { co_return {}; }
  // Asks the guest to shut down, and does not wait for it. kUnavailable means that a handoff has stopped it.
  // check_command must succeed immediately before the first step that has an effect.
  virtual Task<Result<>> press_power_button(std::function<Result<>()> /*check_command*/) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the VM's driver has no power button");
  }
  // Returns when the guest has shut down or its process has ended.
  virtual Task<VmExit> wait_for_exit() = 0;
  // Returns a bounded amount of this copy's console output, from byte `offset` or from
  // get_console_start_offset(), whichever is higher.
  virtual Task<Result<std::string>> read_console(uint64_t offset) = 0;
  virtual uint64_t get_console_start_offset() const { return 0; }
  // See ReadConsoleResponse.
  virtual uint64_t get_console_id() const { return 0; }
  // Replaces VmConfig::disks.
  virtual Task<Result<>> set_disks(std::vector<DiskAttachment> /*disks*/) { co_return {}; }
  virtual Task<Result<wire::ChangeDomainResponse>> change_domain(wire::ChangeDomainRequest /*request*/) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the VM is not an adopted libvirt domain");
  }
  // The hypervisor is about to give the guest another image. Sets the pin, keeps it until the result of that
  // change is known, and aborts an outgoing handoff. After a failure, the change must not happen.
  virtual Result<> pin_until_change_ends() { return {}; }
  // libvirt is starting the domain again, and answers no call meanwhile. If the process has ended,
  // wait_for_exit no longer waits for the cause.
  virtual void handle_next_start() {}
  // Precedes a destruction whose cause is not a failure.
  virtual void set_end_cause(EndCause /*cause*/) {}
  // The next two precede detach, while the disks are still served. The first may wait for any time while the
  // guest runs, and undoes an earlier call of the second, which may pause the guest.
  virtual Task<> wait_until_detachable() { co_return; }
  virtual Task<> prepare_detach() { co_return; }
  // Lets the guest outlive this process, and returns the argument for Hypervisor::adopt_vm.
  // Fails if the driver's guests cannot do that.
  virtual Result<std::string> detach() = 0;
  // An upper bound of the size of detach()'s result, or nullopt if detach() fails for this driver.
  virtual std::optional<uint64_t> get_max_detached_state_size() const { return std::nullopt; }
  // Returns the argument for Hypervisor::adopt_vm if the daemon ended now without a call of detach. It is
  // empty if the guest could not continue then.
  virtual std::string save_state() const { return ""; }
  // `observer` is called when an earlier result of save_state must no longer be used.
  void set_state_observer(std::function<void()> observer) { state_observer_ = std::move(observer); }
  // Follows adopt_vm once this host owns the disks again, or is their new owner. Until then, a guest that a
  // handoff has stopped must not run. It ends the earlier daemon's memory transfer, and does not wait.
  virtual void continue_after_adoption() {}
  // Of the source of a completed handoff. If it returns a task, this object must exist until that has ended,
  // and calls no function of its VmConfig any more.
  virtual std::optional<Task<>> delay_destruction() { return std::nullopt; }

 protected:
  void notify_state_observer() const { state_observer_(); }

 private:
  std::function<void()> state_observer_ = [] {};
};

// A driver. Each shard of a host has its own instance, which outlives its VMs.
class Hypervisor {
 public:
  virtual ~Hypervisor() = default;

  virtual Task<Result<std::unique_ptr<VirtualMachine>>> boot_vm(VmConfig config) = 0;
  virtual Task<Result<std::unique_ptr<VirtualMachine>>> create_incoming_vm(VmConfig config) = 0;
  // A failure ends the guest. A cancellation leaves it detached.
  virtual Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig config,
                                                                 std::string detached_state) = 0;
  virtual Task<Result<wire::InspectDomainResponse>> inspect_domain(wire::InspectDomainRequest /*request*/) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the driver has no libvirt domains");
  }
  virtual Task<Result<>> bind_domain(wire::BindDomainRequest /*request*/, ExportBinding /*binding*/) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the driver has no libvirt domains");
  }
};

}  // namespace handoff::hypervisor

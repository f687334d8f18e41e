#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/io/sync.h"
#include "tests/support/fleet/disk_oracle.h"

namespace handoff::sim {

class Guest;
class Node;

// The controller's segment size: a disk has one log for each segment.
inline constexpr uint64_t kDiskSegmentSize = 32 * kGiB;

struct GuestOptions {
  // The first five are fixed when the VM is created.
  size_t disk_count = 1;
  size_t logs_per_disk = 1;
  bool has_base_image = true;
  // The guest uses one region at the start of each disk, and one across each segment boundary.
  uint64_t region_size = 256 * kKiB;
  // The size of each disk after its last region.
  uint64_t trailing_size = 0;

  // With 0, the guest issues no requests by itself.
  size_t queue_depth = 2;
  // A request that reaches the end of its region can be smaller.
  uint64_t min_request_size = 0;
  uint64_t max_request_size = 16 * kKiB;
  // Between two requests of one queue slot. It is much shorter during a handoff.
  Duration max_request_interval = 20ms;
  // Between two additional reads of the first sector.
  Duration max_cache_hit_interval = 400ms;
  double flush_share = 0.05;
  // Of the requests other than flushes.
  double read_share = 0.5;
  // Of the writes.
  double discard_share = 0.05;
  double fua_share = 0.05;
  // If nonzero, each request is a write of this many zeroes after the last region, which trailing_size must
  // hold. Like QEMU, the guest splits it into consecutive NBD requests.
  uint64_t zeroing_size = 0;
  // A copy that does not run also reads: an incoming one fills its cache early, and a stopped one shows
  // whether its host still serves it.
  bool reads_while_stopped = true;
  Duration precopy_duration = 2ms;
  // Sent through the memory stream after admission and before the stop, as QEMU does.
  uint64_t memory_size = 0;
  // Like QEMU, the guest then sends at most 16 requests of a disk at once, and accepts their failure once it
  // has stopped for a handoff.
  bool can_repeat_requests = false;
  // QEMU sends 48 KiB of state in the pause for each failed request, by default at 1 Gbit/s.
  Duration request_save_duration = 400us;
  // Until it stops, a guest that can repeat requests needs this long for each, one at a time.
  Duration submission_duration{};
  // Like a QEMU with ioeventfd and without a trace, the hypervisor reports the stop only once the queued
  // requests have completed.
  bool reports_stop_late = false;
  // From the call of resume until an incoming copy runs.
  Duration incoming_resume_duration{};
  // The source's final pass takes this long, and so does the destination's load.
  Duration final_memory_duration = 1ms;
  // Between two steps of libvirt in an external migration.
  Duration max_libvirt_delay = 2ms;
  // Of libvirt giving up after the last byte of memory.
  double libvirt_failure_probability = 0;
  // Of each hypervisor step whose failure must only abort the handoff.
  double step_failure_probability = 0;
  // Of a boot and of a resume, whose failure ends the guest.
  double start_failure_probability = 0;
};

// One uninterrupted execution of a VM: resume_count increases whenever its saved state is resumed.
struct ExecutionId {
  uint64_t boot_epoch = 0;
  uint64_t resume_count = 0;
};

struct CommandCounts {
  uint64_t sent_count = 0;
  uint64_t answered_count = 0;
};

// The events of one external migration, which libvirt and the two hypervisors exchange.
struct LibvirtJob {
  Future<bool> copy_started;
  Future<bool> state_sent;
  // True if libvirt's cont waits at the destination's resume gate, and false if libvirt kills that copy.
  Future<bool> finished;
};

// Everything that is known about one VM. It is outside the nodes, so it survives their faults.
// It checks P4: a saved state is resumed at most once, only the newest execution is served, and no two boots
// execute at once.
class VmOracle {
 public:
  VmOracle(std::string vm_name, GuestOptions guest_options, uint64_t first_disk_id);

  ExecutionId record_boot(uint64_t epoch, const std::string& host_name);
  ExecutionId record_resume(ExecutionId saved);
  // The next boot must find every write that has been acknowledged so far.
  void require_acknowledged_writes();
  // A stop or a deletion has succeeded, and no start is pending. No copy may execute until
  // record_start_request.
  void record_stop();
  void record_start_request() { must_stay_stopped_ = false; }
  // The VM has been deleted, and gets a new disk, whose epochs start again.
  void record_epoch_restart();
  bool is_latest_boot(ExecutionId id) const;
  bool is_latest_execution(ExecutionId id) const;
  // Reports a violation if copies of two boots are executing, or a copy of a stopped VM is.
  void check_single_execution();
  size_t get_boot_count() const { return resume_counts_.size(); }

  // Keeps the first violation.
  void report_violation(const std::string& description);
  const Result<>& get_verdict() const { return verdict_; }

  // At the VM's creation.
  uint64_t get_disk_size() const;
  ByteRange get_region(size_t region_index) const;
  // The parts of the regions below used_sizes[disk_index].
  std::vector<ByteRange> list_regions(size_t disk_index) const;

  const std::string name;
  GuestOptions options;
  std::vector<DiskOracle> disks;
  // For each disk, without trailing_size. A successful resize, revert or clone changes it.
  std::vector<uint64_t> used_sizes;
  // The copies that exist, in creation order.
  std::vector<Guest*> guests;
  uint64_t completed_request_count = 0;
  Duration max_request_latency{};
  // The final check then starts the VM instead of expecting the controller to do so.
  bool is_stopped_by_operator = false;
  // One operator starts and stops it at will. No fault selects it, and check_recovery allows its reboots.
  bool is_reserved = false;
  CommandCounts deletions;
  // The deletions that had been answered before a successful start was sent.
  uint64_t superseded_deletion_count = 0;
  // Where the latest execution has started.
  std::string last_host_name;
  // A boot on these hosts may be unknown to the controller, whose lease then does not exclude it.
  std::set<std::string> bypassed_host_names;
  // The results of VirtualMachine::check_network, by host name.
  std::map<std::string, Error> network_faults;
  // Notified when a hypervisor starts a step of a handoff, on last_step_node.
  Condition step_started;
  Node* last_step_node = nullptr;
  // Called when a copy has been added to `guests`, and for each boot.
  std::function<void()> on_guest_created = [] {};
  std::function<void(uint64_t epoch, const std::string& host_name)> on_boot = [](auto&&...) {};
  // Called when an incoming copy has loaded the source's state, and when it resumes as the latest execution.
  std::function<void(const std::string& host_name)> on_state_loaded = [](auto&&) {};
  std::function<void()> on_migrated = [] {};
  // Whether a request that took `latency` may fail with kNoSpace.
  std::function<bool(Duration latency)> accepts_no_space = [](Duration) { return true; };
  // The latest one.
  LibvirtJob libvirt_job;

 private:
  // The key is the epoch of a boot plus epoch_offset_.
  std::map<uint64_t, uint64_t> resume_counts_;
  uint64_t epoch_offset_ = 0;
  uint64_t last_bypassing_epoch_ = 0;
  bool must_stay_stopped_ = false;
  Result<> verdict_;
};

// The key is the VM's name.
using VmOracles = std::map<std::string, VmOracle>;

}  // namespace handoff::sim

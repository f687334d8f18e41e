#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "host/attachment/access_control.h"
#include "host/attachment/exported_disk.h"
#include "host/attachment/run_lease.h"

namespace handoff::attachment {

// The disks, NBD exports and optional VM of a group, from its opening on this host until its removal.
// Requests are held until the access mode is set. Destruction kills the VM and discards dirty data.
class Attachment {
 public:
  // Export names contain attachment_id, so that a client of an earlier attachment cannot reconnect.
  // Precondition: `layout` passed wire::validate_layout.
  Attachment(const Environment& environment, const wire::GroupLayout& layout, AttachmentId attachment_id);
  ~Attachment();
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;

  AttachmentId get_id() const { return attachment_id_; }
  const Environment& get_environment() const { return environment_; }
  AccessControl& get_access() { return access_; }
  DiskSet& get_disks() const { return access_.get_disks(); }
  ownership::OwnershipGroup& get_ownership() const { return get_disks().get_ownership(); }
  RunLease& get_run_lease() { return run_lease_; }
  const RunLease& get_run_lease() const { return run_lease_; }
  std::vector<std::string> get_nbd_uris() const;
  // The layout and the VM.
  wire::OpenGroupRequest get_definition() const;
  size_t count_unconnected_disks() const;
  std::string get_disk_name(size_t index) const {
    return index < exports_.size() ? exports_[index].disk_name : "";
  }
  const DiskLimiter& get_limiter(size_t disk_index) const {
    return devices_.at(exports_[disk_index].export_name).account->limiter;
  }

  // Adopts the newer memberships, addresses and rate limits of `layout`, which passed wire::validate_layout.
  void update_layout(const wire::GroupLayout& layout);
  // See DiskLimiter.
  void clear_burst_credit();

  // Replaces the disks by those that an earlier process has left in the cache region. It must directly follow
  // the construction, and DiskSet::reacquire_after_crash comes next. It fails like claim_recovered_group.
  Result<ownership::RestartState> restore_disks();
  // `observer` is called during replace_disks, while the next process could restore both the old and the new
  // disks. get_definition already returns the new ones.
  void set_layout_observer(std::function<void()> observer) { layout_observer_ = std::move(observer); }
  // After a failed incoming handoff: replaces the disks by unowned, empty ones, and keeps the connections.
  void reset_to_incoming();
  // Fails if a disk that `layout` lacks has a client.
  Result<> check_removed_disks_are_unused(const wire::GroupLayout& layout) const;
  // Keeps the connections to the disks that both sets have, and their cached blocks. Precondition: the
  // requests are quiesced, and every write has committed. promised_epoch is the result of their
  // probe_promised_epoch.
  void replace_disks(std::shared_ptr<DiskSet> disks, Epoch promised_epoch);
  // Must follow replace_disks, and may be repeated. Precondition: the group has a VM.
  Task<Result<>> pass_disks_to_vm() { return vm_->set_disks(exports_); }
  // Closes the connections and cancels their requests.
  void remove_exports();

  // Null for a standalone disk.
  hypervisor::VirtualMachine* get_vm() const { return vm_.get(); }
  const std::optional<wire::VmSpec>& get_vm_spec() const { return vm_spec_; }
  // Adds the condition and the machine of the VM, if there is one. It reads status.is_vm_running.
  void add_vm_status(wire::GroupStatus& status) const;
  Task<Result<>> boot_vm(wire::VmSpec spec, std::optional<hypervisor::ExternalStart> external_start);
  Task<Result<>> create_incoming_vm(wire::VmSpec spec,
                                    std::optional<hypervisor::ExternalStart> external_start);
  Task<Result<>> adopt_vm(wire::VmSpec spec, std::string detached_state);
  // libvirt's lock driver cannot tell the first resume of a process from a change. True for its first call
  // during boot_vm, which needs no pin: if that was a change, the guest does not run before a second call.
  bool consume_first_resume() { return !vm_ && std::exchange(is_first_resume_expected_, false); }
  // See VirtualMachine::resize_disk. Precondition: the group has a VM.
  Task<Result<>> resize_guest_disk(std::string disk_name);
  // Precondition: no call on the VM is in progress.
  void destroy_vm() { vm_.reset(); }
  // Likewise, but the driver may keep the stopped process for some seconds.
  void release_handed_off_vm();

  // For a guest that has stopped and can repeat requests: fails those of its hypervisor that would extend its
  // pause, until the access mode changes. Those of other clients wait. Must be cancelled by then. From
  // max_end_time on, it fails all. Each failed request adds saved_request_duration to the pause.
  Task<> reject_slow_requests(TimePoint max_end_time, Duration saved_request_duration);

  // Of the handoff that brought the group here, until it resumed. 0 if that is unknown.
  Duration get_incoming_pause() const { return incoming_pause_; }
  void set_incoming_pause(Duration pause) { incoming_pause_ = pause; }

 private:
  struct ExportDevices {
    std::shared_ptr<DiskAccount> account;
    std::shared_ptr<ExportedDisk> for_hypervisor;
    std::shared_ptr<ExportedDisk> for_other_clients;
  };

  std::vector<hypervisor::DiskAttachment> list_exports(const wire::GroupLayout& layout) const;
  void update_exports();
  void apply_rate_limits(const wire::GroupLayout& layout);
  void register_hypervisor();
  void observe_storage_lease();
  void interrupt_requests();
  bool can_fail_requests(const hypervisor::DiskAttachment& disk) const;
  void fail_requests(RequestKind kind);
  template <typename Factory>
  Task<Result<>> create_vm(wire::VmSpec spec, Factory create);

  const Environment& environment_;
  AttachmentId attachment_id_;
  RunLease run_lease_;
  AccessControl access_;
  std::vector<hypervisor::DiskAttachment> exports_;
  // The key is the export's name.
  std::map<std::string, ExportDevices> devices_;
  std::function<void()> layout_observer_ = [] {};
  Duration incoming_pause_{};
  bool is_first_resume_expected_ = false;
  std::optional<wire::VmSpec> vm_spec_;
  std::unique_ptr<hypervisor::VirtualMachine> vm_;
};

}  // namespace handoff::attachment

#pragma once

#include "controller/vm/close_sender.h"
#include "controller/vm/ownership_authority.h"
#include "controller/vm/restart_planner.h"

namespace handoff::controller {

// Exclusive access to a group that exists. No migration starts while it is held.
class GroupLock {
 public:
  GroupLock(Inventory& inventory, KnownEnds& known_ends, std::shared_ptr<Group> group,
            Semaphore::Permit permit)
      : inventory_(inventory),
        known_ends_(known_ends),
        group_(std::move(group)),
        permit_(std::move(permit)) {}
  GroupLock(GroupLock&&) = default;
  ~GroupLock();

  Group& operator*() const { return *group_; }
  Group* operator->() const { return group_.get(); }

 private:
  Inventory& inventory_;
  KnownEnds& known_ends_;
  std::shared_ptr<Group> group_;
  Semaphore::Permit permit_;
};

// A command waits for a lease to expire, and not for the TakeoverGate's grace periods. It ignores
// reservations.
enum class StartCause { kCommand, kReconciliation };

// Precondition: `record` has the disk.
inline void erase_disk_name(stored::Group& record, const std::string& disk_name) {
  record.mutable_disks()->erase(std::find(record.disks().begin(), record.disks().end(), disk_name));
}

// Opens and closes groups on hosts. Every method that takes a Group& requires its lock.
class GroupManager {
 public:
  GroupManager(const TermContext& context, HostClient& host_client, OwnershipAuthority& authority,
               RestartPlanner& restart_planner);

  // Returns the VMs whose owner refresh_group has found to lack them since the last call. No report shows
  // that later.
  Task<std::vector<GroupId>> wait_for_lost_vms();

  // Passes on the error of `group`. Fails with kNotFound if the group is erased during the wait, and with
  // kFailedPrecondition if it is migrating, or still locked after `timeout`.
  Task<Result<GroupLock>> lock_group(Result<std::shared_ptr<Group>> group,
                                     std::optional<Duration> timeout = std::nullopt);
  // Also locks a migrating group. The caller must end the migration before it commands a host.
  Task<Result<GroupLock>> lock_migrating_group(Result<std::shared_ptr<Group>> group,
                                               std::optional<Duration> timeout = std::nullopt);

  // Updates the record from fresh statuses of the hosts that may have the group: the highest epoch wins.
  // Returns the owner's status, if it answered. The group's migration may call this without the lock.
  Task<std::optional<wire::GroupStatus>> refresh_group(Group& group);

  // Succeeds if the group is detached, or if its owner answers.
  Task<Result<>> check_owner_answers(Group& group);

  // Makes the recorded owner refuse every earlier close, and withdraws any open that could displace it.
  // Returns its status, or fails unless it still has the group.
  Task<Result<wire::GroupStatus>> confirm_owner(Group& group);

  // Whether the recorded owner has begun no close, and never will for an earlier request.
  Task<bool> withdraw_close(Group& group);
  // Whether the unanswered opens that went to host_name have had no effect, and never will.
  Task<bool> withdraw_open(Group& group, std::string host_name, bool is_incoming);
  // Likewise for a deleted host, which may only be paused. The error says why an open may have an effect.
  Task<Result<>> withdraw_open_of_deleted_host(Group& group, std::string host_name, bool is_incoming);

  // Checks the host and reserves its capacity before the first suspension. kPending means that the request
  // may still take effect, until the ownership log has a later record. It has none after any other error.
  // The last argument is that of wire::OpenGroupRequest.
  Task<Result<wire::GroupStatus>> open_group(Group& group, std::string host_name, wire::OpenMode mode,
                                             std::optional<AttachmentId> libvirt_attachment_id = {});
  // Starts the VM unless a live owner has it. If host_name is empty, it prefers the VM's last host, and tries
  // others if that fails. kPending is that of open_group.
  Task<Result<>> start_vm(Group& group, std::string host_name, StartCause cause,
                          std::optional<AttachmentId> libvirt_attachment_id = {});

  // Reads an adopted domain from the libvirt of host_name.
  Task<Result<wire::InspectDomainResponse>> inspect_domain(const Group& group, std::string host_name);
  // Fails unless the recorded definition of an adopted domain has the images that its guest has last written
  // to. It waits up to `timeout` for a running domain's change to be recorded.
  Task<Result<>> check_disk_graph(Group& group, Duration timeout);
  // Stores the definition and the size that a host has reported.
  Result<> record_domain(Group& group, const wire::VmSpec& reported);

  // Sends `request` to the group's owner, with a new generation. kPending means that it may still take
  // effect.
  template <typename Request, typename Response>
  Task<Result<Response>> call_owner(Group& group, const rpc::Method<Request, Response>& method,
                                    std::type_identity_t<Request> request, Duration timeout) {
    bool has_answer = false;
    Result<Response> response = co_await host_client_.call_group(group, group.record.owner().host(), method,
                                                                 std::move(request), timeout, &has_answer);
    if (!response && (!has_answer || is_transient(response.error()))) {
      response.error().code = ErrorCode::kPending;
    }
    co_return response;
  }
  // Gives the group's owner the disks of `record`, and records its new epoch. Returns the ends of the removed
  // disks' logs, if the host knows them. kPending is that of call_owner.
  Task<Result<ownership::FinalPositions>> send_disks(Group& group, stored::Group record);

  Task<Result<>> close_on_host(Group& group, std::string host_name, bool discard_if_full = false);
  // Ends the ownership, also that of a crashed host, and withdraws unanswered opens. Incoming exports remain.
  Task<Result<>> detach_group(Group& group, bool discard_if_full = false,
                              GracePeriods grace_periods = GracePeriods::kApply);
  // Whether the recorded owner answers that it has ended the guest, and is flushing or detaching the disks.
  Task<bool> is_closing(const Group& group);
  // Withdraws an open of a restart that the returning owner has made unnecessary.
  Task<> resolve_unanswered_open(Group& group);
  Task<Result<>> adopt_unknown_detachment(Group& group) { return authority_.adopt_unknown_detachment(group); }

  void add_standalone_group(const std::string& disk_name);
  // Checks the disk list, and the name and size of the VM.
  Result<> validate_new_group(const stored::Group& record) const;
  // Replaces the standalone groups of record.disks by `record`. Fails unless their ownership logs are
  // deleted.
  Result<std::shared_ptr<Group>> merge_groups(stored::Group record);
  // Moves a detached disk into the record of an adopted domain, and calls on_added in the same batch. It
  // sends nothing to the domain's host. After a failure the disk is still standalone.
  Task<Result<>> add_disk(Group& group, Group& standalone, std::function<void()> on_added);
  // Makes the disk standalone. Precondition: the group's epoch has started without the disk, or has ended.
  void remove_disk(Group& group, const std::string& disk_name, const ownership::FinalPositions& ends);
  // Replaces the group by one group for each disk. Precondition: its ownership log is deleted.
  void split_group(Group& group);

 private:
  Task<Result<GroupLock>> acquire_lock(std::shared_ptr<Group> group);
  Task<bool> may_have_ended_owner(Group& group);
  Task<Result<>> fetch_domain(Group& group);
  Task<Result<>> fetch_stopped_domain(Group& group);
  // In group_manager_pin.cc, like check_disk_graph.
  Task<Result<wire::DomainPin>> refresh_pin(Group& group);
  // Returns the host that must boot the VM: requested_host, which may be empty, or that of its pin.
  Task<Result<std::string>> apply_pin(Group& group, std::string requested_host);
  Task<Result<>> fetch_moved_definition(Group& group, std::string host_name);
  Task<Result<wire::GroupStatus>> send_open(Group& group, std::string host_name, wire::OpenMode mode,
                                            std::optional<AttachmentId> libvirt_attachment_id);
  Task<Result<wire::GroupStatus>> wait_for_open(Group& group, std::shared_ptr<Host> host,
                                                wire::OpenGroupRequest request);
  Task<std::optional<wire::GroupStatus>> wait_for_reported_open(const Group& group, const Host& host,
                                                                TimePoint deadline);
  Task<Result<wire::OpenMode>> select_start_mode(Group& group, StartCause cause);
  Result<std::string> select_start_host(const Group& group, StartCause cause) const;
  Result<std::string> select_any_host(const Group& group, const PlacementHints& hints) const;

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  OwnershipAuthority& authority_;
  RestartPlanner& restart_planner_;
  std::vector<GroupId> lost_vm_ids_;
  Condition vm_lost_;
  CloseSender close_sender_{inventory_, host_client_, authority_.get_reader()};
};

}  // namespace handoff::controller

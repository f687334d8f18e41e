#include "host/group_recorder.h"

namespace handoff::host {

using namespace group_state;  // NOLINT(google-build-using-namespace)

void GroupRecorder::update_record() const { erase_unless_saved(refresh_record()); }

Result<> GroupRecorder::refresh_record() const {
  // A stop detaches the VM, and the last record remains right until the group has been flushed.
  if (store_ == nullptr ||
      (life_cycle_.is_in<Closing>() && life_cycle_.get_end_request() == EndRequest::kSuspend)) {
    return {};
  }
  return save_record(make_record());
}

void GroupRecorder::save_final_record(const std::optional<SuspendedGroup>& record) {
  erase_unless_saved(save_record(record));
  store_ = nullptr;
}

Result<> GroupRecorder::save_record(const std::optional<SuspendedGroup>& record) const {
  if (store_ == nullptr || !record) {
    erase_record();
    return {};
  }
  return store_->refresh_record(group_id_, record->SerializeAsString());
}

void GroupRecorder::erase_unless_saved(const Result<>& saved) const {
  if (!saved) {
    log_warning("the group would not survive a crash of the daemon: group_id={} error={}", group_id_,
                saved.error().message);
    erase_record();
  }
}

void GroupRecorder::erase_record() const {
  if (store_ != nullptr) {
    store_->erase_record(group_id_);
  }
}

std::optional<SuspendedGroup> GroupRecorder::make_record() const {
  SuspendedGroup record;
  const bool is_closing = life_cycle_.get_end_request() == EndRequest::kClose || life_cycle_.is_in<Closing>();
  const TimePoint run_deadline = attachment_.get_run_lease().get_deadline()->get_time();
  if (const auto* reopening = life_cycle_.find_state<Reopening>()) {
    record = reopening->suspended;
    *record.mutable_definition()->mutable_layout() = attachment_.get_ownership().get_layout();
    record.set_is_closing(record.is_closing() || is_closing);
    record.set_run_deadline_ns(run_deadline.time_since_epoch().count());
    return record;
  }
  *record.mutable_definition() = attachment_.get_definition();
  record.set_attachment_id(attachment_.get_id());
  const auto* receiving = life_cycle_.find_state<Receiving>();
  const bool is_resuming = receiving != nullptr && receiving->migration->is_resuming();
  if (!is_resuming && !life_cycle_.has_served()) {
    const bool has_incoming_clients =
        life_cycle_.is_in<Incoming>() || (receiving != nullptr && receiving->has_incoming_clients);
    record.mutable_definition()->set_mode(wire::OPEN_MODE_INCOMING);
    return has_incoming_clients && !is_closing ? std::optional(record) : std::nullopt;
  }
  if (is_resuming) {
    record.set_incoming_token(receiving->migration->get_id().destination_token());
  }
  record.set_is_live(true);
  record.set_is_closing(is_closing);
  record.set_epoch(attachment_.get_ownership().get_epoch());
  if (const hypervisor::VirtualMachine* vm = attachment_.get_vm()) {
    record.set_detached_vm_state(vm->save_state());
    // An incoming copy has no deadline yet, and may get one before the next record.
    if (!is_resuming) {
      record.set_run_deadline_ns(run_deadline.time_since_epoch().count());
    }
  }
  if (const migration::OutgoingMigration* outgoing = life_cycle_.get_outgoing()) {
    wire::StartMigrationRequest& request = *record.mutable_outgoing();
    request.set_migration_id(outgoing->get_id());
    request.mutable_layout()->set_group_id(group_id_);
    request.set_destination_host(outgoing->get_request().destination_host());
    request.set_destination_address(outgoing->get_request().destination_address());
    record.set_revoked_token(outgoing->get_revoked_token());
  }
  return record;
}

}  // namespace handoff::host

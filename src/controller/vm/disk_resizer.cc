#include "controller/vm/disk_resizer.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "controller/state/group_limits.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/stored_volumes.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentResizeCount = 16;
// The host first writes back the group's dirty data.
constexpr Duration kResizeTimeout = 2min;

}  // namespace

DiskResizer::DiskResizer(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
                         GroupManager& groups)
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      authority_(authority),
      groups_(groups),
      pending_resizes_("resize", kMaxConcurrentResizeCount, 10s,
                       std::bind_front(&DiskResizer::continue_resize, this)) {
  for (const auto& [name, disk] : inventory_.disks) {
    if (disk.record.is_resizing()) {
      pending_resizes_.enqueue(LogId(disk.record.volume().log_ids(0)));
    }
  }
}

Task<Result<>> DiskResizer::check_device_can_grow(const Group& group, std::string disk_name) {
  if (!group.record.vm().qemu().has_domain()) {
    co_return {};
  }
  const bool is_running = group.record.has_owner();
  const auto domain = co_await groups_.inspect_domain(
      group, is_running ? group.record.owner().host() : group.record.vm().qemu().domain().host_name());
  // The last host of a stopped VM may be gone.
  if (!domain && is_running) {
    co_return make_error(ErrorCode::kFailedPrecondition, "cannot read the devices of vm {}: {}",
                         group.get_name(), domain.error().message);
  }
  if (domain && domain->resize_blockers().contains(disk_name)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} cannot grow while {} in vm {}", disk_name,
                         sanitize_reason(domain->resize_blockers().at(disk_name)), group.get_name());
  }
  co_return {};
}

Task<Result<>> DiskResizer::resize_disk(Group& group, std::string disk_name, uint64_t size,
                                        CommandAttempt& attempt) {
  Disk& disk = inventory_.disks.at(disk_name);
  if (size < disk.record.volume().size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk {} cannot shrink: size={} current_size={}",
                         disk_name, size, disk.record.volume().size());
  }
  CO_RETURN_IF_ERROR(co_await groups_.check_owner_answers(group));
  CO_RETURN_IF_ERROR(check_is_not_sealing(inventory_, group));
  CO_RETURN_IF_ERROR(co_await check_device_can_grow(group, disk_name));
  if (size > disk.record.volume().size()) {
    CO_RETURN_IF_ERROR(check_has_no_incoming_export(group));
    CO_RETURN_IF_ERROR(co_await reserve_logs(group, disk, size));
    log_info("resizing a disk: disk={} size={} new_size={}", disk_name, disk.record.volume().size(), size);
  }
  {
    const auto batch = inventory_.begin_batch();
    attempt.claim_volume(get_disk_id(disk.record));
    const auto record = inventory_.edit_record(disk);
    if (size > record->volume().size()) {
      // A new log has a known end, and the next layout lets the owner append to it. That includes an
      // owner whose open has had no answer yet.
      if (may_have_owner(group.record)) {
        for (const LogId log_id : decode_ids<LogId>(record->reserved_log_ids())) {
          forget_known_end(*inventory_.edit_record(inventory_.logs.at(log_id)));
        }
      }
      record_disk_size(*record, size, decode_ids<LogId>(record->reserved_log_ids()));
      record->clear_reserved_log_ids();
    }
    record->set_is_resizing(true);
  }
  if (const Result<> application = co_await apply_size(group, disk); !application) {
    pending_resizes_.enqueue(LogId(disk.record.volume().log_ids(0)));
    co_return make_error(ErrorCode::kPending, "the new size of disk {} is recorded, but not applied yet: {}",
                         disk_name, application.error().message);
  }
  co_return {};
}

Task<Result<>> DiskResizer::adopt_stored_size(Disk& disk) {
  const stored::Volume& volume = disk.record.volume();
  if (const auto replies = co_await logs_.probe_log(LogId(volume.log_ids(0)));
      replies && check_size_is_current(build_volume_layout(inventory_, volume), *replies)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const StoredVolume stored,
                      co_await find_stored_volume(context_, VolumeId(volume.id())));
  const wire::VolumeLayout& overlay = stored.layout.overlay();
  if (overlay.size() <= volume.size()) {
    co_return {};
  }
  const auto added_logs = overlay.logs() | std::views::drop(volume.log_ids_size());
  for (const wire::LogLayout& log : added_logs) {
    inventory_.add_absent_servers(log.membership());
  }
  log_warning("adopted a size that the catalog had lost: disk={} size={} stored_size={}", disk.record.name(),
              volume.size(), overlay.size());
  const auto batch = inventory_.begin_batch();
  std::vector<LogId> added_log_ids;
  for (const wire::LogLayout& log : added_logs) {
    added_log_ids.emplace_back(log.log_id());
    add_log_record(disk, log);
  }
  record_disk_size(*inventory_.edit_record(disk), overlay.size(), added_log_ids);
  logs_.delete_reserved_logs(disk);
  co_return {};
}

// Precondition: every member has a record.
void DiskResizer::add_log_record(const Disk& disk, const wire::LogLayout& layout) {
  const LogId log_id{layout.log_id()};
  // A reserved log has one.
  if (inventory_.logs.contains(log_id)) {
    return;
  }
  Log& log = inventory_.logs[log_id];
  // set_membership stores it.
  stored::Log& record = Inventory::edit_without_saving(log);
  record.set_id(log_id);
  record.set_disk(disk.record.name());
  record.set_is_created(true);
  const Result<> stored = logs_.set_membership(log, layout.membership());
  HANDOFF_CHECK(stored, "cannot record the members of a log: log_id={}", log_id);
}

// The logs exist before the disk depends on them, so a failure here leaves it usable.
Task<Result<>> DiskResizer::reserve_logs(const Group& group, Disk& disk, uint64_t size) {
  const int added_count =
      count_volume_logs(size, disk.record.volume().segment_size(), wire::kMaxLogsPerDisk) -
      disk.record.volume().log_ids_size();
  if (added_count > 0) {
    CO_RETURN_IF_ERROR(check_group_fits(inventory_, group.record, added_count));
  }
  {
    const auto batch = inventory_.begin_batch();
    logs_.delete_reserved_logs(disk);
    stored::Log prototype;
    prototype.set_disk(disk.record.name());
    while (disk.record.reserved_log_ids_size() < added_count) {
      CO_ASSIGN_OR_RETURN(const LogId log_id, logs_.allocate_log(prototype));
      inventory_.edit_record(disk)->add_reserved_log_ids(log_id);
    }
  }
  Result<> creation = co_await logs_.create_logs(decode_ids<LogId>(disk.record.reserved_log_ids()));
  if (!creation) {
    logs_.delete_reserved_logs(disk);
  }
  co_return creation;
}

// Each branch acquires the group with the new layout, which commits the size to storage.
Task<Result<>> DiskResizer::apply_size(Group& group, Disk& disk) {
  if (group.record.has_owner()) {
    wire::ResizeDiskRequest request;
    *request.mutable_layout() = build_group_layout(inventory_, group.record);
    request.set_disk_name(disk.record.name());
    if (is_guard_enabled("resized_export")) {
      CO_RETURN_IF_ERROR(co_await groups_.call_owner(group, wire::kResizeDisk, request, kResizeTimeout));
    }
    co_await groups_.refresh_group(group);
  } else {
    CO_RETURN_IF_ERROR(co_await authority_.force_detachment(group));
  }
  inventory_.edit_record(disk)->clear_is_resizing();
  co_return {};
}

Task<Result<>> DiskResizer::continue_resize(LogId first_log_id) {
  const auto log = logs_.find_live_log(first_log_id);
  if (!log) {
    co_return {};
  }
  const std::string disk_name = (*log)->record.disk();
  // This fails, and is repeated, while the record needs a confirmation.
  CO_ASSIGN_OR_RETURN(const GroupLock group,
                      co_await groups_.lock_group(inventory_.find_disk_group(disk_name)));
  Disk& disk = inventory_.disks.at(disk_name);
  if (!disk.record.is_resizing()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await groups_.check_owner_answers(*group));
  co_return co_await apply_size(*group, disk);
}

}  // namespace handoff::controller

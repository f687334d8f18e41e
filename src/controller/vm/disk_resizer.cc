#include "controller/vm/disk_resizer.h"

#include "base/common/log.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentResizeCount = 16;
// The host first writes back the group's dirty data.
constexpr Duration kResizeTimeout = 2min;

}  // namespace

DiskResizer::DiskResizer(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
                         GroupManager& groups)
    : inventory_(context.inventory),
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

// Succeeds if the group is detached, or if its owner answers.
Task<Result<>> DiskResizer::check_owner(Group& group) {
  const auto owner_status = co_await groups_.refresh_group(group);
  const stored::Group& record = group.record;
  if (!owner_status && (is_attached(record) || record.is_abandoned())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} {} is owned by host {}, which does not serve it",
                         group.get_kind(), group.get_name(),
                         is_attached(record) ? get_attached_host(record) : record.last_host());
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
  CO_RETURN_IF_ERROR(co_await check_owner(group));
  if (size > disk.record.volume().size()) {
    if (!group.record.incoming().empty()) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "disk {} has an incoming export on host {}; transfer the disk or detach that export first",
          disk_name, group.record.incoming(0).host());
    }
    CO_RETURN_IF_ERROR(co_await reserve_logs(disk, size));
    log_info("resizing a disk: disk={} size={} new_size={}", disk_name, disk.record.volume().size(), size);
  }
  {
    const auto batch = inventory_.begin_batch();
    attempt.claim_volume(VolumeId(disk.record.volume().id()));
    const auto record = inventory_.edit_record(disk);
    if (size > record->volume().size()) {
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

// The logs exist before the disk depends on them, so a failure here leaves it usable.
Task<Result<>> DiskResizer::reserve_logs(Disk& disk, uint64_t size) {
  const int added_count =
      count_volume_logs(size, disk.record.volume().segment_size(), wire::kMaxLogsPerDisk) -
      disk.record.volume().log_ids_size();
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
    CO_RETURN_IF_ERROR(co_await groups_.call_owner(group, wire::kResizeDisk, request, kResizeTimeout));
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
  CO_RETURN_IF_ERROR(co_await check_owner(*group));
  co_return co_await apply_size(*group, disk);
}

}  // namespace handoff::controller

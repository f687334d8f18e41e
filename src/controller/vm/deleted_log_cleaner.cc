#include "controller/vm/deleted_log_cleaner.h"

#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentCheckCount = 64;

}  // namespace

DeletedLogCleaner::DeletedLogCleaner(const TermContext& context, LogManager& logs,
                                     OwnershipAuthority& authority, GroupManager& groups)
    : inventory_(context.inventory),
      logs_(logs),
      authority_(authority),
      groups_(groups),
      checks_("removal of a deleted ownership log", kMaxConcurrentCheckCount, 5s,
              std::bind_front(&DeletedLogCleaner::check_group, this)) {}

Task<Result<>> DeletedLogCleaner::check_group(GroupId group_id) {
  const auto group = inventory_.find_group(group_id);
  if (!group || !has_ownership_log(inventory_, (*group)->record)) {
    co_return {};
  }
  // Without the lock, so that the probe of a log without a quorum delays no command.
  const auto replies = co_await logs_.probe_log(LogId((*group)->record.ownership_log_id()));
  if (replies || replies.error().code != ErrorCode::kNotFound) {
    co_return {};
  }
  // The log's repair fails, and therefore requests another check.
  const auto lock = co_await groups_.lock_group(group);
  if (!lock || co_await groups_.refresh_group(**lock)) {
    co_return {};
  }
  co_return co_await authority_.drop_deleted_log(**lock);
}

}  // namespace handoff::controller

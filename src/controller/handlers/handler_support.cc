#include "controller/handlers/handler_support.h"

#include <charconv>

#include "base/common/names.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/confirmation.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/storage/volume_usage.h"

namespace handoff::controller {

Result<uint64_t> parse_page_token(const std::string& token) {
  uint64_t last_id = 0;
  if (std::from_chars(token.data(), token.data() + token.size(), last_id).ptr !=
      token.data() + token.size()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid page_token {}", quote_text(token));
  }
  return last_id;
}

Result<> check_limit(std::string_view field, uint64_t value, uint64_t max_value, ErrorCode code) {
  if (value > max_value) {
    return make_error(code, "{}={} exceeds the limit of {}", field, value, max_value);
  }
  return {};
}

Result<> validate_migration_options(const wire::MigrationOptions& options) {
  constexpr Duration kMaxDuration = 24h;
  RETURN_IF_ERROR(check_limit("pause_deadline_ns", options.pause_deadline_ns(), kMaxDuration.count()));
  RETURN_IF_ERROR(check_limit("converge_timeout_ns", options.converge_timeout_ns(), kMaxDuration.count()));
  return check_limit("hold_duration_ns", options.hold_duration_ns(), kMaxDuration.count());
}

std::string describe_log(const Inventory& inventory, const stored::Log& log) {
  if (log.is_catalog()) {
    return fmt::format("log {} of the catalog", log.id());
  }
  if (const auto group = inventory.find_group(GroupId(log.group_id()))) {
    return fmt::format("ownership log {} of {} {}", log.id(), (*group)->get_kind(), (*group)->get_name());
  }
  if (log.has_layer_id()) {
    return fmt::format("log {} of a layer of {}", log.id(),
                       describe_reader(inventory, LayerId(log.layer_id())));
  }
  return fmt::format("log {} of {}", log.id(),
                     log.has_image() ? "image " + log.image() : "disk " + log.disk());
}

Result<Disk*> add_disk_records(LeadershipTerm& term, const std::string& name, uint64_t size,
                               const ChainParent& parent) {
  RETURN_IF_ERROR(check_overcommit(term.context, size));
  stored::Disk record;
  record.set_name(name);
  set_chain_parent(record, parent);
  record.set_create_time_ns(term.context.get_wall_time_ns());
  stored::Log prototype;
  prototype.set_disk(name);
  ASSIGN_OR_RETURN(*record.mutable_volume(),
                   term.logs.allocate_volume(prototype, size, kDiskSegmentSize, wire::kMaxLogsPerDisk));
  term.inventory.add_disk(std::move(record));
  term.groups.add_standalone_group(name);
  return term.inventory.find_disk(name);
}

void erase_disk(LeadershipTerm& term, Group& group) {
  const auto batch = term.inventory.begin_batch();
  term.logs.delete_log(LogId(group.record.ownership_log_id()));
  term.logs.delete_disk_logs(term.inventory.disks.at(group.get_name()));
  erase_incomplete_snapshots(term.inventory, group.record);
  term.inventory.erase_disk(group.get_name());
  term.inventory.erase_group(group);
}

Result<Disk*> resolve_disk(Inventory& inventory, const std::string& name) {
  RETURN_IF_ERROR(inventory.find_disk_group(name));
  return inventory.find_disk(name);
}

Result<Image*> resolve_image(Inventory& inventory, const std::string& name) {
  ASSIGN_OR_RETURN(Image* const image, inventory.find_image(name));
  RETURN_IF_ERROR(check_is_confirmed(*image));
  return image;
}

Task<Result<GroupLock>> lock_for_command(LeadershipTerm& term, const CommandAttempt& attempt,
                                         Result<std::shared_ptr<Group>> named,
                                         std::optional<Duration> timeout) {
  const auto group =
      attempt.is_continuation() ? term.inventory.find_group(GroupId(attempt.get_claim().group_id())) : named;
  CO_RETURN_IF_ERROR(group);
  auto acquisition =
      timeout ? term.groups.lock_group(group, timeout) : term.groups.lock_migrating_group(group);
  Result<GroupLock> lock = co_await acquisition;
  CO_RETURN_IF_ERROR(attempt.check_not_overridden());
  co_return attempt.reject_unless_continuation(std::move(lock));
}

Result<> check_group_has_disk(const Group& group, const std::string& disk_name) {
  if (!contains_value(group.record.disks(), disk_name)) {
    return make_error(ErrorCode::kFailedPrecondition, "a concurrent command removed disk {} from vm {}",
                      disk_name, group.get_name());
  }
  return {};
}

Result<> check_vm_is_stopped(const Group& group, const std::string& disk_name) {
  if (group.record.has_vm() && (group.record.should_run() || is_attached(group.record))) {
    return make_error(ErrorCode::kFailedPrecondition, "disk {} belongs to vm {}; stop the vm first",
                      disk_name, group.get_name());
  }
  return {};
}

Result<std::shared_ptr<Group>> find_standalone_disk(LeadershipTerm& term, const std::string& disk_name) {
  ASSIGN_OR_RETURN(auto group, term.inventory.find_disk_group(disk_name));
  if (group->record.has_vm()) {
    return make_error(ErrorCode::kFailedPrecondition, "disk {} belongs to vm {}{}", disk_name,
                      group->get_name(),
                      group->record.has_owner() ? " on host " + group->record.owner().host() : "");
  }
  return group;
}

Task<Result<GroupLock>> lock_standalone_disk(LeadershipTerm& term, std::string disk_name, Duration timeout) {
  co_return co_await term.groups.lock_group(find_standalone_disk(term, disk_name), timeout);
}

Task<Result<>> check_disk_is_detached(LeadershipTerm& term, const CommandAttempt& attempt, Group& group) {
  CO_RETURN_IF_ERROR(attempt.check_unclaimed(group));
  co_return co_await check_disk_is_detached(term, group);
}

Task<Result<>> check_disk_is_detached(LeadershipTerm& term, Group& group) {
  co_await term.groups.refresh_group(group);
  if (!group.hosts.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} is attached to host {}; detach it first",
                         group.get_name(),
                         group.record.has_owner() ? group.record.owner().host() : *group.hosts.begin());
  }
  co_return co_await term.authority.check_disks_are_unused(group);
}

}  // namespace handoff::controller

#pragma once

// What the files that implement API methods have in common.

#include "api/controller.pb.h"
#include "controller/handlers/api_router.h"
#include "controller/term/term.h"

namespace handoff::controller {

// A close can hold a group's lock for 55 min. A command that waits for it is rejected before its client's
// default deadline. These are for 5 min and 1 min.
inline constexpr Duration kLockTimeout = 3min;
inline constexpr Duration kShortLockTimeout = 40s;

// The event loop copies, serializes and encrypts a page at once.
inline constexpr size_t kMaxPageSize = 128 * kKiB;
inline constexpr Duration kMaxWaitDuration = 60s;

// Fills one page of `list` from the entries of a map that follow last_key. add_entry(value) appends zero or
// one message to the list and returns it, or nullptr.
template <typename Map, typename List, typename AddEntry>
void fill_page(const Map& entries, const typename Map::key_type& last_key, List& list, AddEntry add_entry,
               size_t max_size = kMaxPageSize) {
  size_t size = 0;
  for (auto entry = entries.upper_bound(last_key); entry != entries.end(); ++entry) {
    const google::protobuf::Message* message = add_entry(entry->second);
    size += message == nullptr ? 0 : message->ByteSizeLong();
    if (size >= max_size) {
      list.set_next_page_token(fmt::format("{}", entry->first));
      return;
    }
  }
}

// For a list that is sorted by ID: returns the last ID of the previous page, or 0.
Result<uint64_t> parse_page_token(const std::string& token);

inline TimePoint get_wait_deadline(const v1::OperationRequest& request) {
  return get_time() + Duration(std::min<uint64_t>(request.wait_ns(), kMaxWaitDuration.count()));
}

// Fails with kInvalidArgument, naming `field`, if value exceeds max_value.
// `code` is kLimitExceeded for a size or a count of objects.
Result<> check_limit(std::string_view field, uint64_t value, uint64_t max_value,
                     ErrorCode code = ErrorCode::kInvalidArgument);
Result<> validate_migration_options(const wire::MigrationOptions& options);

// Fails if the request's optional `host` field names no host.
Result<> check_host_filter(const LeadershipTerm& term, const auto& request) {
  if (!request.host().empty()) {
    RETURN_IF_ERROR(term.inventory.find_host(request.host()));
  }
  return {};
}

v1::Disk describe_disk(const Inventory& inventory, const Disk& disk);
std::string describe_log(const Inventory& inventory, const stored::Log& log);

Result<> validate_disk_size(uint64_t size);
Result<> check_disk_name_is_unused(const Inventory& inventory, const std::string& name);
// Adds the records of a standalone disk and of its logs, which are not created yet.
// Precondition: the caller is inside a batch, and no disk has the name.
Result<Disk*> add_disk_records(LeadershipTerm& term, const std::string& name, uint64_t size,
                               const ChainParent& parent);
// Erases the records of a standalone disk, and starts to delete its logs.
void erase_disk(LeadershipTerm& term, Group& group);

// Like the inventory's methods, but they fail for a record that needs a confirmation.
Result<Disk*> resolve_disk(Inventory& inventory, const std::string& name);
Result<Image*> resolve_image(Inventory& inventory, const std::string& name);

// Locks the group that the command has claimed, or else `named`. Without a timeout, it also locks a migrating
// group.
Task<Result<GroupLock>> lock_for_command(LeadershipTerm& term, const CommandAttempt& attempt,
                                         Result<std::shared_ptr<Group>> named,
                                         std::optional<Duration> timeout = std::nullopt);

// For a group that was found by the disk's name before its lock was acquired.
Result<> check_group_has_disk(const Group& group, const std::string& disk_name);
// Succeeds for a standalone disk.
Result<> check_vm_is_stopped(const Group& group, const std::string& disk_name);

// Both fail if the disk belongs to a VM.
Result<std::shared_ptr<Group>> find_standalone_disk(LeadershipTerm& term, const std::string& disk_name);
Task<Result<GroupLock>> lock_standalone_disk(LeadershipTerm& term, std::string disk_name,
                                             Duration timeout = kLockTimeout);
// Fails, naming the host, if the standalone disk has an owner or an incoming export. Also fails if only
// storage knows of an owner.
Task<Result<>> check_disk_is_detached(LeadershipTerm& term, Group& group);
// Also fails if another command is pending.
Task<Result<>> check_disk_is_detached(LeadershipTerm& term, const CommandAttempt& attempt, Group& group);

}  // namespace handoff::controller

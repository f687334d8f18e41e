#include "controller/storage/known_ends.h"

#include "base/io/combinators.h"
#include "controller/state/group_record.h"
#include "controller/state/layouts.h"
#include "controller/storage/log_manager.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentProbeCount = 256;

// Returns the ownership record of the most advanced reply, if it is a detachment.
std::optional<wire::OwnershipRecord> find_detachment(const repair::ReplicaReplies& replies) {
  const auto last = std::ranges::max_element(replies, {}, &repair::ReplicaReply::get_last_position);
  wire::OwnershipRecord record;
  return repair::ends_with_detachment(replies) && record.ParseFromString(last->response->state().metadata())
             ? std::optional(std::move(record))
             : std::nullopt;
}

// Returns the detachment that follows the last open of a VM. Unlike a standalone disk, a detached VM is
// acquired again only by an open, which first raises max_open_epoch, so no revert hides a later guest.
std::optional<wire::OwnershipRecord> find_final_detachment(const Inventory& inventory, const stored::Log& log,
                                                           const repair::ReplicaReplies& replies) {
  const std::shared_ptr<Group> group = inventory.find_group(GroupId(log.group_id())).value_or(nullptr);
  if (!group || !group->record.has_vm() || group->record.needs_confirmation() ||
      !group->record.has_max_open_epoch() ||
      repair::get_most_advanced_position(replies) < wire::decode_position(log.final_position())) {
    return std::nullopt;
  }
  const std::optional<wire::OwnershipRecord> detachment = find_detachment(replies);
  const bool is_final = detachment && detachment->epoch() > group->record.max_open_epoch() &&
                        detachment->epoch() >= group->record.epoch();
  return is_final ? detachment : std::nullopt;
}

// Returns the ends that a VM's final detachment shows, if an election on virtual servers may need them.
Task<ownership::FinalPositions> read_detachment_ends(const Inventory& inventory, LogManager& logs,
                                                     const stored::Group& group) {
  const LogId log_id{group.ownership_log_id()};
  const auto is_physical = [&](ServerId server_id) {
    return inventory.servers.at(server_id).record.status().platform() == wire::PLATFORM_PHYSICAL;
  };
  auto log = logs.find_live_log(log_id);
  if (!group.has_vm() || !log || (*log)->record.has_known_end() ||
      std::ranges::all_of(decode_ids<ServerId>((*log)->record.member_ids()), is_physical)) {
    co_return ownership::FinalPositions();
  }
  const auto replies = co_await logs.probe_log(log_id);
  log = logs.find_live_log(log_id);
  const auto detachment =
      replies && log ? find_final_detachment(inventory, (*log)->record, *replies) : std::nullopt;
  if (!detachment) {
    co_return ownership::FinalPositions();
  }
  ownership::FinalPositions ends = detachment->final_positions();
  wire::FinalPosition& ownership_end = *ends.Add();
  ownership_end.set_log_id(log_id);
  *ownership_end.mutable_position() = wire::encode_position(repair::get_most_advanced_position(*replies));
  co_return std::move(ends);
}

void add_known_end(wire::LogLayout& log, const ownership::FinalPositions& ends) {
  const auto end = std::ranges::find(ends, log.log_id(), &wire::FinalPosition::log_id);
  if (end != ends.end() && !log.has_known_end()) {
    *log.mutable_known_end() = end->position();
  }
}

}  // namespace

KnownEnds::KnownEnds(const TermContext& context, LogManager& logs, std::function<void(LogId)> request_repair)
    : inventory_(context.inventory),
      logs_(logs),
      request_repair_(std::move(request_repair)),
      probes_("probe of log ends", kMaxConcurrentProbeCount, 10s,
              std::bind_front(&KnownEnds::probe_ends, this)) {
  for (const auto& [group_id, group] : inventory_.groups) {
    request_probe(*group);
  }
}

Task<Result<wire::GroupLayout>> KnownEnds::begin_ownership(const Group& group) {
  const auto check_quorum = [this](LogId log_id) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await logs_.probe_log(log_id));
    co_return {};
  };
  // The catalog lacks these while it names an owner, and the background probe waits for the group's lock.
  const auto detachment_ends = co_await read_detachment_ends(inventory_, logs_, group.record);
  std::vector<Task<Result<>>> checks;
  for (const LogId log_id : list_log_ids(group, EndState::kKnown)) {
    checks.push_back(check_quorum(log_id));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(checks)));
  wire::GroupLayout layout = build_group_layout(inventory_, group.record);
  add_known_end(*layout.mutable_ownership_log(), detachment_ends);
  for (wire::DiskLayout& disk : *layout.mutable_disks()) {
    for (wire::LogLayout& log : *disk.mutable_overlay()->mutable_logs()) {
      add_known_end(log, detachment_ends);
    }
  }
  probed_group_ids_.erase(group.get_id());
  for (const LogId log_id : list_log_ids(group, EndState::kKnown)) {
    forget_known_end(*inventory_.edit_record(inventory_.logs.at(log_id)));
  }
  co_return std::move(layout);
}

void KnownEnds::end_ownership(const Group& group, const ownership::FinalPositions& positions) {
  if (may_have_owner(group.record) && has_ownership_log(inventory_, group.record)) {
    return;
  }
  const std::vector<LogId> log_ids = list_log_ids(group, EndState::kUnknown);
  for (const wire::FinalPosition& entry : positions) {
    if (contains_value(log_ids, entry.log_id())) {
      record_end(LogId(entry.log_id()), entry.position());
    }
  }
}

void KnownEnds::request_probe(const Group& group) {
  if (needs_probe(group)) {
    probes_.enqueue(group.get_id());
  }
}

std::vector<LogId> KnownEnds::list_log_ids(const Group& group, EndState state) const {
  std::vector<LogId> log_ids = list_data_log_ids(inventory_, group.record);
  log_ids.emplace_back(group.record.ownership_log_id());
  std::erase_if(log_ids, [&](LogId log_id) {
    const auto log = logs_.find_live_log(log_id);
    return !log || (*log)->record.has_known_end() != (state == EndState::kKnown);
  });
  return log_ids;
}

bool KnownEnds::needs_probe(const Group& group) const {
  if (group.is_erased || group.record.needs_confirmation() || group.migration || is_attached(group.record)) {
    return false;
  }
  stored::Group record = group.record;
  // The probe shows whether that host has detached. The host of a standalone disk also does so for a restart.
  if (record.has_vm()) {
    record.clear_is_abandoned();
  }
  return (!may_have_owner(record) || !has_ownership_log(inventory_, record)) &&
         !list_log_ids(group, EndState::kUnknown).empty();
}

void KnownEnds::record_end(LogId log_id, const wire::LogPosition& position) {
  if (const auto log = logs_.find_live_log(log_id); log && !(*log)->record.has_known_end()) {
    *inventory_.edit_record(**log)->mutable_known_end() = position;
    if (!(*log)->lagging_server_ids.empty()) {
      request_repair_(log_id);
    }
  }
}

Task<Result<repair::ReplicaReplies>> KnownEnds::probe_trusted_quorum(LogId log_id, Epoch owner_epoch) {
  CO_ASSIGN_OR_RETURN(repair::ReplicaReplies replies, co_await logs_.probe_log(log_id));
  CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
  const wire::LogLayout layout = build_log_layout(inventory_, log_id);
  // Two confirmed replicas on any platform can show that a recorded end of the last owner still holds.
  const wire::Position recorded_end = wire::decode_position(log->record.final_position());
  const bool shows_recorded_end =
      recorded_end.epoch >= owner_epoch && repair::get_most_advanced_position(replies) == recorded_end;
  if (!shows_recorded_end && !find_final_detachment(inventory_, log->record, replies) &&
      !repair::has_trusted_quorum(layout, replies)) {
    co_return repair::make_quorum_error(layout.membership(), replies);
  }
  co_return std::move(replies);
}

// It takes no lock, so that it delays no command.
Task<Result<>> KnownEnds::probe_ends(GroupId group_id) {
  const std::shared_ptr<Group> group = inventory_.find_group(group_id).value_or(nullptr);
  // The holder of the lock may be acquiring the group, and requests another probe when it has finished.
  if (!group || group->is_locked() || !needs_probe(*group)) {
    co_return {};
  }
  probed_group_ids_.insert(group_id);
  const ScopeExit end_probe([this, group_id] { probed_group_ids_.erase(group_id); });
  const auto is_current = [&] {
    return probed_group_ids_.contains(group_id) && !group->is_erased && !group->record.has_owner();
  };
  // A record of a higher epoch is from an owner that may not have ended.
  Epoch final_epoch{group->record.epoch()};
  for (const std::string& disk_name : group->record.disks()) {
    final_epoch = std::max(final_epoch, Epoch(inventory_.disks.at(disk_name).record.released_epoch()));
  }
  if (const auto log = logs_.find_live_log(LogId(group->record.ownership_log_id()));
      log && (*log)->record.is_created()) {
    CO_ASSIGN_OR_RETURN(const auto replies,
                        co_await probe_trusted_quorum(LogId(group->record.ownership_log_id()), final_epoch));
    const std::optional<wire::OwnershipRecord> detachment = find_detachment(replies);
    const bool has_detached = detachment && detachment->epoch() >= group->record.epoch();
    if (!is_current() || (group->record.is_abandoned() && !has_detached)) {
      co_return {};
    }
    if (has_detached) {
      final_epoch = std::max(final_epoch, Epoch(detachment->epoch()));
      const std::vector<LogId> data_log_ids = list_data_log_ids(inventory_, group->record);
      for (const wire::FinalPosition& entry : detachment->final_positions()) {
        if (contains_value(data_log_ids, entry.log_id())) {
          record_end(LogId(entry.log_id()), entry.position());
        }
      }
    }
  }
  const auto probe_end = [&](LogId log_id) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await probe_trusted_quorum(log_id, final_epoch));
    if (const wire::Position end = repair::get_most_advanced_position(replies);
        is_current() && end.epoch <= final_epoch) {
      record_end(log_id, wire::encode_position(end));
    }
    co_return {};
  };
  std::vector<Task<Result<>>> probes;
  for (const LogId log_id : list_log_ids(*group, EndState::kUnknown)) {
    probes.push_back(probe_end(log_id));
  }
  for (Result<>& result : co_await collect_results(std::move(probes))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

}  // namespace handoff::controller

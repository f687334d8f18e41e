#include "ownership/destination.h"

#include "base/common/guards.h"
#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "ownership/holder.h"
#include "replication/path_check.h"

namespace handoff::ownership {
namespace {

// Returns the final position of each log, in the order of `logs`.
Result<std::vector<wire::Position>> decode_final_positions(const wire::Release& release,
                                                           std::span<ReplicatedLog* const> logs) {
  std::vector<wire::Position> positions;
  for (ReplicatedLog* log : logs) {
    const LogId log_id = log->get_replicas().get_log_id();
    const auto entry =
        std::find_if(release.final_positions().begin(), release.final_positions().end(),
                     [&](const wire::FinalPosition& candidate) { return candidate.log_id() == log_id; });
    if (entry == release.final_positions().end() || entry->position().epoch() != release.epoch() ||
        entry->position().sequence() == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the release has no valid final position: migration_id={} epoch={} log_id={}",
                        release.migration_id(), release.epoch(), log_id);
    }
    positions.push_back(wire::decode_position(entry->position()));
    // A probe or a cache update has raised the read floor.
    if (const wire::Position floor = log->get_replicas().get_read_floor(); positions.back() < floor) {
      return make_error(ErrorCode::kStaleEpoch,
                        "the release was already used or aborted, or omits a record: migration_id={} "
                        "log_id={} final=({}, {}) committed=({}, {})",
                        release.migration_id(), log_id, positions.back().epoch, positions.back().sequence,
                        floor.epoch, floor.sequence);
    }
  }
  return positions;
}

void adopt_witnesses(const wire::Release& release, replication::PoolContext& context) {
  for (const wire::ServerWitness& witness : release.witnesses()) {
    if (const auto shard = context.shards.find({ServerId(witness.server_id()), witness.shard_index()});
        shard != context.shards.end()) {
      shard->second->raise_witness(witness.durable_counter(), StartId(witness.start_id()));
    }
  }
}

// The release has reserved the epoch, so its records need not wait for a reacquisition above the minimum
// epoch of a forced recovery, which would extend the pause.
void exempt_handoff_records(ReplicatedLog& log) {
  if (replication::LogLeader* leader = log.find_leader()) {
    leader->exempt_appended_records();
  }
}

}  // namespace

Task<Result<>> Destination::check_fitness() {
  // update_layout may replace a chain during the check.
  std::vector<GroupLogs::Chain> chains;
  chains.reserve(holder_.get_logs().get_disk_count());
  for (size_t index = 0; index < holder_.get_logs().get_disk_count(); ++index) {
    chains.push_back(holder_.get_logs().get_chain(index));
  }
  std::vector<Task<Result<>>> checks;
  checks.push_back(holder_.connect_logs());
  checks.push_back(verify_paths(holder_.get_logs().list_used_logs()));
  co_return co_await run_all(std::move(checks));
}

// Serving needs no committed epoch start of a data log: reads name the final position, and later records
// follow the epoch start.
Task<Result<>> Destination::resume_released(wire::Release release) {
  StateMachine& machine = holder_.get_machine();
  if (const auto* unowned = machine.find_state<Unowned>(); unowned != nullptr && !unowned->probed_epoch) {
    CO_RETURN_IF_ERROR(co_await holder_.connect_logs());
  }
  const auto logs = holder_.get_logs().get_owned_logs();
  CO_ASSIGN_OR_RETURN(const auto final_positions, decode_final_positions(release, logs));
  CO_ASSIGN_OR_RETURN(const wire::OwnershipRecord record, machine.start_resume(release));
  for (size_t index = 0; index < logs.size(); ++index) {
    logs[index]->raise_checkpoint(final_positions[index]);
  }
  adopt_witnesses(release, holder_.get_context());
  std::vector<Future<Result<>>> starts;
  for (size_t index = 0; index < logs.size(); ++index) {
    const wire::Position position = final_positions[index];
    auto metadata = index == 0 ? std::optional(record.SerializeAsString()) : std::nullopt;
    starts.push_back(logs[index]->start_epoch(Epoch(record.epoch()), replication::LogTail{position, {}},
                                              std::move(metadata)));
    exempt_handoff_records(*logs[index]);
  }
  if ((!is_guard_enabled("resumed_record") || co_await starts.front().wait()) && machine.is_in<Resuming>()) {
    // A source in doubt needs this to report the handoff as completed.
    logs.front()->find_leader()->announce_commit();
    holder_.start_serving();
  }
  // If an abandoned promise blocks the record, the OWNED record of the reacquisition replaces it.
  co_await holder_.get_reacquisition().wait_until_finished();
  co_return machine.check_state<Owned>("resume");
}

wire::FlowFeedback Destination::get_resume_feedback() const {
  const replication::LogLeader* leader = holder_.get_logs().get_ownership_log().find_leader();
  return leader == nullptr ? wire::FlowFeedback() : leader->get_epoch_start_feedback();
}

Result<> Destination::check_can_abort() const {
  return holder_.get_machine().check_state<Unowned, Resuming>("surrender");
}

Task<Result<>> Destination::abort_acquisition() {
  StateMachine& machine = holder_.get_machine();
  if (machine.is_in<Ended>()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_can_abort());
  const ScopeExit end_surrendered(
      [&machine] { machine.end_ownership({Ended::kClosed, "it gave up the handoff"}); });
  if (machine.is_in<Unowned>()) {
    co_return {};
  }
  const std::string record = machine.start_acquisition_abort().SerializeAsString();
  // The epoch's first record must commit now, so that a second use of the release is detected. A failure
  // means that another holder has fenced this one, which makes the record unnecessary.
  ReplicatedLog& log = holder_.get_logs().get_ownership_log();
  const replication::WindowRecord* resumed = log.find_leader()->find_last_uncommitted_record();
  if (resumed == nullptr || co_await resumed->completion.wait()) {
    const auto surrendered = log.append_metadata(record);
    exempt_handoff_records(log);
    std::ignore = co_await surrendered.wait();
  }
  co_return {};
}

}  // namespace handoff::ownership

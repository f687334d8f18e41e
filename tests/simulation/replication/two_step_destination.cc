#include "tests/simulation/replication/two_step_destination.h"

#include "base/io/combinators.h"

namespace handoff::replication {

TwoStepDestination::TwoStepDestination(StoragePool& pool, const wire::GroupLayout& layout,
                                       const wire::Release& release)
    : logs_(pool, layout, {.on_rejection = [] {}, .on_lease_renewal = [] {}}), release_(release) {}

Task<Result<>> TwoStepDestination::commit_prepared_record() {
  const auto logs = logs_.get_owned_logs();
  std::vector<Task<Result<>>> commits;
  for (int index = 0; index < release_.final_positions_size(); ++index) {
    const wire::Position position = wire::decode_position(release_.final_positions(index).position());
    auto metadata = index == 0 ? std::optional(encode_record(wire::OWNERSHIP_STATE_PREPARED)) : std::nullopt;
    logs[index]->get_replicas().raise_read_floor(position);
    commits.push_back(logs[index]
                          ->start_epoch(Epoch(release_.epoch() + ownership::kHandoffEpochOffset),
                                        LogTail{position, {}}, std::move(metadata))
                          .wait());
  }
  co_return co_await run_all(std::move(commits));
}

Task<Result<>> TwoStepDestination::commit_record(wire::OwnershipState state) {
  ReplicatedLog& log = logs_.get_ownership_log();
  CO_RETURN_IF_ERROR(co_await log.append_metadata(encode_record(state)).wait());
  log.find_leader()->announce_commit();
  co_return {};
}

std::string TwoStepDestination::encode_record(wire::OwnershipState state) const {
  wire::OwnershipRecord record;
  record.set_state(state);
  record.set_host_name(release_.destination_host());
  record.set_epoch(release_.epoch() + ownership::kHandoffEpochOffset);
  record.set_migration_id(release_.migration_id());
  return record.SerializeAsString();
}

}  // namespace handoff::replication

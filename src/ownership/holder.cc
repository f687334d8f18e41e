#include "ownership/holder.h"

#include "base/io/combinators.h"
#include "ownership/election.h"

namespace handoff::ownership {
namespace {

constexpr Duration kReplicationTimeout = 100ms;

// Reads need only a known end of the log, and a full server may never accept the epoch start.
Task<Result<>> continue_data_log(ReplicatedLog& log, Epoch epoch) {
  CO_ASSIGN_OR_RETURN(const Future<Result<>> start, co_await log.continue_at_epoch(epoch));
  if (log.get_replicas().get_read_floor().sequence == 0) {
    co_return co_await start.wait();
  }
  co_return {};
}

// The log gets no record after its epoch start, whose position therefore includes every write. An interrupted
// attempt has appended no data, so its repetition recovers the log again.
Task<Result<>> seal_log(ReplicatedLog& log, Epoch epoch, Duration straggler_timeout,
                        replication::MetadataUpdate update_metadata) {
  log.stop_leading({ErrorCode::kCancelled, "the seal is repeated at a higher epoch"});
  CO_RETURN_IF_ERROR(
      co_await log.recover_and_start_epoch(epoch, straggler_timeout, std::move(update_metadata)));
  CO_RETURN_IF_ERROR(log.get_replicas().get_status());
  if (const replication::WindowRecord* record = log.find_leader()->find_last_uncommitted_record()) {
    co_return co_await record->completion.wait();
  }
  co_return {};
}

void close_logs(std::span<ReplicatedLog* const> logs, const Error& error) {
  for (ReplicatedLog* log : logs) {
    log->close(error);
  }
}

Task<> close_sealed_logs(std::span<ReplicatedLog* const> logs) {
  co_await wait_for_replication(logs);
  close_logs(logs, {ErrorCode::kNotOwner, "the log is sealed"});
}

}  // namespace

Task<> wait_for_replication(std::span<ReplicatedLog* const> logs) {
  for (ReplicatedLog* log : logs) {
    log->find_leader()->announce_commit();
  }
  const auto is_fully_replicated = [](ReplicatedLog* log) {
    return log->find_leader() == nullptr || log->find_leader()->is_fully_replicated();
  };
  const TimePoint deadline = get_time() + kReplicationTimeout;
  Backoff backoff(250us, 5ms);
  while (get_time() < deadline && !std::ranges::all_of(logs, is_fully_replicated)) {
    co_await backoff.wait_for_retry();
  }
}

Holder::Holder(replication::StoragePool& pool, wire::GroupLayout layout)
    : context_(pool.get_context()),
      logs_(pool, std::move(layout),
            {.on_rejection = [this] { reacquisition_.schedule_rejection_check(); },
             .on_lease_renewal = [this] { handle_lease_renewal(); }}),
      machine_(context_.holder.host_name(), logs_.get_group_id(), [this] { handle_transition(); }) {}

Result<> Holder::check_unclaimed() const {
  if (context_.claimed_group_ids.contains(logs_.get_group_id())) {
    return make_error(ErrorCode::kFailedPrecondition, "the disk is already open on host {}: group_id={}",
                      context_.holder.host_name(), logs_.get_group_id());
  }
  return {};
}

void Holder::handle_transition() {
  restart_observer_();
  auto& claimed_ids = context_.claimed_group_ids;
  if (std::exchange(has_claim_, !machine_.is_in<Unowned, Ended>())) {
    claimed_ids.erase(claimed_ids.find(logs_.get_group_id()));
  }
  if (has_claim_) {
    claimed_ids.insert(logs_.get_group_id());
  }
  changed_.notify_all();
  if (const auto* end = machine_.find_state<Ended>()) {
    const Error error = machine_.make_end_error();
    reacquisition_.cancel_tasks();
    data_log_monitor_.cancel_tasks();
    replica_confirmation_.cancel_tasks();
    sealed_log_task_.cancel_all();
    close_logs(logs_.get_owned_logs(), error);
    close_logs(logs_.get_sealing_logs(), error);
    if (end->cause == Ended::kLost) {
      loss_.set_value(error);
    }
  }
}

void Holder::handle_lease_renewal() {
  if (lease_observer_) {
    lease_observer_(logs_.get_ownership_log().find_leader()->get_lease_end_time());
  }
  changed_.notify_all();
  data_log_monitor_.schedule_check();
}

void Holder::start_serving() {
  logs_.set_read_floors_as_ends(true);
  logs_.enable_appends();
  machine_.start_serving();
  // If that append has failed, the first record of a later epoch has the pin.
  if (pin_commit_ && pin_commit_->is_ready()) {
    pin_commit_.reset();
  }
  set_pin(machine_.get_pin());
}

void Holder::set_pin(wire::DomainPin pin) {
  if (const auto record = machine_.set_pin(std::move(pin))) {
    pin_commit_ = logs_.get_ownership_log().append_metadata(record->SerializeAsString());
  }
}

Task<Result<>> Holder::wait_for_pin_commit() const {
  CO_RETURN_IF_ERROR(machine_.check_state<Owned>("pin"));
  if (pin_commit_) {
    co_return co_await pin_commit_->wait();
  }
  co_return {};
}

void Holder::request_lease_confirmation(uint64_t sequence) {
  if (replication::LogLeader* leader = logs_.get_ownership_log().find_leader()) {
    leader->request_lease_confirmation(sequence, changed_);
  }
}

Task<Result<>> Holder::connect_logs() {
  logs_.open_connections();
  // Reads without ownership may be stale, and a release names the ends.
  if (machine_.is_in<Unowned>()) {
    logs_.set_read_floors_as_ends(true);
  }
  const auto logs = logs_.get_owned_logs();
  CO_ASSIGN_OR_RETURN(const auto polls, co_await probe_logs(logs));
  if (machine_.is_in<Unowned>()) {
    for (size_t index = 0; index < logs.size(); ++index) {
      logs[index]->get_replicas().raise_read_floor(polls[index].get_committed_position());
    }
    machine_.record_probed_epoch(Epoch(polls.front().find_most_advanced()->state.last().epoch()));
  }
  co_return {};
}

// The ownership record commits before any data log is touched. An owner that recovers its own last ownership
// record therefore knows that it is still the leader of the data logs, and needs no recovery there.
Task<Result<>> Holder::start_recovered_epoch(Epoch epoch, replication::LogTail ownership_tail,
                                             Duration straggler_timeout, bool is_takeover) {
  CO_RETURN_IF_ERROR((machine_.check_state<Electing, Reacquiring>("acquire")));
  const auto owned = logs_.get_ownership_log().start_epoch(
      epoch, std::move(ownership_tail), machine_.start_recovered_epoch(epoch).SerializeAsString());
  CO_RETURN_IF_ERROR(co_await owned.wait());
  std::vector<Task<Result<>>> starts;
  for (ReplicatedLog* log : logs_.get_data_logs()) {
    replication::MetadataUpdate update = logs_.get_metadata_update(*log, is_takeover ? epoch : Epoch());
    if (std::ranges::count(logs_.get_sealing_logs(), log) > 0) {
      starts.push_back(seal_log(*log, epoch, straggler_timeout, std::move(update)));
    } else if (log->find_leader() != nullptr) {
      starts.push_back(continue_data_log(*log, epoch));
    } else {
      starts.push_back(log->recover_and_start_epoch(epoch, straggler_timeout, std::move(update)));
    }
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(starts)));
  CO_RETURN_IF_ERROR((machine_.check_state<Acquiring, Recommitting>("acquire")));
  if (logs_.finish_seals()) {
    sealed_log_task_.spawn(close_sealed_logs(logs_.get_sealing_logs()));
  }
  co_return {};
}

Task<Result<>> Holder::drain_logs(std::string_view operation) {
  // A quorum that another holder has fenced needs a reacquisition first.
  while (machine_.is_in<Owned>() && !logs_.get_ownership_log().find_leader()->has_accepting_quorum()) {
    co_await changed_.wait();
  }
  co_await reacquisition_.wait_until_finished();
  if (machine_.is_in<Owned>()) {
    machine_.start_drain();
  }
  const auto check_draining = [&] { return machine_.check_state<Draining, Detaching>(operation); };
  CO_RETURN_IF_ERROR(check_draining());
  while (const replication::WindowRecord* record = logs_.find_uncommitted_record()) {
    CO_RETURN_IF_ERROR(co_await record->completion.wait());
    CO_RETURN_IF_ERROR(check_draining());
  }
  for (ReplicatedLog* log : logs_.get_data_logs()) {
    log->defer_appends();
  }
  co_return {};
}

}  // namespace handoff::ownership

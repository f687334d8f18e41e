#include "ownership/ownership_group.h"

#include "base/common/guards.h"
#include "ownership/holder.h"

namespace handoff::ownership {
namespace {

// A reacquisition on healthy storage takes milliseconds.
constexpr Duration kReacquisitionStallDuration = 5s;

}  // namespace

OwnershipGroup::OwnershipGroup(replication::StoragePool& pool, wire::GroupLayout layout)
    : holder_(std::make_unique<Holder>(pool, std::move(layout))),
      source_(*holder_),
      destination_(*holder_),
      commit_probe_(*holder_) {}

OwnershipGroup::~OwnershipGroup() = default;

replication::VolumeStore& OwnershipGroup::get_disk(size_t disk_index) {
  return holder_->get_logs().get_disk(disk_index);
}

std::vector<std::shared_ptr<replication::VolumeStore>> OwnershipGroup::get_chain(size_t disk_index) const {
  const GroupLogs::Chain& chain = holder_->get_logs().get_chain(disk_index);
  return {chain.begin(), chain.end()};
}

void OwnershipGroup::set_chain_observer(std::function<void(size_t disk_index)> observer) {
  holder_->get_logs().set_chain_observer(std::move(observer));
}

wire::GroupLayout OwnershipGroup::get_layout() const { return holder_->get_logs().get_layout(); }

void OwnershipGroup::update_layout(const wire::GroupLayout& layout) {
  holder_->get_logs().update_layout(layout);
}

uint64_t OwnershipGroup::compute_layout_digest() const { return holder_->get_logs().compute_layout_digest(); }

Epoch OwnershipGroup::get_epoch() const { return holder_->get_machine().get_epoch(); }

std::vector<wire::Position> OwnershipGroup::get_committed_positions(size_t disk_index) const {
  return holder_->get_logs().get_disk(disk_index).get_committed_positions();
}

FinalPositions OwnershipGroup::list_committed_positions() const {
  return holder_->get_logs().list_committed_positions();
}

wire::LogCheckpoints OwnershipGroup::list_checkpoints() const {
  wire::LogCheckpoints checkpoints;
  for (const ReplicatedLog* log : holder_->get_logs().get_data_logs()) {
    *checkpoints.add_logs() = log->get_checkpoint(get_epoch());
  }
  return checkpoints;
}

bool OwnershipGroup::is_handed_off() const { return holder_->get_machine().is_handed_off(); }

std::optional<RestartState> OwnershipGroup::get_restart_state() const {
  return holder_->get_machine().get_restart_state();
}

wire::LogCheckpoint OwnershipGroup::get_checkpoint(size_t disk_index, size_t log_index) const {
  return holder_->get_logs().get_disk(disk_index).get_logs()[log_index]->get_checkpoint(get_epoch());
}

void OwnershipGroup::set_restart_observers(
    std::function<void()> on_state_change,
    const std::function<void(size_t disk_index, size_t log_index)>& on_checkpoint_change) {
  holder_->set_restart_observer(std::move(on_state_change));
  const GroupLogs& logs = holder_->get_logs();
  for (size_t disk_index = 0; disk_index < logs.get_disk_count(); ++disk_index) {
    const auto& disk_logs = logs.get_disk(disk_index).get_logs();
    for (size_t log_index = 0; log_index < disk_logs.size(); ++log_index) {
      disk_logs[log_index]->set_checkpoint_observer(
          std::bind_front(on_checkpoint_change, disk_index, log_index));
    }
  }
}

Result<wire::LogEnd> OwnershipGroup::read_log_end(const wire::LogLayout& log) {
  RETURN_IF_ERROR(holder_->get_machine().check_state<Owned>("read the end of"));
  for (ReplicatedLog* candidate : holder_->get_logs().get_owned_logs()) {
    if (replication::ReplicaSet& replicas = candidate->get_replicas();
        replicas.get_log_id() == log.log_id()) {
      replicas.update_layout(log);
      wire::LogEnd end;
      *end.mutable_committed() = wire::encode_position(replicas.get_read_floor());
      end.set_epoch(get_epoch());
      return end;
    }
  }
  return make_error(ErrorCode::kNotFound, "the group has no such log: group_id={} log_id={}",
                    holder_->get_logs().get_group_id(), log.log_id());
}

Task<Result<>> OwnershipGroup::connect_logs() { return holder_->connect_logs(); }

void OwnershipGroup::raise_epoch(Epoch min_epoch) {
  if (get_epoch() < min_epoch) {
    holder_->get_reacquisition().start_if_healthy("to withdraw an unanswered open", min_epoch);
  }
}

void OwnershipGroup::set_pin(wire::DomainPin pin) { holder_->set_pin(std::move(pin)); }

Task<Result<>> OwnershipGroup::wait_for_pin_commit() const { return holder_->wait_for_pin_commit(); }

const wire::DomainPin& OwnershipGroup::get_pin() const { return holder_->get_machine().get_pin(); }

bool OwnershipGroup::can_serve() const {
  if (const Interruption* interruption = holder_->get_machine().find_interruption()) {
    return get_time() < interruption->retained_lease_end_time;
  }
  return holder_->get_machine().is_in<Owned>() &&
         (holder_->get_logs().get_ownership_log().find_leader()->has_lease() ||
          !is_guard_enabled("lease_check"));
}

void OwnershipGroup::set_lease_observer(std::function<void(TimePoint)> observer) {
  holder_->set_lease_observer(std::move(observer));
}

Task<Result<>> OwnershipGroup::wait_until_serving() {
  while (!can_serve()) {
    if (holder_->get_machine().is_in<Ended>()) {
      co_return Failure(holder_->get_machine().make_end_error());
    }
    co_await holder_->wait_for_change();
  }
  co_return {};
}

Task<Result<>> OwnershipGroup::wait_for_commits() {
  while (const replication::WindowRecord* record = holder_->get_logs().find_uncommitted_record()) {
    CO_RETURN_IF_ERROR(co_await record->completion.wait());
  }
  co_return {};
}

std::optional<uint64_t> OwnershipGroup::start_lease_confirmation() {
  const replication::PoolContext& context = holder_->get_context();
  if (context.platform == wire::PLATFORM_PHYSICAL) {
    return std::nullopt;
  }
  const uint64_t sequence = context.heartbeats.get_next_sequence();
  holder_->request_lease_confirmation(sequence);
  return sequence;
}

bool OwnershipGroup::is_lease_confirmed(uint64_t sequence) const {
  const replication::LogLeader* leader = holder_->get_logs().get_ownership_log().find_leader();
  return can_serve() && leader != nullptr && leader->is_lease_confirmed(sequence);
}

Task<Result<>> OwnershipGroup::wait_for_lease_confirmation(uint64_t sequence) {
  while (!is_lease_confirmed(sequence)) {
    if (holder_->get_machine().is_in<Ended>()) {
      co_return Failure(holder_->get_machine().make_end_error());
    }
    holder_->request_lease_confirmation(sequence);
    co_await holder_->wait_for_change();
  }
  co_return {};
}

Task<Error> OwnershipGroup::wait_until_lost() { return holder_->wait_until_lost(); }

IoStall OwnershipGroup::describe_io_stall() const {
  if (IoStall stall = holder_->get_logs().describe_missing_quorum(); !stall.reason.empty()) {
    return stall;
  }
  const StateMachine& machine = holder_->get_machine();
  if (const Interruption* interruption = machine.find_interruption();
      interruption != nullptr && get_time() >= interruption->start_time + kReacquisitionStallDuration) {
    return {.reason = "its host has not yet reacquired the disks"};
  }
  return {.reason = machine.is_in<Owned>() && !can_serve() ? "its host has no storage lease" : ""};
}

std::map<LogId, uint64_t> OwnershipGroup::list_membership_numbers_to_confirm() const {
  return holder_->get_replica_confirmation().list_membership_numbers_to_confirm();
}

void OwnershipGroup::record_controller_confirmation(TimePoint report_time) {
  holder_->get_replica_confirmation().record_controller_confirmation(report_time);
}

}  // namespace handoff::ownership

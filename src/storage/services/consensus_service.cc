#include "storage/services/consensus_service.h"

#include "base/common/guards.h"
#include "protocol/limits.h"
#include "protocol/min_epoch.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// Leaves room for the successors of every accepted epoch.
constexpr Epoch kMaxEpoch{uint64_t{1} << 62};

Result<> validate_epoch(Epoch epoch) {
  if (epoch == 0 || epoch > kMaxEpoch) {
    return make_error(ErrorCode::kInvalidArgument, "epoch must be between 1 and {}: epoch={}", kMaxEpoch,
                      epoch);
  }
  return {};
}

uint64_t compute_append_cost(const std::vector<engine::Record>& records) {
  uint64_t cost = 0;
  for (const engine::Record& record : records) {
    cost += wire::compute_transfer_cost(record.payload.size(), record.header.extents.size());
  }
  return cost;
}

}  // namespace

Task<Result<wire::LogResponse>> ConsensusService::handle_probe(const wire::ProbeRequest& request) {
  CO_ASSIGN_OR_RETURN(wire::LogResponse response,
                      co_await replicas_.make_response(LogId(request.log_id()),
                                                       replicas_.check_member(LogId(request.log_id()))));
  response.set_padding(request.padding());
  if (request.include_label() && response.has_state()) {
    response.set_label(replicas_.find_entry(LogId(request.log_id()))->get_attributes().label());
  }
  co_return std::move(response);
}

Task<Result<wire::LogResponse>> ConsensusService::handle_fence(const wire::FenceRequest& request) {
  CO_RETURN_IF_ERROR(validate_epoch(Epoch(request.epoch())));
  if (request.max_promised_epoch() > request.epoch()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a fence cannot lower a promise: epoch={} max_promised_epoch={}", request.epoch(),
                         request.max_promised_epoch());
  }
  wire::LogStatus status = admit_fence(request);
  if (status == wire::LOG_STATUS_OK) {
    CO_RETURN_IF_ERROR(
        co_await context_.engine.wait_until_durable(LogId(request.log_id()), wire::TRAFFIC_CLASS_SWITCHOVER));
    status = replicas_.check_member(LogId(request.log_id()));
  }
  CO_ASSIGN_OR_RETURN(wire::LogResponse response,
                      co_await replicas_.make_response(LogId(request.log_id()), status));
  // If a higher epoch arrived during the wait, the state may include its records.
  if (response.status() == wire::LOG_STATUS_OK && response.state().promised_epoch() > request.epoch()) {
    response.set_status(wire::LOG_STATUS_STALE_EPOCH);
  }
  co_return std::move(response);
}

Task<Result<wire::LogResponse>> ConsensusService::handle_append(const wire::AppendRequest& request,
                                                                const Buffer& payload) {
  const TimePoint start_time = get_time();
  CO_RETURN_IF_ERROR(validate_epoch(Epoch(request.epoch())));
  const std::optional<Buffer> data =
      request.payload_sha256().empty()
          ? payload
          : context_.payloads.take_payload(LogId(request.log_id()), request.payload_sha256());
  if (!data) {
    co_return co_await replicas_.make_response(LogId(request.log_id()), wire::LOG_STATUS_PAYLOAD_MISSING);
  }
  CO_ASSIGN_OR_RETURN(auto records,
                      decode_records(request.records(), *data, wire::decode_position(request.previous()),
                                     Epoch(request.epoch())));
  const uint64_t batch_size = request.traffic_class() <= wire::TRAFFIC_CLASS_GUEST
                                  ? context_.engine.get_max_urgent_batch_size()
                                  : context_.engine.get_batch_target_size();
  AppendMeter::Measurement measurement(context_.appends, request, compute_append_cost(records), batch_size);
  if (Replica* replica = replicas_.find_entry(LogId(request.log_id()))) {
    co_await replica->wait_for_admission(request.traffic_class());
  }
  measurement.record_admission();
  CO_ASSIGN_OR_RETURN(const wire::LogStatus status, admit_append(request, std::move(records)));
  if (status != wire::LOG_STATUS_OK) {
    co_return co_await replicas_.make_response(LogId(request.log_id()), status);
  }
  CO_RETURN_IF_ERROR(
      co_await context_.engine.wait_until_durable(LogId(request.log_id()), request.traffic_class()));
  context_.statistics.append_latencies[request.traffic_class()].record(get_time() - start_time);
  wire::LogResponse response;
  *response.mutable_feedback() = measurement.create_feedback();
  if (const Replica* replica = replicas_.find_entry(LogId(request.log_id()));
      replica != nullptr && replica->get_trust() == wire::REPLICA_TRUST_UNCONFIRMED) {
    response.mutable_state()->set_trust(wire::REPLICA_TRUST_UNCONFIRMED);
  }
  co_return std::move(response);
}

Task<Result<wire::HeartbeatResponse>> ConsensusService::handle_heartbeat(
    const wire::HeartbeatRequest& request) {
  ++context_.statistics.heartbeat_count;
  for (const wire::DroppedLease& lease : request.dropped_leases()) {
    Replica* replica = replicas_.find_entry(LogId(lease.log_id()));
    if (replica != nullptr && replica->is_held_by(request.holder()) &&
        replica->get_promised_epoch() <= lease.epoch()) {
      replica->drop_lease();
    }
  }
  co_return context_.leases.process_heartbeat(request.holder(), request.generation());
}

// Hosts of version 0.2.0 pace themselves with kRequestCredit, and a rolling upgrade has to drain them.
Task<Result<wire::CreditResponse>> ConsensusService::handle_credit_request(const wire::CreditRequest&) {
  co_await sleep_for(std::min(context_.appends.get_queueing_delay(), flow::kFlowIdleTimeout));
  co_return wire::CreditResponse();
}

wire::LogStatus ConsensusService::check_membership(LogId log_id, uint64_t membership_number) {
  const wire::LogStatus status = replicas_.check_member(log_id);
  if (status != wire::LOG_STATUS_OK) {
    return status;
  }
  const uint64_t own_number = replicas_.find_entry(log_id)->get_membership_number();
  if (membership_number < own_number) {
    return wire::LOG_STATUS_STALE_MEMBERSHIP;
  }
  // The replica has missed a forced recovery. An append would drop the records that only it has, until the
  // controller has sent SetMembershipRequest.recovered_position.
  return own_number < wire::get_min_epoch(membership_number) ? wire::LOG_STATUS_UNKNOWN_LOG : status;
}

wire::LogStatus ConsensusService::admit_fence(const wire::FenceRequest& request) {
  if (const auto status = check_membership(LogId(request.log_id()), request.membership_number());
      status != wire::LOG_STATUS_OK) {
    return status;
  }
  Replica& replica = *replicas_.find_entry(LogId(request.log_id()));
  const bool is_repetition =
      replica.get_promised_epoch() == request.epoch() && replica.is_held_by(request.holder());
  const bool has_later_record = request.has_max_record_epoch() &&
                                replica.get_log().get_last_position().epoch > request.max_record_epoch();
  if (((replica.get_promised_epoch() > request.max_promised_epoch() || has_later_record) && !is_repetition) ||
      replica.is_promised_to_other(Epoch(request.epoch()), request.holder())) {
    return wire::LOG_STATUS_STALE_EPOCH;
  }
  replica.promise_epoch(Epoch(request.epoch()), request.holder());
  return wire::LOG_STATUS_OK;
}

Result<wire::LogStatus> ConsensusService::admit_append(const wire::AppendRequest& request,
                                                       std::vector<engine::Record> records) {
  if (const auto status = check_membership(LogId(request.log_id()), request.membership_number());
      status != wire::LOG_STATUS_OK) {
    return status;
  }
  Replica& replica = *replicas_.find_entry(LogId(request.log_id()));
  if (request.epoch() < replica.get_promised_epoch() ||
      replica.is_written_by_other(Epoch(request.epoch()), request.holder())) {
    if (is_guard_enabled("epoch_check")) {
      return wire::LOG_STATUS_STALE_EPOCH;
    }
    return apply_unfenced_records(LogId(request.log_id()), std::move(records));
  }
  // A rollback may have erased the promise that would reject this sender.
  if (replica.get_trust() != wire::REPLICA_TRUST_CONFIRMED && request.has_confirmed_start_id() &&
      request.confirmed_start_id() != context_.history.get_start_id()) {
    return wire::LOG_STATUS_UNCONFIRMED;
  }
  replica.promise_epoch(Epoch(request.epoch()), request.holder());

  const wire::Position previous = wire::decode_position(request.previous());
  const Sequence last_sequence = previous.sequence + records.size();
  const Sequence commit_sequence = std::max(replica.get_log().applied.sequence,
                                            std::min(Sequence(request.commit_sequence()), last_sequence));
  if (replica.contains_position(previous) && last_sequence > commit_sequence + kMaxTailLength) {
    return make_error(ErrorCode::kLimitExceeded,
                      "too many uncommitted records: log_id={} record_count={} (max {})", request.log_id(),
                      last_sequence - commit_sequence, kMaxTailLength);
  }
  ASSIGN_OR_RETURN(const bool is_merged,
                   replica.merge_records(previous, std::move(records), request.traffic_class()));
  if (!is_merged) {
    return wire::LOG_STATUS_BEHIND;
  }
  // The owner confirms the replica: its witness has passed, and the verified log reaches into its epoch.
  // The witness does not cover what the controller has given the replica: a membership, or copied records.
  const auto& verified =
      request.records().empty() ? request.previous() : request.records().rbegin()->position();
  if (verified.epoch() == request.epoch() && last_sequence >= request.commit_sequence() &&
      request.membership_number() == replica.get_membership_number()) {
    replica.confirm();
  }
  context_.engine.advance_commit(LogId(request.log_id()), commit_sequence);
  RETURN_IF_ERROR(replica.start_lease());
  return wire::LOG_STATUS_OK;
}

// What storage without fencing does with a delayed write: it applies the data over whatever is there.
// The records get new positions, because the predecessor rule would otherwise hide the removed guard.
Result<wire::LogStatus> ConsensusService::apply_unfenced_records(LogId log_id,
                                                                 std::vector<engine::Record> records) {
  for (engine::Record& record : records) {
    if (!record.header.extents.empty()) {
      const wire::Position last = context_.engine.find_log(log_id)->get_last_position();
      record.header.position = {std::max(last.epoch, record.header.position.epoch), last.sequence + 1};
      RETURN_IF_ERROR(context_.engine.append_record(log_id, std::move(record), wire::TRAFFIC_CLASS_GUEST));
      context_.engine.advance_commit(log_id, last.sequence + 1);
    }
  }
  return wire::LOG_STATUS_OK;
}

}  // namespace handoff::storage

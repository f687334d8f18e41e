#include "storage/services/membership_service.h"

#include "protocol/limits.h"
#include "protocol/min_epoch.h"
#include "storage/catch_up/lost_writes.h"

namespace handoff::storage {
namespace {

// The shard serves nothing else while it builds a page, which takes microseconds per log.
constexpr int kListPageSize = 128;
constexpr uint32_t kMaxListedMetadataSize = kKiB;

Result<> validate_numbered_membership(const wire::Membership& membership) {
  if (membership.number() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "membership numbers start at 1: number=0");
  }
  return wire::validate_membership(membership);
}

Result<> validate_label(const std::string& label) {
  if (label.size() > wire::kMaxLabelSize) {
    return make_error(ErrorCode::kLimitExceeded, "the label is too large: size={} max_size={}", label.size(),
                      wire::kMaxLabelSize);
  }
  return {};
}

bool has_same_servers(const wire::Membership& left, const wire::Membership& right) {
  constexpr auto kGetId = &wire::StorageServer::server_id;
  return std::ranges::equal(left.members(), right.members(), {}, kGetId, kGetId) &&
         std::ranges::equal(left.next_members(), right.next_members(), {}, kGetId, kGetId);
}

// A record of the tail may have been acknowledged, and only applied ones are saved when they are discarded.
// Returns whether `replica` has records that the forced recovery of `request` has given up.
bool apply_abandoned_records(Replica& replica, const auto& request, uint64_t membership_number) {
  if (!request.has_recovered_position() || replica.is_tombstone()) {
    return false;
  }
  const wire::Position last = replica.get_log().get_last_position();
  return last > wire::decode_position(request.recovered_position()) &&
         last.epoch < wire::get_min_epoch(membership_number) && replica.commit_position(last);
}

}  // namespace

Task<Result<wire::LogResponse>> MembershipService::handle_create_log(const wire::CreateLogRequest& request) {
  CO_RETURN_IF_ERROR(validate_numbered_membership(request.membership()));
  CO_RETURN_IF_ERROR(validate_label(request.label()));
  co_return co_await make_vote(LogId(request.log_id()), create_replica(request));
}

Task<Result<wire::LogResponse>> MembershipService::handle_set_label(const wire::SetLabelRequest& request) {
  CO_RETURN_IF_ERROR(validate_label(request.label()));
  const wire::LogStatus status = replicas_.check_replica(LogId(request.log_id()));
  if (status == wire::LOG_STATUS_OK) {
    replicas_.find_entry(LogId(request.log_id()))->replace_label(request.label());
  }
  co_return co_await replicas_.make_response(LogId(request.log_id()), status);
}

Task<Result<wire::LogResponse>> MembershipService::handle_set_membership(
    const wire::SetMembershipRequest& request) {
  CO_RETURN_IF_ERROR(validate_numbered_membership(request.membership()));
  CO_ASSIGN_OR_RETURN(wire::LogStatus status, adopt_membership(request));
  if (status == wire::LOG_STATUS_OK) {
    CO_RETURN_IF_ERROR(
        co_await context_.engine.wait_until_durable(LogId(request.log_id()), wire::TRAFFIC_CLASS_SWITCHOVER));
    // The replica may have been removed during the wait.
    CO_ASSIGN_OR_RETURN(status, adopt_membership(request));
  }
  if (status == wire::LOG_STATUS_OK && request.has_reinstatement()) {
    CO_RETURN_IF_ERROR(reinstate_replica(LogId(request.log_id()), request.reinstatement()));
  }
  co_return co_await make_vote(LogId(request.log_id()), status);
}

Task<Result<wire::LogResponse>> MembershipService::make_vote(LogId log_id, wire::LogStatus status) {
  const bool is_quarantined = status == wire::LOG_STATUS_OK && replicas_.find_entry(log_id)->is_quarantined();
  return replicas_.make_response(log_id, is_quarantined ? wire::LOG_STATUS_QUARANTINED : status);
}

Result<> MembershipService::reinstate_replica(LogId log_id, const wire::Reinstatement& reinstatement) {
  Replica& replica = *replicas_.find_entry(log_id);
  if (reinstatement.start_id() != context_.history.get_start_id() ||
      (replica.is_quarantined() && !reinstatement.ends_quarantine()) ||
      replica.get_log().get_last_position() < wire::decode_position(reinstatement.minimum())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the replica may have lost state during its reinstatement: log_id={}", log_id);
  }
  if (replica.is_quarantined()) {
    replica.assume_full_lease();
  }
  replica.confirm();
  return {};
}

Task<Result<wire::LogResponse>> MembershipService::handle_delete_log(const wire::DeleteLogRequest& request) {
  wire::LogStatus status = wire::LOG_STATUS_OK;
  std::optional<Epoch> final_epoch;
  if (request.excluding_membership_number() == 0) {
    Replica& replica = replicas_.get_or_add_entry(LogId(request.log_id()));
    replica.convert_to_tombstone(0);
    final_epoch = replica.get_promised_epoch();
  } else {
    CO_RETURN_IF_ERROR(co_await save_abandoned_writes(request));
    status = remove_replica(LogId(request.log_id()), request.excluding_membership_number());
  }
  CO_RETURN_IF_ERROR(
      co_await context_.engine.wait_until_durable(LogId(request.log_id()), wire::TRAFFIC_CLASS_GUEST));
  CO_ASSIGN_OR_RETURN(wire::LogResponse response,
                      co_await replicas_.make_response(LogId(request.log_id()), status));
  if (final_epoch) {
    response.mutable_state()->set_promised_epoch(*final_epoch);
  }
  co_return std::move(response);
}

Task<Result<>> MembershipService::save_abandoned_writes(const wire::DeleteLogRequest& request) {
  Replica* const replica = replicas_.find_entry(LogId(request.log_id()));
  if (replica == nullptr ||
      !apply_abandoned_records(*replica, request, request.excluding_membership_number())) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(
      co_await context_.engine.wait_until_durable(LogId(request.log_id()), wire::TRAFFIC_CLASS_GUEST));
  const wire::Position recovered = wire::decode_position(request.recovered_position());
  const AppliedHistory history{recovered, {recovered}};
  co_return co_await save_lost_writes(context_, LogId(request.log_id()), history);
}

Task<Result<wire::ListLogsResponse>> MembershipService::handle_list_logs(
    const wire::ListLogsRequest& request) {
  wire::ListLogsResponse response;
  const auto& entries = replicas_.get_entries();
  for (auto entry = entries.upper_bound(LogId(request.after_log_id()));
       entry != entries.end() && response.logs_size() < kListPageSize; ++entry) {
    const ReplicaTable::Pin pin = replicas_.pin_log(entry->first);
    CO_ASSIGN_OR_RETURN(const auto probe,
                        co_await replicas_.make_response(entry->first, wire::LOG_STATUS_OK));
    if (probe.has_state()) {
      wire::LogSummary& summary = *response.add_logs();
      summary.set_log_id(entry->first);
      summary.set_membership_number(probe.state().membership().number());
      summary.set_address_version_sum(wire::sum_address_versions(probe.state().membership()));
      summary.set_promised_epoch(probe.state().promised_epoch());
      summary.set_trust(probe.state().trust());
      *summary.mutable_committed() = probe.state().committed();
      *summary.mutable_last() = probe.state().last();
      if (probe.state().metadata().size() <= std::min(request.max_metadata_size(), kMaxListedMetadataSize)) {
        summary.set_metadata(probe.state().metadata());
      }
      if (const auto live_bytes = context_.engine.get_live_bytes(entry->first)) {
        summary.set_live_bytes(*live_bytes);
      }
    }
  }
  co_return std::move(response);
}

wire::LogStatus MembershipService::create_replica(const wire::CreateLogRequest& request) {
  const LogId log_id{request.log_id()};
  const wire::Membership& membership = request.membership();
  if (const wire::LogStatus status = replicas_.check_replica(log_id);
      status != wire::LOG_STATUS_UNKNOWN_LOG) {
    return status;
  }
  Replica& replica = replicas_.get_or_add_entry(log_id);
  if (membership.number() < replica.get_attributes().excluding_membership_number()) {
    return wire::LOG_STATUS_STALE_MEMBERSHIP;
  }
  // A member that lacks the replica of an existing log may have lost it, and with it its votes.
  const bool may_have_voted = !request.is_new_log() && wire::has_server(membership, context_.server_id);
  TrustMark initial_mark;
  initial_mark.set_generation(request.generation());
  replica.set_trust_mark(may_have_voted ? initial_mark : context_.history.get_mark());
  replica.set_label(request.label());
  replica.set_membership(membership);
  if (membership.number() > 1 || replica.get_trust() != wire::REPLICA_TRUST_CONFIRMED) {
    replica.assume_full_lease();
  }
  return wire::LOG_STATUS_OK;
}

Result<wire::LogStatus> MembershipService::adopt_membership(const wire::SetMembershipRequest& request) {
  if (const wire::LogStatus status = replicas_.check_replica(LogId(request.log_id()));
      status != wire::LOG_STATUS_OK) {
    return status;
  }
  Replica& replica = *replicas_.find_entry(LogId(request.log_id()));
  const wire::Membership& current = replica.get_attributes().membership();
  const wire::Membership& next = request.membership();
  if (next.number() < current.number()) {
    return wire::LOG_STATUS_STALE_MEMBERSHIP;
  }
  // Under the same number, only addresses may change.
  if (next.number() == current.number() && !has_same_servers(next, current)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "membership number is in use for other servers: log_id={} number={}", request.log_id(),
                      next.number());
  }
  const bool was_member = replica.is_member();
  apply_abandoned_records(replica, request, next.number());
  // In this order, a crash never leaves a member without the promise.
  replica.raise_epoch(Epoch(request.promised_epoch()));
  if (next.SerializeAsString() != current.SerializeAsString()) {
    replica.set_membership(next);
  }
  if (replica.is_member() && !was_member) {
    replica.assume_full_lease();
  }
  return wire::LOG_STATUS_OK;
}

wire::LogStatus MembershipService::remove_replica(LogId log_id, uint64_t excluding_membership_number) {
  if (replicas_.check_replica(log_id) == wire::LOG_STATUS_DELETED) {
    return wire::LOG_STATUS_OK;
  }
  Replica& replica = replicas_.get_or_add_entry(log_id);
  // A learner's own membership excludes it. Only a later one excludes a member.
  if (excluding_membership_number < replica.get_membership_number() + (replica.is_member() ? 1 : 0)) {
    return wire::LOG_STATUS_STALE_MEMBERSHIP;
  }
  if (excluding_membership_number > replica.get_attributes().excluding_membership_number()) {
    replica.convert_to_tombstone(excluding_membership_number);
  }
  return wire::LOG_STATUS_OK;
}

}  // namespace handoff::storage

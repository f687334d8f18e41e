#pragma once

// The requests that the procedures of repair.h share.

#include <functional>
#include <set>
#include <vector>

#include "base/rpc/client_pool.h"
#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"
#include "protocol/position.h"
#include "protocol/repair.pb.h"
#include "protocol/trust.h"
#include "replication/repair/repair.h"

namespace handoff::repair {

inline constexpr Duration kCallTimeout = 5s;

struct ReplicaReply {
  wire::StorageServer server;
  Result<wire::LogResponse> response;

  bool has_status(wire::LogStatus status) const { return response && response->status() == status; }
  bool is_ok() const { return has_status(wire::LOG_STATUS_OK); }
  // Such a replica may be created empty: its shard knows whether it can have forgotten one.
  bool is_missing() const { return has_status(wire::LOG_STATUS_UNKNOWN_LOG) && !response->has_state(); }
  bool has_replica() const { return response && response->has_state(); }
  bool is_ok_or_missing() const { return is_ok() || is_missing(); }
  wire::Contribution get_contribution() const;
  // Precondition: `response` has a value.
  wire::Position get_last_position() const { return wire::decode_position(response->state().last()); }
};

using ReplicaReplies = std::vector<ReplicaReply>;
using ReplicaCall = std::function<Task<Result<wire::LogResponse>>(const wire::StorageServer&)>;

// Calls every server of `membership`, and returns once all have answered, or grace_period after the replies
// of a quorum satisfy is_counted. Fails, naming each server's error, without such a quorum. By default,
// two virtual votes are a quorum.
Task<Result<ReplicaReplies>> call_quorum(wire::Membership membership, ReplicaCall call, Duration grace_period,
                                         bool (ReplicaReply::*is_counted)() const = &ReplicaReply::is_ok,
                                         wire::QuorumEvidence evidence = wire::assume_no_revert());

// call_quorum of `voters`, a part of the membership of `log`, for a decision about where the log ends. If two
// virtual votes are all that it gets at first, it calls read_evidence, or else uses the evidence in `log`,
// and repeats the calls.
Task<Result<ReplicaReplies>> call_trusted_quorum(wire::LogLayout log, wire::Membership voters,
                                                 ReplicaCall call, Duration grace_period,
                                                 ReadEvidence read_evidence);

// Unlike call_quorum, it waits for every server.
Task<ReplicaReplies> call_servers(std::vector<wire::StorageServer> servers, ReplicaCall call);

// Whether the OK replies include every acknowledged record, by the rule of protocol/trust.h.
bool has_trusted_quorum(const wire::Membership& membership, const ReplicaReplies& replies,
                        const wire::QuorumEvidence& evidence);
// With the evidence in `log`.
bool has_trusted_quorum(const wire::LogLayout& log, const ReplicaReplies& replies);

Failure make_quorum_error(const wire::Membership& membership, const ReplicaReplies& replies);

// Converts every status but OK into an error.
Result<> check_response(const wire::StorageServer& server, const Result<wire::LogResponse>& response);

// Returns the highest promised epoch in the OK replies.
Epoch get_max_promised_epoch(const ReplicaReplies& replies);

// Fails if the replicas show that `log` is outdated, in which case no replica may be created.
Result<> check_layout_is_current(const wire::LogLayout& log, const ReplicaReplies& replies);

// Whether the most advanced OK reply of an ownership log ends with a DETACHED record.
bool ends_with_detachment(const ReplicaReplies& replies);

// Precondition: `replies` has one from `server`.
const ReplicaReply& find_reply(const ReplicaReplies& replies, const wire::StorageServer& server);

// Returns the highest last position in the OK replies.
wire::Position get_most_advanced_position(const ReplicaReplies& replies);

// Returns the highest position that the OK replies prove to be committed.
wire::Position infer_committed_position(const wire::Membership& membership, const ReplicaReplies& replies);

// Prepares `request` for the page that follows `response`.
Result<> advance_offset(auto& request, const auto& response) {
  if (response.next_offset() <= request.offset()) {
    return make_error(ErrorCode::kProtocolError, "a request made no progress: offset={} next_offset={}",
                      request.offset(), response.next_offset());
  }
  request.set_offset(response.next_offset());
  return {};
}

// Sends requests to the replicas of one log. It must outlive the tasks that it returns.
class ReplicaCaller {
 public:
  ReplicaCaller(rpc::ClientPool& pool, LogId log_id) : pool_(pool), log_id_(log_id) {}
  // The replicas that it creates get the label and the generations of `log`. It skips log.silent_server_ids.
  ReplicaCaller(rpc::ClientPool& pool, const wire::LogLayout& log)
      : pool_(pool),
        log_id_(log.log_id()),
        label_(log.label()),
        generations_(log.member_generations()),
        recovered_positions_(log.recovered_positions()),
        skipped_ids_(log.silent_server_ids().begin(), log.silent_server_ids().end()) {}

  // Calls to these servers fail at once, instead of after a timeout.
  void skip_servers(std::set<ServerId> server_ids) { skipped_ids_ = std::move(server_ids); }
  // See LogLayout.recovered_positions.
  std::optional<wire::Position> find_recovered_position(const wire::StorageServer& server) const;

  template <typename Request, typename Response>
  Task<Result<Response>> call(wire::StorageServer server, const rpc::Method<Request, Response>& method,
                              Request request = {}, Duration timeout = kCallTimeout) const {
    CO_RETURN_IF_ERROR(wire::validate_server(server));
    if (skipped_ids_.contains(ServerId(server.server_id()))) {
      co_return make_error(ErrorCode::kUnavailable, "the server is down");
    }
    request.mutable_witness()->set_server_id(server.server_id());
    request.set_log_id(log_id_);
    rpc::Client& client = pool_.get_client(wire::get_log_endpoint(server, log_id_));
    CO_ASSIGN_OR_RETURN(auto reply, co_await client.call(method, std::move(request), timeout));
    co_return std::move(reply.message);
  }

  // Waits for every server of `membership`.
  Task<ReplicaReplies> probe_servers(const wire::Membership& membership) const;
  Task<Result<ReplicaReplies>> probe_members(const wire::Membership& membership, Duration grace_period) const;
  Task<Result<wire::LogResponse>> create_replica(const wire::StorageServer& server,
                                                 const wire::Membership& membership,
                                                 bool is_new_log = false) const;
  Task<Result<wire::LogResponse>> set_membership(const wire::StorageServer& server,
                                                 const wire::Membership& membership,
                                                 Epoch promised_epoch = Epoch()) const;
  // Makes `server` reach the most advanced position in `sources`. A learner's transfer must also end, because
  // it includes the verification.
  Task<Result<>> catch_up_replica(wire::StorageServer server, ReplicaReplies sources,
                                  wire::CatchUpUrgency urgency = wire::CATCH_UP_URGENCY_NONE) const;
  // Makes `member` copy the sectors that it has lost from `source`. Without should_read_data, it finds only
  // the lost extents of its index. Returns the versions
  // that `source` has, but that may be other writes.
  Task<Result<std::vector<wire::VersionedRange>>> recover_lost_extents(wire::StorageServer member,
                                                                       wire::StorageServer source,
                                                                       bool should_read_data) const;

 private:
  Task<Result<wire::LogResponse>> wait_for_transfer(wire::StorageServer server, wire::CatchUpRequest request,
                                                    wire::Position target) const;

  rpc::ClientPool& pool_;
  LogId log_id_;
  std::string label_;
  google::protobuf::Map<uint64_t, uint64_t> generations_;
  google::protobuf::Map<uint64_t, wire::LogPosition> recovered_positions_;
  std::set<ServerId> skipped_ids_;
};

}  // namespace handoff::repair

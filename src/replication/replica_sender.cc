#include "replication/replica_sender.h"

#include "io/combinators.h"
#include "protocol/min_epoch.h"
#include "replication/log_leader.h"

namespace handoff::replication {
namespace {

// The transfer continues after a timeout, and the next request joins it.
constexpr Duration kCatchUpTimeout = 10s;
constexpr Duration kQuorumCheckInterval = 15ms;
constexpr Duration kConfirmationRetryInterval = 1s;
constexpr uint64_t kMaxBatchBytes = 1 * kMiB;
constexpr uint64_t kMaxBatchRecordCount = 64;
// Per channel.
constexpr uint64_t kMaxPendingBytes = 16 * kMiB;
constexpr size_t kMaxPendingRequestCount = 64;
// Small records of a backlog share one grant, and thus one append.
constexpr uint64_t kBacklogCreditSize = 128 * kKiB;
// A replica that lacks more committed bytes is lagging.
constexpr uint64_t kMaxUrgentBacklogBytes = 256 * kKiB;

// Every quorum has each committed record, unless an operator has recovered the log from a minority that
// lacked it. Without such a recovery, an unconfirmed or virtual server may have been rolled back, and the
// third have the record.
Task<bool> check_record_is_lost(ReplicaSet& replicas, wire::Position committed) {
  if (replicas.has_quorum(
          [&](const Replica& replica) { return replica.matched_sequence >= committed.sequence; })) {
    co_return false;
  }
  const uint64_t membership_number = replicas.get_membership().number();
  const bool was_recovered = wire::get_min_epoch(membership_number) > committed.epoch;
  std::map<uint64_t, wire::Contribution> lacking_servers;
  const auto probe_replica = [&](std::shared_ptr<Replica> replica) -> Task<Result<>> {
    wire::ProbeRequest request;
    request.set_log_id(replicas.get_log_id());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await replica->shard->call(wire::kProbe, std::move(request)));
    const wire::ReplicaState& state = reply.message.state();
    if (reply.message.status() == wire::LOG_STATUS_OK && state.membership().number() == membership_number &&
        (state.last().sequence() < committed.sequence || state.last().epoch() < committed.epoch)) {
      lacking_servers[replica->server.server_id()] =
          was_recovered ? wire::Contribution::kConfirmedVote : wire::get_vote_contribution(reply.message);
    }
    co_return {};
  };
  std::vector<Task<Result<>>> probes;
  for (const auto& replica : replicas.get_replicas()) {
    if (replica->shard->is_reachable() && replica->shard->is_responsive()) {
      probes.push_back(probe_replica(replica));
    }
  }
  // A replica that does not answer is not counted.
  std::ignore = co_await run_all(std::move(probes));
  const wire::Membership& membership = replicas.get_membership();
  const auto get_contribution = [&](const wire::StorageServer& server) {
    return lacking_servers[server.server_id()];
  };
  co_return (membership.number() == membership_number) &&
      wire::has_trusted_quorum(membership, get_contribution);
}

}  // namespace

ReplicaSender::ReplicaSender(LogLeader& leader, std::shared_ptr<Replica> replica)
    : leader_(leader),
      replicas_(leader.replicas_),
      window_(leader.window_),
      replica_(std::move(replica)),
      sent_sequence_(window_.get_committed_sequence()) {
  if (leader_.observer_.on_lease_renewal) {
    lease_.emplace(replicas_.get_context().heartbeats, *replica_->shard, replicas_.get_log_id(),
                   replicas_.get_epoch(), [this] {
                     send_requests();
                     leader_.observer_.on_lease_renewal();
                   });
  }
}

void ReplicaSender::drop_lease() {
  if (lease_) {
    lease_->report_dropped();
    lease_.reset();
  }
}

uint64_t ReplicaSender::get_unneeded_sequence() const {
  return rejection_ || is_unreachable_ ? window_.get_last_sequence() : replica_->matched_sequence;
}

bool ReplicaSender::is_settled() const {
  return rejection_ || !replica_->shard->is_responsive() ||
         announced_sequence_ == window_.get_last_sequence();
}

bool ReplicaSender::has_pending_requests() const {
  return std::ranges::any_of(loads_, [](const Load& load) { return load.request_count > 0; });
}

bool ReplicaSender::is_lagging() const {
  return window_.get_size_between(replica_->matched_sequence, window_.get_committed_sequence()) >
         kMaxUrgentBacklogBytes;
}

// Whether the other replicas are likely to commit without this one.
bool ReplicaSender::has_other_quorum() const {
  return replicas_.has_quorum([&](const Replica& peer) {
    const ReplicaSender& sender = leader_.get_sender(peer);
    return &sender != this && !sender.is_paused_ && !sender.rejection_ && !sender.is_lagging() &&
           peer.shard->is_responsive() && !peer.shard->are_appends_stalled();
  });
}

// The backlog of a lagging replica stays off the urgent connections unless a commit appears to need it.
wire::TrafficClass ReplicaSender::get_traffic_class(uint64_t sequence) const {
  const wire::TrafficClass inherited_class = window_.get_inherited_class(sequence);
  const bool is_deferred = is_lagging() && (!leader_.is_commit_overdue() || has_other_quorum());
  return is_deferred ? std::max(inherited_class, wire::TRAFFIC_CLASS_WRITEBACK) : inherited_class;
}

bool ReplicaSender::can_send(Channel channel) const {
  if (!replica_->shard->is_responsive() && has_pending_requests()) {
    return false;
  }
  // A request that overtakes its predecessor causes a resend, which only a more urgent one justifies.
  for (size_t index = 0; index < channel; ++index) {
    if (loads_[index].byte_count > 0) {
      return false;
    }
  }
  return loads_[channel].request_count < kMaxPendingRequestCount &&
         loads_[channel].byte_count < kMaxPendingBytes;
}

// A full server fails an append that has data, which discards the pending acknowledgements and the commit
// sequence. It must acknowledge and apply the earlier records first, because those may free space.
bool ReplicaSender::has_unacknowledged_progress() const {
  return replica_->shard->is_full() && sent_sequence_ >= leader_.epoch_start_sequence_ &&
         (replica_->matched_sequence < sent_sequence_ ||
          announced_sequence_ < std::min(window_.get_committed_sequence(), sent_sequence_));
}

bool ReplicaSender::is_record_held(uint64_t sequence) const {
  const Record& record = window_.get_record(sequence);
  return (leader_.is_epoch_outdated() && sequence > leader_.exempt_sequence_) ||
         (record.staged && record.staged->is_in_transit) ||
         (!record.payload.empty() && has_unacknowledged_progress());
}

bool ReplicaSender::has_credit(uint64_t sequence) const {
  return get_channel(get_traffic_class(sequence)) != kBulkChannel ||
         window_.get_record(sequence).get_cost() <= replica_->credit;
}

// For records that were appended without this replica's grant, or that it receives a second time.
void ReplicaSender::request_credit() {
  if (std::exchange(is_awaiting_credit_, true)) {
    return;
  }
  replica_->shard->record_append_start();
  const uint64_t backlog_bytes = window_.get_size_between(sent_sequence_, window_.get_last_sequence());
  const uint64_t cost = std::max(window_.get_record(sent_sequence_ + 1).get_cost() - replica_->credit,
                                 std::min(backlog_bytes, kBacklogCreditSize));
  tasks_.spawn([this, cost]() -> Task<> {
    CreditAccount& account = replicas_.get_context().get_credit_account(*replica_->shard);
    if (!co_await account.spend_credit(cost)) {
      restart_after(wait_before_retry());
      co_return;
    }
    is_awaiting_credit_ = false;
    replica_->credit += cost;
    send_requests();
  });
}

// An append without records raises the class of the pending ones, verifies the replica's log, announces the
// commit sequence, makes the lease renewable, or confirms a replica whose server has restarted.
bool ReplicaSender::needs_empty_append() const {
  // Without its records, the replica cannot progress. One append shows whether it rejects the epoch.
  if (leader_.is_epoch_outdated()) {
    return !has_pending_requests() && (!has_accepted_append_ || (lease_ && !lease_->is_renewable()));
  }
  const bool is_unverified = replica_->matched_sequence < sent_sequence_;
  if (has_pending_requests()) {
    return is_unverified && get_traffic_class(sent_sequence_) < sent_class_;
  }
  return is_unverified || announced_sequence_ < leader_.announcement_sequence_ ||
         (lease_ && !lease_->is_renewable()) || has_unacknowledged_progress() ||
         accepted_start_id_ != replica_->shard->get_witness().start_id();
}

void ReplicaSender::send_requests() {
  if (is_paused_ || rejection_) {
    return;
  }
  if (sent_sequence_ < window_.get_base_sequence()) {
    if (has_pending_requests()) {
      return;
    }
    sent_sequence_ = window_.get_last_sequence();
  }
  while (sent_sequence_ < window_.get_last_sequence() && !is_record_held(sent_sequence_ + 1)) {
    const wire::TrafficClass traffic_class = get_traffic_class(sent_sequence_ + 1);
    if (!can_send(get_channel(traffic_class))) {
      return;
    }
    if (!has_credit(sent_sequence_ + 1)) {
      request_credit();
      return;
    }
    send_batch(traffic_class);
  }
  if (needs_empty_append()) {
    send_batch(get_traffic_class(sent_sequence_));
  }
}

void ReplicaSender::send_batch(wire::TrafficClass traffic_class) {
  const uint64_t previous_sequence = sent_sequence_;
  wire::AppendRequest request;
  request.set_log_id(replicas_.get_log_id());
  request.set_membership_number(replicas_.get_membership().number());
  request.set_epoch(replicas_.get_epoch());
  *request.mutable_holder() = replicas_.get_context().holder;
  *request.mutable_previous() = wire::encode_position(window_.get_position(previous_sequence));
  request.set_commit_sequence(window_.get_committed_sequence());
  request.set_traffic_class(traffic_class);
  request.set_vouched_start_id(replica_->vouched_start_id);

  BufferList payload = add_records(request);
  sent_class_ = traffic_class;

  const Batch batch{.previous_sequence = previous_sequence,
                    .last_sequence = sent_sequence_,
                    .commit_sequence = std::min(request.commit_sequence(), sent_sequence_),
                    .byte_count = window_.get_size_between(previous_sequence, sent_sequence_),
                    .channel = get_channel(traffic_class),
                    .lease_stamp = lease_ ? lease_->create_append_stamp() : ReplicaLease::AppendStamp()};
  replica_->shard->record_append_start();
  ++loads_[batch.channel].request_count;
  loads_[batch.channel].byte_count += batch.byte_count;
  tasks_.spawn(run_append(batch, std::move(request), std::move(payload)));
}

// Adds the next unsent records to `request`, and returns the payload to attach.
BufferList ReplicaSender::add_records(wire::AppendRequest& request) {
  const uint64_t previous_sequence = sent_sequence_;
  const uint64_t max_sequence =
      std::min(window_.get_last_sequence(), previous_sequence + kMaxBatchRecordCount);
  const auto can_share_request = [&](uint64_t sequence) {
    const StagedPayload* staged = window_.get_record(sequence).staged.get();
    return window_.get_size_between(previous_sequence, sequence) <= kMaxBatchBytes &&
           get_traffic_class(sequence) == request.traffic_class() && has_credit(sequence) &&
           (staged == nullptr || !staged->server_ids.contains(replica_->server.server_id()));
  };
  BufferList payload;
  while (sent_sequence_ < max_sequence && !is_record_held(sent_sequence_ + 1) &&
         (request.records().empty() || can_share_request(sent_sequence_ + 1))) {
    const Record& record = window_.get_record(++sent_sequence_);
    // A grant is for an estimated cost, and the surpluses must not add up.
    const bool is_last = sent_sequence_ == window_.get_last_sequence();
    replica_->credit -= is_last ? replica_->credit : std::min(replica_->credit, record.get_cost());
    *request.add_records() = record.header;
    if (record.staged && record.staged->server_ids.erase(replica_->server.server_id()) > 0) {
      request.set_payload_sha256(record.staged->sha256);
      break;
    }
    payload.insert(payload.end(), record.payload.begin(), record.payload.end());
  }
  return payload;
}

Task<> ReplicaSender::run_append(Batch batch, wire::AppendRequest request, BufferList payload) {
  const auto reply = co_await replica_->shard->call(wire::kAppend, std::move(request), batch.channel,
                                                    kAppendTimeout, std::move(payload));
  --loads_[batch.channel].request_count;
  loads_[batch.channel].byte_count -= batch.byte_count;
  if (!reply) {
    restart_after(wait_before_retry());
  } else if (reply->message.status() == wire::LOG_STATUS_OK) {
    if (reply->message.state().trust() != wire::REPLICA_TRUST_CONFIRMED && confirmation_retry_.empty()) {
      confirmation_retry_.spawn(repeat_confirmation());
    }
    handle_acceptance(batch);
  } else {
    handle_refusal(batch, reply->message);
    // This must be the last statement, because it may destroy this object.
    replicas_.adopt_membership(reply->message.state().membership());
  }
}

// An accepted append confirms no replica that has yet to receive the membership from a controller.
Task<> ReplicaSender::repeat_confirmation() {
  co_await sleep_for(kConfirmationRetryInterval);
  accepted_start_id_ = 0;
  send_requests();
}

void ReplicaSender::handle_acceptance(const Batch& batch) {
  replica_->shard->record_append_acceptance();
  backoff_.reset_delay();
  has_accepted_append_ = true;
  accepted_start_id_ = replica_->shard->get_witness().start_id();
  // Records of earlier epochs never count: a catch-up may still replace them.
  if (batch.last_sequence >= leader_.epoch_start_sequence_) {
    replica_->matched_sequence = std::max(replica_->matched_sequence, batch.last_sequence);
  }
  announced_sequence_ = std::max(announced_sequence_, batch.commit_sequence);
  if (lease_) {
    lease_->record_accepted_append(batch.lease_stamp);
    leader_.observer_.on_lease_renewal();
  }
  leader_.advance_commit();
  send_requests();
}

void ReplicaSender::handle_refusal(const Batch& batch, const wire::LogResponse& response) {
  switch (response.status()) {
    case wire::LOG_STATUS_BEHIND:
      handle_missing_predecessor(batch, response.state());
      break;
    case wire::LOG_STATUS_PAYLOAD_MISSING:
      replica_->shard->suspend_forwarding();
      restart_after(wait_before_retry());
      break;
    case wire::LOG_STATUS_UNCONFIRMED:
      replicas_.report_unconfirmed_replica();
      restart_after(wait_before_retry());
      break;
    case wire::LOG_STATUS_STALE_EPOCH:
    case wire::LOG_STATUS_DELETED:
      cancel_requests();
      rejection_ = response;
      leader_.trim_window();
      leader_.observer_.on_rejection();
      break;
    default:
      restart_after(wait_before_retry());
  }
}

void ReplicaSender::handle_missing_predecessor(const Batch& batch, const wire::ReplicaState& state) {
  const wire::Position last = wire::decode_position(state.last());
  // A divergent tail begins after the replica's committed position.
  const uint64_t resume_sequence = window_.contains_position(last)
                                       ? last.sequence
                                       : std::max(state.committed().sequence(), window_.get_base_sequence());
  if (resume_sequence <= last.sequence && resume_sequence < batch.previous_sequence) {
    restart_from(resume_sequence);
  } else {
    restart_after(catch_up_from_peer());
  }
}

// Requests that are still in a send queue are dropped.
void ReplicaSender::cancel_requests() {
  tasks_.cancel_all();
  loads_ = {};
  is_awaiting_credit_ = false;
}

void ReplicaSender::restart_from(uint64_t sent_sequence) {
  cancel_requests();
  // Grants that accumulated during the pause would allow a burst.
  if (std::exchange(is_paused_, false)) {
    replica_->credit = 0;
  }
  sent_sequence_ = sent_sequence;
  has_accepted_append_ = false;
  send_requests();
}

// Afterwards the replica's position is unknown, so the first request carries no records.
void ReplicaSender::restart_after(Task<> recovery_step) {
  cancel_requests();
  is_paused_ = true;
  tasks_.spawn([this, step = std::move(recovery_step)]() mutable -> Task<> {
    co_await step;
    restart_from(window_.get_last_sequence());
  });
}

Task<> ReplicaSender::wait_before_retry() {
  co_await backoff_.wait_for_retry();
  if (!replica_->shard->is_reachable()) {
    is_unreachable_ = true;
    leader_.trim_window();
    co_await replica_->shard->wait_until_reachable();
    is_unreachable_ = false;
    backoff_.reset_delay();
  }
}

const Replica* ReplicaSender::choose_catch_up_source() const {
  const auto get_rank = [&](const std::shared_ptr<Replica>& peer) {
    return std::tuple(peer != replica_ && peer->matched_sequence > 0, peer->shard->is_responsive(),
                      peer->server.server_id() != failed_source_id_, peer->matched_sequence);
  };
  const auto& source = *std::ranges::max_element(replicas_.get_replicas(), {}, get_rank);
  return std::get<0>(get_rank(source)) ? source.get() : nullptr;
}

wire::CatchUpUrgency ReplicaSender::get_catch_up_urgency() const {
  const bool is_guest_waiting = lease_ || leader_.has_uncommitted_urgent_record();
  if (!is_guest_waiting && leader_.find_last_uncommitted_record() == nullptr) {
    return wire::CATCH_UP_URGENCY_NONE;
  }
  if (has_other_quorum()) {
    return wire::CATCH_UP_URGENCY_NONE;
  }
  return is_guest_waiting ? wire::CATCH_UP_URGENCY_GUEST : wire::CATCH_UP_URGENCY_WRITEBACK;
}

// The restart leads to a new catch-up request.
Task<> ReplicaSender::restart_when_urgency_exceeds(wire::CatchUpUrgency urgency) {
  do {
    co_await sleep_for(kQuorumCheckInterval);
    if (leader_.find_last_uncommitted_record() != nullptr) {
      for (const auto& peer : replicas_.get_replicas()) {
        peer->shard->check_health();
      }
    }
  } while (get_catch_up_urgency() <= urgency);
  restart_from(window_.get_last_sequence());
}

Task<> ReplicaSender::catch_up_from_peer() {
  if (const Replica* source = choose_catch_up_source()) {
    wire::CatchUpRequest request;
    request.set_log_id(replicas_.get_log_id());
    *request.mutable_source() = source->server;
    request.set_urgency(get_catch_up_urgency());
    if (request.urgency() != wire::CATCH_UP_URGENCY_GUEST) {
      tasks_.spawn(restart_when_urgency_exceeds(request.urgency()));
    }
    const wire::Position source_position{replicas_.get_epoch(), source->matched_sequence};
    ++replicas_.get_context().counters.catch_up_count;
    const auto reply =
        co_await replica_->shard->call(wire::kCatchUp, request, kGuestChannel, kCatchUpTimeout);
    // Only progress is retried without a delay.
    if (reply && wire::decode_position(reply->message.state().last()) >= source_position &&
        std::exchange(caught_up_sequence_, source_position.sequence) < source_position.sequence) {
      co_return;
    }
    if (reply || reply.error().code != ErrorCode::kTimeout) {
      failed_source_id_ = request.source().server_id();
    }
  }
  // The retry does not wait for this check, and cancels it.
  tasks_.spawn([this]() -> Task<> {
    if (co_await check_record_is_lost(replicas_, window_.get_position(window_.get_base_sequence()))) {
      rejection_.emplace().set_status(wire::LOG_STATUS_BEHIND);
      leader_.observer_.on_rejection();
    }
  });
  co_await wait_before_retry();
}

}  // namespace handoff::replication

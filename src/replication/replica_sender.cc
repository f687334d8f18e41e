#include "replication/replica_sender.h"

#include "base/common/log.h"

namespace handoff::replication {

using storage_client::FlowControl;

constexpr Duration kConfirmationRetryInterval = 1s;

ReplicaSender::ReplicaSender(Leader& leader, ReplicaSet& replicas, const RecordWindow& window,
                             std::shared_ptr<RemoteReplica> replica, bool has_lease)
    : leader_(leader),
      replicas_(replicas),
      window_(window),
      replica_(std::move(replica)),
      sent_sequence_(window_.get_committed_sequence()) {
  if (has_lease) {
    lease_.emplace(replicas_.get_context().heartbeats, *replica_->shard, replicas_.get_log_id(),
                   replicas_.get_epoch(), [this] {
                     send_requests();
                     leader_.handle_lease_renewal();
                   });
  }
}

void ReplicaSender::drop_lease() {
  if (lease_) {
    lease_->report_dropped();
    lease_.reset();
  }
}

Sequence ReplicaSender::get_unneeded_sequence() const {
  const bool needs_records = state_ != State::kRejected && state_ != State::kDisconnected;
  return needs_records ? replica_->matched_sequence : window_.get_last_sequence();
}

bool ReplicaSender::is_fully_replicated() const {
  return state_ == State::kRejected || !replica_->shard->is_responsive() ||
         announced_sequence_ == window_.get_last_sequence();
}

bool ReplicaSender::is_lagging() const {
  return window_.get_size_between(replica_->matched_sequence, window_.get_committed_sequence()) >
         flow::kQueueBudget;
}

uint64_t ReplicaSender::get_backlog_bytes() const {
  return window_.get_size_between(state_ == State::kReplicating ? sent_sequence_ : replica_->matched_sequence,
                                  window_.get_last_sequence());
}

bool ReplicaSender::is_awaited() const {
  return state_ == State::kReplicating && replica_->shard->get_health() == Health::kHealthy;
}

uint64_t ReplicaSender::get_awaited_bytes() const {
  const uint64_t backlog_bytes = is_awaited() ? get_backlog_bytes() : 0;
  return backlog_bytes - std::min(backlog_bytes, excused_bytes_);
}

void ReplicaSender::handle_new_record(uint64_t size, Channel channel) {
  if (channel != kBulkChannel || !is_awaited()) {
    excused_bytes_ += size;
  }
}

flow::Window& ReplicaSender::get_flow_window(Channel channel) const {
  return replica_->shard->get_flow_control().get_window(storage_client::get_append_flow(channel));
}

bool ReplicaSender::has_pending_requests() const {
  return std::ranges::any_of(loads_, [](const Load& load) { return load.request_count > 0; });
}

// The backlog of a lagging replica stays off the urgent connections unless a commit appears to need it.
wire::TrafficClass ReplicaSender::get_traffic_class(Sequence sequence) const {
  const wire::TrafficClass inherited_class = window_.get_inherited_class(sequence);
  const bool is_deferred =
      is_lagging() && (!leader_.is_commit_overdue() || leader_.has_quorum_without(*this));
  return is_deferred ? std::max(inherited_class, wire::TRAFFIC_CLASS_WRITEBACK) : inherited_class;
}

bool ReplicaSender::can_send(Channel channel) const {
  if (!replica_->shard->is_responsive() && has_pending_requests()) {
    return false;
  }
  // A request that overtakes its predecessor causes a resend, which only a more urgent one justifies.
  return std::ranges::none_of(std::span(loads_).first(channel),
                              [](const Load& load) { return load.cost > 0; });
}

// A full server fails an append that has data, which discards the pending acknowledgements and the commit
// sequence. It must acknowledge and apply the earlier records first, because those may free space.
bool ReplicaSender::has_unacknowledged_progress() const {
  return replica_->shard->is_full() && sent_sequence_ >= leader_.get_epoch_start_sequence() &&
         (replica_->matched_sequence < sent_sequence_ ||
          announced_sequence_ < std::min(window_.get_committed_sequence(), sent_sequence_));
}

bool ReplicaSender::is_sendable(Sequence sequence) const {
  if (sequence > window_.get_last_sequence()) {
    return false;
  }
  const WindowRecord& record = window_.get_record(sequence);
  return !(leader_.is_epoch_outdated() && sequence > leader_.get_exempt_sequence()) &&
         !(record.staged && record.staged->is_in_transit) &&
         (record.payload.empty() || !has_unacknowledged_progress());
}

bool ReplicaSender::is_staged(Sequence sequence) const {
  const WindowRecord& record = window_.get_record(sequence);
  return record.staged && record.staged->server_ids.contains(ServerId(replica_->server.server_id()));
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
    return is_unverified && sent_sequence_ == window_.get_last_sequence() &&
           get_traffic_class(sent_sequence_) < sent_class_;
  }
  return is_unverified || announced_sequence_ < leader_.get_announcement_sequence() ||
         (lease_ && !lease_->is_renewable()) || has_unacknowledged_progress() ||
         accepted_start_id_ != replica_->shard->get_witness().start_id();
}

// Returns nullopt if no record can be sent, whatever the path's windows admit.
std::optional<ReplicaSender::Batch> ReplicaSender::plan_batch() const {
  if (sent_sequence_ < window_.get_base_sequence() || !is_sendable(sent_sequence_ + 1)) {
    return std::nullopt;
  }
  Batch batch{.traffic_class = get_traffic_class(sent_sequence_ + 1),
              .previous_sequence = sent_sequence_,
              .last_sequence = sent_sequence_ + 1,
              .cost = window_.get_record(sent_sequence_ + 1).get_cost()};
  // Overtaken appends are sent again with their payloads, which the link of a forwarding host has no room
  // for.
  const bool would_overtake = std::ranges::any_of(std::span(loads_).subspan(batch.get_channel() + 1),
                                                  [](const Load& load) { return load.cost > 0; });
  if (!can_send(batch.get_channel()) || (would_overtake && is_staged(batch.last_sequence))) {
    return std::nullopt;
  }
  // A request names at most one staged payload, and then has no other record.
  const uint64_t max_cost =
      is_staged(batch.last_sequence)
          ? 0
          : std::min(get_flow_window(batch.get_channel()).get_transfer_size(), wire::kMaxRecordPayloadSize);
  for (Sequence sequence = batch.last_sequence + 1;
       is_sendable(sequence) && !is_staged(sequence) && get_traffic_class(sequence) == batch.traffic_class &&
       batch.cost + window_.get_record(sequence).get_cost() <= max_cost;
       ++sequence) {
    batch.cost += window_.get_record(sequence).get_cost();
    batch.last_sequence = sequence;
  }
  return batch;
}

void ReplicaSender::send_requests() {
  if (state_ != State::kReplicating) {
    return;
  }
  if (sent_sequence_ < window_.get_base_sequence()) {
    cancel_wait_for_window();
    if (has_pending_requests()) {
      return;
    }
    sent_sequence_ = window_.get_last_sequence();
  }
  while (const std::optional<Batch> batch = plan_batch()) {
    const Channel channel = batch->get_channel();
    if (awaited_channel_ == channel) {
      return;
    }
    cancel_wait_for_window();
    std::optional<flow::Window::Permit> permit = get_flow_window(channel).try_acquire(batch->cost);
    if (!permit) {
      awaited_channel_ = channel;
      window_wait_.spawn(wait_for_window(channel, batch->cost));
      return;
    }
    send_batch(*batch, std::move(permit));
  }
  if (!is_sendable(sent_sequence_ + 1) && needs_empty_append()) {
    send_batch({get_traffic_class(sent_sequence_), sent_sequence_, sent_sequence_}, std::nullopt);
  }
}

void ReplicaSender::cancel_wait_for_window() {
  window_wait_.cancel_all();
  awaited_channel_.reset();
}

Task<> ReplicaSender::wait_for_window(Channel channel, uint64_t cost) {
  std::optional<flow::Window::Permit> permit =
      co_await get_flow_window(channel).acquire(cost, replicas_.get_log_id());
  awaited_channel_.reset();
  if (const std::optional<Batch> batch = plan_batch(); batch && batch->get_channel() == channel) {
    permit->set_size(batch->cost);
    send_batch(*batch, std::exchange(permit, std::nullopt));
  }
  permit.reset();
  send_requests();
}

void ReplicaSender::send_batch(const Batch& batch, std::optional<flow::Window::Permit> permit) {
  const Channel channel = batch.get_channel();
  FlowControl::Transfer transfer =
      replica_->shard->start_transfer(storage_client::get_append_flow(channel), std::move(permit));
  wire::AppendRequest request;
  request.set_log_id(replicas_.get_log_id());
  request.set_membership_number(replicas_.get_membership().number());
  request.set_epoch(replicas_.get_epoch());
  *request.mutable_holder() = replicas_.get_context().holder;
  *request.mutable_previous() = wire::encode_position(window_.get_position(batch.previous_sequence));
  request.set_commit_sequence(window_.get_committed_sequence());
  request.set_traffic_class(batch.traffic_class);
  request.set_is_window_used(channel == kBulkChannel && transfer.is_window_used());
  request.set_confirmed_start_id(replica_->confirmed_start_id);
  BufferList payload;
  while (sent_sequence_ < batch.last_sequence) {
    const WindowRecord& record = window_.get_record(++sent_sequence_);
    *request.add_records() = record.header;
    if (record.staged && record.staged->server_ids.erase(ServerId(replica_->server.server_id())) > 0) {
      request.set_payload_sha256(record.staged->sha256);
    } else {
      payload.insert(payload.end(), record.payload.begin(), record.payload.end());
    }
  }
  sent_class_ = batch.traffic_class;
  excused_bytes_ = std::min(excused_bytes_ - std::min(excused_bytes_, batch.cost / 2), get_backlog_bytes());
  ++loads_[channel].request_count;
  loads_[channel].cost += batch.cost;
  tasks_.spawn(run_append(batch, std::move(transfer), std::move(request), std::move(payload),
                          lease_ ? lease_->create_append_stamp() : ReplicaLease::AppendStamp()));
  replicas_.get_backlog_condition().notify_all();
}

Task<> ReplicaSender::run_append(Batch batch, FlowControl::Transfer transfer, wire::AppendRequest request,
                                 BufferList payload, ReplicaLease::AppendStamp lease_stamp) {
  const Sequence commit_sequence = std::min(Sequence(request.commit_sequence()), batch.last_sequence);
  transfer.set_payload_size(get_total_size(payload));
  const auto reply = co_await replica_->shard->call(wire::kAppend, std::move(request), batch.get_channel(),
                                                    storage_client::kAppendTimeout, std::move(payload));
  --loads_[batch.get_channel()].request_count;
  loads_[batch.get_channel()].cost -= batch.cost;
  if (!reply) {
    start_backoff();
  } else if (reply->message.status() == wire::LOG_STATUS_OK) {
    if (reply->message.state().trust() != wire::REPLICA_TRUST_CONFIRMED && confirmation_retry_.empty()) {
      confirmation_retry_.spawn(repeat_confirmation());
    }
    transfer.complete(reply->message.feedback());
    leader_.record_feedback(reply->message.feedback());
    handle_acceptance(batch, commit_sequence, lease_stamp);
  } else {
    handle_refusal(batch, reply->message);
    // This must be the last statement, because it may destroy this object.
    replicas_.adopt_membership(reply->message.state().membership());
  }
}

// An accepted append confirms no replica that has yet to receive the membership from a controller.
Task<> ReplicaSender::repeat_confirmation() {
  co_await sleep_for(kConfirmationRetryInterval);
  accepted_start_id_ = StartId();
  send_requests();
}

void ReplicaSender::handle_acceptance(const Batch& batch, Sequence commit_sequence,
                                      ReplicaLease::AppendStamp lease_stamp) {
  backoff_.reset_delay();
  has_accepted_append_ = true;
  accepted_start_id_ = StartId(replica_->shard->get_witness().start_id());
  // Records of earlier epochs never count: a catch-up may still replace them.
  if (batch.last_sequence >= leader_.get_epoch_start_sequence()) {
    replica_->matched_sequence = std::max(replica_->matched_sequence, batch.last_sequence);
  }
  announced_sequence_ = std::max(announced_sequence_, commit_sequence);
  if (lease_) {
    lease_->record_accepted_append(lease_stamp);
    leader_.handle_lease_renewal();
  }
  leader_.handle_progress();
  send_requests();
}

void ReplicaSender::handle_refusal(const Batch& batch, const wire::LogResponse& response) {
  switch (response.status()) {
    case wire::LOG_STATUS_BEHIND:
      handle_missing_predecessor(batch, response.state());
      break;
    case wire::LOG_STATUS_PAYLOAD_MISSING:
      replica_->shard->suspend_forwarding();
      start_backoff();
      break;
    case wire::LOG_STATUS_UNCONFIRMED:
      replicas_.report_unconfirmed_replica();
      start_backoff();
      break;
    case wire::LOG_STATUS_STALE_EPOCH:
    case wire::LOG_STATUS_DELETED:
      reject_epoch(response);
      break;
    default:
      start_backoff();
  }
}

void ReplicaSender::handle_missing_predecessor(const Batch& batch, const wire::ReplicaState& state) {
  const wire::Position last = wire::decode_position(state.last());
  // A divergent tail begins after the replica's committed position.
  const Sequence resume_sequence =
      window_.contains_position(last)
          ? last.sequence
          : std::max(Sequence(state.committed().sequence()), window_.get_base_sequence());
  if (resume_sequence <= last.sequence && resume_sequence < batch.previous_sequence) {
    restart_from(resume_sequence);
  } else {
    start_catch_up();
  }
}

// Ends the tasks of the previous state. Requests that are still in a send queue are dropped.
void ReplicaSender::enter_state(State state) {
  HANDOFF_CHECK(state_ != State::kRejected, "a rejected sender changed its state: log_id={}",
                replicas_.get_log_id());
  tasks_.cancel_all();
  cancel_wait_for_window();
  loads_ = {};
  state_ = state;
  replicas_.get_backlog_condition().notify_all();
}

void ReplicaSender::restart_from(Sequence sent_sequence) {
  enter_state(State::kReplicating);
  sent_sequence_ = sent_sequence;
  has_accepted_append_ = false;
  excused_bytes_ = get_backlog_bytes();
  send_requests();
}

void ReplicaSender::start_backoff() {
  enter_state(State::kBackingOff);
  tasks_.spawn(retry_after_backoff());
}

void ReplicaSender::start_catch_up() {
  enter_state(State::kCatchingUp);
  tasks_.spawn(catch_up_from_peer());
}

void ReplicaSender::reject_epoch(wire::LogResponse response) {
  enter_state(State::kRejected);
  rejection_ = std::move(response);
  leader_.handle_rejection();
}

Task<> ReplicaSender::retry_after_backoff() {
  co_await backoff_.wait_for_retry();
  if (!replica_->shard->is_reachable()) {
    state_ = State::kDisconnected;
    leader_.handle_progress();
    co_await replica_->shard->wait_until_reachable();
    backoff_.reset_delay();
  }
  restart_from(window_.get_last_sequence());
}

wire::CatchUpUrgency ReplicaSender::get_catch_up_urgency() const {
  const bool is_guest_waiting = lease_ || window_.has_uncommitted_urgent_record();
  if ((!is_guest_waiting && !window_.has_uncommitted_record()) || leader_.has_quorum_without(*this)) {
    return wire::CATCH_UP_URGENCY_NONE;
  }
  return is_guest_waiting ? wire::CATCH_UP_URGENCY_GUEST : wire::CATCH_UP_URGENCY_WRITEBACK;
}

// The restart leads to a new catch-up request.
Task<> ReplicaSender::restart_when_urgency_exceeds(wire::CatchUpUrgency urgency) {
  do {
    co_await sleep_for(storage_client::kHealthCheckInterval);
  } while (get_catch_up_urgency() <= urgency);
  restart_from(window_.get_last_sequence());
}

Task<> ReplicaSender::catch_up_from_peer() {
  if (catch_up_.has_source()) {
    const wire::CatchUpUrgency urgency = get_catch_up_urgency();
    if (urgency != wire::CATCH_UP_URGENCY_GUEST) {
      tasks_.spawn(restart_when_urgency_exceeds(urgency));
    }
    // Only progress is retried without a delay.
    if (co_await catch_up_.request_copy(urgency)) {
      restart_from(window_.get_last_sequence());
      co_return;
    }
  }
  state_ = State::kBackingOff;
  // The retry does not wait for this check, and cancels it.
  tasks_.spawn([this]() -> Task<> {
    if (co_await check_record_is_lost(replicas_, window_.get_position(window_.get_base_sequence()))) {
      wire::LogResponse response;
      response.set_status(wire::LOG_STATUS_BEHIND);
      reject_epoch(std::move(response));
    }
  });
  co_await retry_after_backoff();
}

}  // namespace handoff::replication

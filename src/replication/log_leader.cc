#include "replication/log_leader.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>

#include "base/common/guards.h"
#include "base/common/log.h"
#include "protocol/limits.h"
#include "protocol/min_epoch.h"

namespace handoff::replication {
namespace {

// Longer than the gaps between the records of a log that has a small share of storage.
constexpr Duration kIdleInterval = 400ms;
// A record that a full server still has room for commits within this time.
constexpr Duration kMinRefusedRecordAge = 250ms;

}  // namespace

LogLeader::LogLeader(ReplicaSet& replicas, const LogObserver& observer, LogTail tail)
    : replicas_(replicas), observer_(observer), window_(replicas.get_context().counters, std::move(tail)) {}

void LogLeader::start_epoch(Epoch epoch, WindowRecord record) {
  HANDOFF_CHECK(epoch >= replicas_.get_epoch(), "the epoch decreased: log_id={} epoch={} previous_epoch={}",
                replicas_.get_log_id(), epoch, replicas_.get_epoch());
  end_epoch();
  replicas_.set_epoch(epoch);
  epoch_start_sequence_ = window_.get_last_sequence() + 1;
  update_senders();
  append_record(std::move(record));
  for (WindowRecord& withdrawn : std::exchange(withdrawn_records_, {})) {
    append_record(std::move(withdrawn));
  }
  if (is_epoch_outdated()) {
    observer_.on_rejection();
  }
}

void LogLeader::exempt_appended_records() {
  exempt_sequence_ = window_.get_last_sequence();
  send_requests();
}

bool LogLeader::is_epoch_outdated() const {
  return replicas_.get_epoch() < wire::get_min_epoch(replicas_.get_membership());
}

bool LogLeader::has_withdrawable_records() const {
  return window_.get_last_sequence() > std::max(window_.get_committed_sequence(), epoch_start_sequence_);
}

// An export or a verification applies the records that it finds on a quorum, before the leader need know.
Sequence LogLeader::find_last_kept_sequence(const QuorumResponse& poll) const {
  std::map<uint64_t, Sequence> last_sequences;
  bool has_full_voter = false;
  for (const Vote& vote : poll.votes) {
    if (vote.is_accepted) {
      const wire::Position last = vote.get_last_position();
      last_sequences[vote.replica->server.server_id()] =
          window_.contains_position(last) ? last.sequence : Sequence();
      has_full_voter |= vote.replica->shard->is_full();
    }
  }
  // Recovered records stay, because an earlier leader may have committed them.
  Sequence kept_sequence = std::max(window_.get_committed_sequence(), epoch_start_sequence_);
  if (const wire::Position applied = poll.get_committed_position(); window_.contains_position(applied)) {
    kept_sequence = std::max(kept_sequence, applied.sequence);
  }
  for (const auto& entry : last_sequences) {
    // Discards do not wait for an absent member. If only that one has applied a record, it is copied again.
    const auto may_have_record = [&](const RemoteReplica& replica) {
      const auto voter = last_sequences.find(replica.server.server_id());
      return voter == last_sequences.end() ? !has_full_voter : voter->second >= entry.second;
    };
    if (replicas_.has_quorum(may_have_record)) {
      kept_sequence = std::max(kept_sequence, entry.second);
    }
  }
  return kept_sequence;
}

// The records are appended again after a copy of each discard; the original keeps its position among the
// writes, so the final contents are the same.
void LogLeader::withdraw_records(const QuorumResponse& poll) {
  forwarder_.cancel_transfers();
  std::vector<WindowRecord> originals = window_.take_records_after(find_last_kept_sequence(poll));
  for (WindowRecord& original : originals) {
    original.staged.reset();
    original.route = PayloadRoute::kFanOut;
    if (original.is_discard() && !std::exchange(original.has_overtaken_data, true)) {
      withdrawn_records_.emplace_back(original).completion = {};
    }
  }
  std::ranges::move(originals, std::back_inserter(withdrawn_records_));
}

bool LogLeader::has_blocked_discard() const {
  const Sequence first_sequence = window_.get_committed_sequence() + 1;
  const auto is_full = [](const auto& replica) { return replica->shard->is_full(); };
  const auto has_space = [](const RemoteReplica& replica) {
    return !replica.shard->is_full() && replica.shard->is_reachable();
  };
  if (first_sequence > window_.get_last_sequence() ||
      get_time() < window_.get_record(first_sequence).append_time + kMinRefusedRecordAge ||
      window_.get_record(first_sequence).payload.empty() ||
      std::ranges::none_of(replicas_.get_replicas(), is_full) || replicas_.has_quorum(has_space)) {
    return false;
  }
  for (Sequence sequence = std::max(first_sequence, epoch_start_sequence_);
       sequence <= window_.get_last_sequence(); ++sequence) {
    if (const WindowRecord& record = window_.get_record(sequence);
        record.is_discard() && !record.has_overtaken_data) {
      return true;
    }
  }
  return false;
}

void LogLeader::check_replica_starts(TimePoint time) {
  for (const auto& replica : replicas_.get_replicas()) {
    replica->shard->ping_if_silent_since(time);
  }
  send_requests();
}

void LogLeader::end_epoch() {
  for (const auto& sender : std::exchange(senders_, {})) {
    sender->drop_lease();
  }
}

void LogLeader::append_record(WindowRecord record) {
  const Channel channel = get_channel(record.traffic_class);
  WindowRecord& added = window_.add_record(replicas_.get_epoch(), std::move(record));
  const uint64_t size =
      window_.get_size_between(window_.get_last_sequence() - 1, window_.get_last_sequence());
  added.staged = forwarder_.start_transfer(added, size);
  if (channel != kBulkChannel && deadline_timer_.empty()) {
    deadline_timer_.spawn(check_urgent_records());
  }
  for (const auto& sender : senders_) {
    sender->handle_new_record(size, channel);
  }
  send_requests();
  start_idle_timer();
}

void LogLeader::apply_membership() {
  if (senders_.empty()) {
    return;
  }
  update_senders();
  advance_commit();
  send_requests();
  if (is_epoch_outdated() || !list_rejections().empty()) {
    observer_.on_rejection();
  }
}

void LogLeader::update_senders() {
  std::vector<std::unique_ptr<ReplicaSender>> senders;
  for (const auto& replica : replicas_.get_replicas()) {
    const auto existing = std::ranges::find_if(
        senders_, [&](const auto& sender) { return sender && &sender->get_replica() == replica.get(); });
    senders.push_back(existing != senders_.end()
                          ? std::move(*existing)
                          : std::make_unique<ReplicaSender>(static_cast<Leader&>(*this), replicas_, window_,
                                                            replica, observer_.on_lease_renewal != nullptr));
  }
  senders_ = std::move(senders);
}

const ReplicaSender& LogLeader::get_sender(const RemoteReplica& replica) const {
  const auto sender = std::ranges::find_if(
      senders_, [&](const auto& candidate) { return &candidate->get_replica() == &replica; });
  HANDOFF_CHECK(sender != senders_.end(), "the epoch has ended: log_id={}", replicas_.get_log_id());
  return **sender;
}

void LogLeader::send_requests() {
  for (const auto& sender : senders_) {
    sender->send_requests();
  }
}

void LogLeader::advance_commit() {
  Sequence sequence = window_.get_committed_sequence();
  for (const auto& candidate : replicas_.get_replicas()) {
    const Sequence matched = candidate->matched_sequence;
    if (matched > sequence && (replicas_.has_quorum([&](const RemoteReplica& replica) {
          return replica.matched_sequence >= matched;
        }) || !is_guard_enabled("commit_quorum"))) {
      sequence = matched;
    }
  }
  while (window_.get_committed_sequence() < sequence) {
    const WindowRecord& record = window_.commit_next_record();
    replicas_.raise_read_floor(wire::decode_position(record.header.position()));
    if (get_channel(record.traffic_class) != kBulkChannel) {
      latency_sample_time_ = get_time();
      commit_latency_ = latency_sample_time_ - record.append_time;
      min_commit_latency_ = std::min(min_commit_latency_, commit_latency_);
    }
    if (observer_.on_commit) {
      observer_.on_commit(record.header);
    }
    start_idle_timer();
  }
  trim_window();
}

void LogLeader::trim_window() {
  Sequence unneeded_sequence = window_.get_committed_sequence();
  for (const auto& sender : senders_) {
    unneeded_sequence = std::min(unneeded_sequence, sender->get_unneeded_sequence());
  }
  window_.trim_records(unneeded_sequence);
}

void LogLeader::start_idle_timer() {
  if (idle_timer_.empty()) {
    idle_timer_.spawn(announce_commit_when_idle());
  }
}

void LogLeader::record_feedback(const wire::FlowFeedback& feedback) {
  if (window_.get_committed_sequence() < epoch_start_sequence_) {
    epoch_start_feedback_ = feedback;
  }
}

void LogLeader::handle_rejection() {
  trim_window();
  observer_.on_rejection();
}

bool LogLeader::has_quorum_without(const ReplicaSender& sender) const {
  return replicas_.has_quorum([&](const RemoteReplica& replica) {
    const ReplicaSender& peer = get_sender(replica);
    return &peer != &sender && peer.get_state() == ReplicaSender::State::kReplicating && !peer.is_lagging() &&
           replica.shard->get_health() < Health::kStalled;
  });
}

bool LogLeader::has_capacity(Channel channel) const {
  if (channel != kBulkChannel) {
    return channel == kUrgentChannel || replicas_.has_quorum([&](const RemoteReplica& replica) {
      return get_sender(replica).get_backlog_bytes() <= kMaxGuestBacklogBytes;
    });
  }
  // Half a window is enough to refill it. With less than two records in it, the backlog must be empty.
  const auto get_limit = [&](const RemoteReplica& replica) {
    return forwarder_.get_in_flight_bytes() +
           replica.shard->get_flow_control().get_limiting_window(kBulkChannel).get_size() / 2;
  };
  return replicas_.has_quorum([&](const RemoteReplica& replica) {
    return get_sender(replica).get_backlog_bytes() <= get_limit(replica);
  }) && std::ranges::all_of(senders_, [&](const auto& sender) {
           return sender->get_awaited_bytes() <= get_limit(sender->get_replica());
         });
}

Duration LogLeader::estimate_flush_latency() const {
  const Duration uncommitted_age =
      window_.has_uncommitted_record()
          ? get_time() - window_.get_record(window_.get_committed_sequence() + 1).append_time
          : 0s;
  if (senders_.empty()) {
    return uncommitted_age;
  }
  // A stalled replica's latency grows with the clock, so each is read once.
  boost::container::small_flat_map<const RemoteReplica*, Duration, 2 * wire::kReplicaCount> latencies;
  for (const auto& replica : replicas_.get_replicas()) {
    const Duration latency = replica->shard->get_flow_control().get_append_latency();
    const bool is_replicating = get_sender(*replica).get_state() == ReplicaSender::State::kReplicating;
    latencies[replica.get()] = is_replicating ? latency : std::max(latency, uncommitted_age);
  }
  Duration quorum_latency = Duration::max();
  for (const auto& [candidate, latency] : latencies) {
    if (replicas_.has_quorum(
            [&](const RemoteReplica& replica) { return latencies.at(&replica) <= latency; })) {
      quorum_latency = std::min(quorum_latency, latency);
    }
  }
  return quorum_latency;
}

// Ends after an interval without a switchover or guest record, unless a lagging replica may become necessary.
Task<> LogLeader::check_urgent_records() {
  while (due_sequence_ != window_.get_last_urgent_sequence() ||
         (is_commit_overdue() && std::ranges::any_of(senders_, &ReplicaSender::is_lagging))) {
    const Sequence urgent_sequence = window_.get_last_urgent_sequence();
    co_await sleep_for(storage_client::kHealthCheckInterval);
    due_sequence_ = urgent_sequence;
    send_requests();
  }
  announce_commit();
}

Task<> LogLeader::announce_commit_when_idle() {
  Sequence last_sequence;
  while (std::exchange(last_sequence, window_.get_last_sequence()) != window_.get_last_sequence()) {
    co_await sleep_for(kIdleInterval);
  }
  announce_commit();
}

void LogLeader::announce_commit() {
  announcement_sequence_ = window_.get_committed_sequence();
  send_requests();
}

const WindowRecord* LogLeader::find_last_uncommitted_record() const {
  const Sequence sequence = window_.get_last_sequence();
  return sequence > window_.get_committed_sequence() ? &window_.get_record(sequence) : nullptr;
}

bool LogLeader::is_fully_replicated() const {
  return std::ranges::all_of(senders_, &ReplicaSender::is_fully_replicated);
}

bool LogLeader::has_lease() const { return has_lease_until(get_time() + 1ns); }

bool LogLeader::is_lease_confirmed(uint64_t sequence) const {
  return replicas_.has_quorum(
      [&](const RemoteReplica& replica) { return get_sender(replica).is_lease_confirmed(sequence); });
}

void LogLeader::request_lease_confirmation(uint64_t sequence, Condition& answered) {
  for (const auto& sender : senders_) {
    sender->request_lease_confirmation(sequence, answered);
  }
}

bool LogLeader::has_lease_until(TimePoint time) const {
  return replicas_.has_quorum(
      [&](const RemoteReplica& replica) { return time <= get_sender(replica).get_lease_end_time(); });
}

TimePoint LogLeader::get_lease_end_time() const {
  TimePoint end_time = TimePoint::min();
  for (const auto& sender : senders_) {
    if (const TimePoint time = sender->get_lease_end_time(); time > end_time && has_lease_until(time)) {
      end_time = time;
    }
  }
  return end_time;
}

std::vector<wire::LogResponse> LogLeader::list_rejections() const {
  std::vector<wire::LogResponse> rejections;
  for (const auto& sender : senders_) {
    if (sender->get_rejection()) {
      rejections.push_back(*sender->get_rejection());
    }
  }
  return rejections;
}

bool LogLeader::has_accepting_quorum() const {
  // Between two epochs, no replica has rejected the next one.
  return senders_.empty() || replicas_.has_quorum([&](const RemoteReplica& replica) {
    return !get_sender(replica).get_rejection();
  });
}

Duration LogLeader::get_commit_latency() const {
  const Sequence sequence = window_.get_last_urgent_sequence();
  if (sequence <= window_.get_committed_sequence()) {
    return commit_latency_;
  }
  return std::max(commit_latency_, get_time() - window_.get_record(sequence).append_time);
}

}  // namespace handoff::replication

#include "controller/catalog/log_holder.h"

#include "base/common/guards.h"
#include "base/io/combinators.h"
#include "ownership/election.h"
#include "protocol/min_epoch.h"
#include "replication/log_reader.h"
#include "replication/recovery.h"
#include "replication/storage_pool.h"

namespace handoff::controller {
namespace {

using replication::QuorumResponse;
using replication::Vote;

constexpr Duration kCommitCheckInterval = 250ms;
// An append that takes longer is an outage even if a quorum answers, as with full or stalled devices.
constexpr Duration kStallDuration = 3s;
// The epoch may continue a tail whose only replica has since been quarantined. A new one needs no such tail.
constexpr Duration kMaxStallDuration = 10s;
constexpr Duration kIdlePingInterval = 2s;
constexpr Duration kReadTimeout = 15s;

bool has_majority_with_record(const QuorumResponse& poll, wire::Position position) {
  const auto has_voted = [&](const wire::StorageServer& server) {
    return std::ranges::any_of(
        poll.votes, [&](const Vote& vote) { return vote.replica->server.server_id() == server.server_id(); });
  };
  return wire::has_quorum(poll.membership, has_voted) &&
         poll.find_most_advanced()->get_last_position() >= position;
}

}  // namespace

LogHolder::LogHolder(Runtime& runtime, std::string controller_name, const wire::LogLayout& layout,
                     Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      context_(runtime, std::move(controller_name), replication::kDefaultMaxReplicaWait,
               wire::PLATFORM_PHYSICAL),
      log_(context_, layout, {.on_rejection = [] {}}) {}

wire::LogLayout LogHolder::get_layout() {
  wire::LogLayout layout;
  layout.set_log_id(replicas_.get_log_id());
  *layout.mutable_membership() = replicas_.describe_membership();
  return layout;
}

LogHolder::Starts LogHolder::list_starts() const {
  Starts starts;
  for (const auto& replica : replicas_.get_replicas()) {
    starts.emplace_back(replica, replica->shard->get_witness().start_id());
  }
  return starts;
}

void LogHolder::confirm_starts(const Starts& starts) {
  for (const auto& [replica, start_id] : starts) {
    replica->confirmed_start_id = start_id;
  }
}

Task<Result<std::string>> LogHolder::acquire(Evidence evidence) {
  log_.stop_leading({ErrorCode::kNotOwner, "the catalog's log is being acquired again"});
  for (const auto& replica : replicas_.get_replicas()) {
    replica->confirmed_start_id = {};
  }
  replicas_.set_read_floor_as_end(false);
  // A forced recovery has discarded the records that its replicas lack.
  if (evidence.known_end.epoch < wire::get_min_epoch(replicas_.get_membership())) {
    evidence.known_end = {};
  }
  replicas_.set_catalog_end(evidence.is_end_confirmed ? std::optional(evidence.known_end) : std::nullopt);
  const QuorumResponse poll = co_await replication::probe_replicas(replicas_);
  for (const Vote& vote : poll.votes) {
    callbacks_.on_metadata(vote.state.metadata());
  }
  const Starts starts = list_starts();
  // The known end is that of the last transaction with an effect, so it also covers a write that a power loss
  // has torn. Otherwise the vote of such a replica would not count.
  if (!poll.has_quorum() && evidence.is_end_confirmed && has_majority_with_record(poll, evidence.known_end)) {
    confirm_starts(starts);
  } else if (!poll.has_quorum() || poll.is_deleted) {
    co_return poll.make_quorum_error();
  }
  // A rollback can erase a promise from every voter, and a restore from etcd. Epochs rise more slowly than
  // the wall clock's microseconds.
  const Epoch wall_time_epoch(std::max(0ns, Duration(context_.runtime.get_wall_time().time_since_epoch())) /
                              1us);
  replication::Fence fence = ownership::make_election_fence(
      poll.get_max_promised_epoch(), std::max({evidence.max_epoch, get_epoch(), wall_time_epoch,
                                               Epoch(wire::get_min_epoch(poll.membership))}));
  fence.straggler_timeout = ownership::kElectionStragglerTimeout;
  CO_RETURN_IF_ERROR(co_await callbacks_.reserve_epoch(fence.epoch));
  replication::Recovery recovery = co_await replication::recover_ownership_log(replicas_, fence);
  CO_ASSIGN_OR_RETURN(replication::LogTail tail, std::move(recovery.tail));
  // This precedes the epoch start, which makes any log look newer.
  if (const wire::Position last = tail.get_last_position();
      last < evidence.known_end && is_guard_enabled("catalog_known_end")) {
    co_return make_error(ErrorCode::kCorruption,
                         "its replicas have lost transactions; start the absent servers, or run 'handoff "
                         "storage recover': log_id={} last_position={}.{} known_end={}.{}",
                         poll.log_id, last.epoch, last.sequence, evidence.known_end.epoch,
                         evidence.known_end.sequence);
  }
  confirm_starts(starts);
  CO_RETURN_IF_ERROR(co_await wait_for_commit(log_.start_epoch(fence.epoch, std::move(tail))));
  replicas_.set_read_floor_as_end(true);
  co_return recovery.poll.find_most_advanced()->state.metadata();
}

Task<Result<>> LogHolder::append_records(std::vector<replication::WindowRecord> records) {
  Future<Result<>> completion;
  for (replication::WindowRecord& record : records) {
    record.traffic_class = wire::TRAFFIC_CLASS_GUEST;
    completion = log_.append_record(std::move(record));
  }
  return wait_for_commit(std::move(completion));
}

Task<Result<>> LogHolder::wait_for_commit(Future<Result<>> completion) {
  TimePoint start_time = get_time();
  while (!co_await completion.wait_until(get_time() + kCommitCheckInterval)) {
    CO_ASSIGN_OR_RETURN(const bool has_quorum, co_await check_epoch());
    if (!has_quorum) {
      start_time = get_time();
    } else if (!completion.is_ready() && get_time() > start_time + kStallDuration) {
      Failure stall = make_error(ErrorCode::kTimeout,
                                 "its servers answer, but have not stored a record in {} s: log_id={}",
                                 kStallDuration / 1s, replicas_.get_log_id());
      if (get_time() > start_time + kMaxStallDuration) {
        co_return stall;
      }
      callbacks_.on_outage(stall.value());
    }
  }
  co_return co_await completion.wait();
}

Task<Result<Buffer>> LogHolder::read_data(ByteRange range) {
  wire::ReadRequest request;
  request.set_offset(range.offset);
  request.set_length(range.length);
  request.set_traffic_class(wire::TRAFFIC_CLASS_GUEST);
  CO_ASSIGN_OR_RETURN(replication::VolumeContents contents,
                      co_await run_with_timeout(replication::read_log(replicas_, std::move(request)),
                                                kReadTimeout, "a read of the catalog's log"));
  if (contents.data.size() != range.length) {
    co_return make_error(ErrorCode::kCorruption, "the catalog's log has a hole: offset={} length={}",
                         range.offset, range.length);
  }
  co_return std::move(contents.data);
}

// A replica that has promised a higher epoch would reject every append, even if the others accept them.
Result<> LogHolder::check_promises(const QuorumResponse& poll) const {
  const Epoch required_epoch =
      std::max(poll.get_max_promised_epoch(), Epoch(wire::get_min_epoch(poll.membership)));
  if (required_epoch > get_epoch()) {
    return make_error(ErrorCode::kStaleEpoch, "its log was fenced: log_id={} epoch={} required_epoch={}",
                      poll.log_id, get_epoch(), required_epoch);
  }
  return {};
}

// The witnesses in this holder's requests show that a start has kept its records. A later probe of a trusted
// quorum shows that the start has forgotten no successor.
Task<Result<bool>> LogHolder::check_epoch() {
  log_.find_leader()->check_replica_starts(get_time() - kIdlePingInterval);
  const Starts starts = list_starts();
  const QuorumResponse poll = co_await replication::probe_replicas(replicas_);
  CO_RETURN_IF_ERROR(check_promises(poll));
  if (poll.has_quorum()) {
    confirm_starts(starts);
    co_return true;
  }
  if (has_majority_with_record(poll, {})) {
    co_return poll.make_quorum_error();
  }
  callbacks_.on_outage(poll.make_quorum_error().value());
  co_return false;
}

Task<Result<>> LogHolder::check_quorum() {
  const QuorumResponse poll = co_await replication::probe_replicas(replicas_);
  co_return poll.has_quorum() ? check_promises(poll) : poll.make_quorum_error();
}

}  // namespace handoff::controller

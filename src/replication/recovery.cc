#include "replication/recovery.h"

#include "base/common/guards.h"
#include "base/memory/checksum.h"
#include "protocol/extents.h"

namespace handoff::replication {
namespace {

Result<> add_tail_records(LogTail& tail, const rpc::Reply<wire::ReadTailResponse>& reply) {
  const Buffer payload = concatenate_buffers(reply.payload);
  uint64_t offset = 0;
  for (const wire::LogRecord& header : reply.message.records()) {
    ASSIGN_OR_RETURN(const auto extents,
                     wire::decode_extents(header.extents(), kMaxDiskSize, ExtentKind::kLost));
    const uint64_t size = std::min(wire::get_payload_size(extents), payload.size() - offset);
    const Sequence expected_sequence = tail.get_last_position().sequence + 1;
    WindowRecord& record = tail.records.emplace_back();
    record.header = header;
    record.payload = {payload.slice(offset, size)};
    offset += size;
    if (header.position().sequence() != expected_sequence ||
        compute_crc32c(record.payload) != header.payload_crc32c()) {
      return make_error(ErrorCode::kCorruption, "invalid tail record: sequence={} expected_sequence={}",
                        header.position().sequence(), expected_sequence);
    }
  }
  return {};
}

// The uncommitted records are read into memory, so that the new epoch survives the loss of `source`.
Task<Result<LogTail>> read_tail(const QuorumResponse& poll, const Vote& source) {
  const wire::Position last = source.get_last_position();
  LogTail tail{poll.get_committed_position(), {}};
  if (!is_guard_enabled("tail_recovery")) {
    co_return std::move(tail);
  }
  while (tail.get_last_position().sequence < last.sequence) {
    wire::ReadTailRequest request;
    request.set_log_id(poll.log_id);
    request.set_epoch(source.state.promised_epoch());
    request.set_first_sequence(tail.get_last_position().sequence + 1);
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await source.replica->shard->call(wire::kReadTail, request, kGuestChannel));
    const wire::Position previous = wire::decode_position(reply.message.previous());
    const bool has_committed_since = previous.sequence >= request.first_sequence();
    if (reply.message.status() != wire::LOG_STATUS_OK ||
        (reply.message.records().empty() && !has_committed_since)) {
      co_return make_error(ErrorCode::kUnavailable, "{} returned no tail: log_id={} sequence={} status={}",
                           source.replica->server.name(), poll.log_id, request.first_sequence(),
                           wire::LogStatus_Name(reply.message.status()));
    }
    if (has_committed_since) {
      tail = {previous, {}};
    }
    if (previous != tail.get_last_position()) {
      break;
    }
    CO_RETURN_IF_ERROR(add_tail_records(tail, reply));
  }
  // A catch-up can replace the tail of a fenced replica.
  if (tail.get_last_position() != last) {
    co_return make_error(ErrorCode::kUnavailable, "the tail on {} changed during recovery: log_id={}",
                         source.replica->server.name(), poll.log_id);
  }
  co_return std::move(tail);
}

bool is_intact(const Result<LogTail>& tail) {
  return tail && std::ranges::none_of(tail->records, [](const WindowRecord& record) {
           return std::ranges::count(record.header.extents().kinds(),
                                     static_cast<uint32_t>(ExtentKind::kLost)) > 0;
         });
}

// Any fenced quorum is sufficient. If full servers would keep the longest tail from committing, and the other
// votes are such a quorum, that tail has never committed and its vote is dropped.
void drop_refused_tail(QuorumResponse& poll) {
  const wire::Position last = poll.find_most_advanced()->get_last_position();
  const wire::Position committed = poll.get_committed_position();
  const VotePredicate lacks_tail = [&](const Vote& vote) {
    return vote.is_accepted && vote.get_last_position() < last;
  };
  const VotePredicate refuses_tail = [&](const Vote& vote) {
    return lacks_tail(vote) && vote.replica->shard->is_full();
  };
  // Only an undetected rollback leaves a quorum without a committed record.
  const VotePredicate has_commits = [&](const Vote& vote) {
    return lacks_tail(vote) && vote.get_last_position() >= committed;
  };
  if (poll.is_in_every_quorum(refuses_tail) && poll.has_quorum(lacks_tail) &&
      std::ranges::any_of(poll.votes, has_commits)) {
    std::erase_if(poll.votes, [&](const Vote& vote) { return vote.is_accepted && !lacks_tail(vote); });
  }
}

}  // namespace

Task<Recovery> recover_log(ReplicaSet& replicas, Fence fence, VotePredicate is_preferred) {
  // Any fenced quorum is sufficient, so a replica whose tail no voter can return is left out.
  std::set<ServerId> excluded_server_ids;
  const auto is_usable = [&](const Vote& vote) {
    return vote.is_accepted && !excluded_server_ids.contains(ServerId(vote.replica->server.server_id()));
  };
  const auto is_sufficient = [&](const Vote& vote) {
    return is_usable(vote) && (!is_preferred || is_preferred(vote));
  };
  std::optional<Error> tail_error;
  // The last resort, once every quorum has a replica with a corrupt tail: it costs those sectors instead of
  // the log. Until then, an absent replica may have an intact copy, or show that the record never committed.
  std::set<ServerId> damaged_server_ids;
  std::optional<Recovery> damaged_recovery;
  while (true) {
    QuorumResponse poll = co_await fence_replicas(replicas, fence, is_sufficient);
    if (is_preferred && poll.has_quorum(is_sufficient)) {
      std::erase_if(poll.votes, std::not_fn(is_preferred));
    }
    std::erase_if(poll.votes, [&](const Vote& vote) { return vote.is_accepted && !is_usable(vote); });
    if (!poll.has_quorum(&Vote::is_accepted)) {
      const auto may_be_intact = [&](const wire::StorageServer& server) {
        return !damaged_server_ids.contains(ServerId(server.server_id()));
      };
      if (damaged_recovery && !wire::has_quorum(poll.membership, may_be_intact)) {
        co_return std::move(*damaged_recovery);
      }
      Failure failure = tail_error ? Failure(*tail_error) : poll.make_quorum_error();
      co_return Recovery{std::move(poll), std::move(failure)};
    }
    drop_refused_tail(poll);
    const Vote& source = *poll.find_most_advanced();
    Result<LogTail> tail = co_await read_tail(poll, source);
    for (const Vote& copy : poll.votes) {
      if (!is_intact(tail) && &copy != &source && copy.is_accepted &&
          copy.get_last_position() == source.get_last_position()) {
        if (Result<LogTail> other = co_await read_tail(poll, copy); other || !tail) {
          tail = std::move(other);
        }
      }
    }
    if (is_intact(tail)) {
      co_return Recovery{std::move(poll), std::move(tail)};
    }
    excluded_server_ids.insert(ServerId(source.replica->server.server_id()));
    if (!tail) {
      tail_error = tail.error();
      continue;
    }
    tail_error = Error{
        ErrorCode::kUnavailable,
        fmt::format(
            "the last records on {} are corrupt, and another replica is absent or unconfirmed: log_id={}",
            source.replica->server.name(), poll.log_id)};
    damaged_server_ids.insert(ServerId(source.replica->server.server_id()));
    if (!damaged_recovery) {
      damaged_recovery.emplace(Recovery{std::move(poll), std::move(tail)});
    }
  }
}

Task<Recovery> recover_ownership_log(ReplicaSet& replicas, Fence fence, VotePredicate is_preferred) {
  if (QuorumResponse poll = co_await fence_replicas(replicas, fence); !poll.has_quorum(&Vote::is_accepted)) {
    Failure failure = poll.make_quorum_error();
    co_return Recovery{std::move(poll), std::move(failure)};
  }
  co_return co_await recover_log(replicas, fence, std::move(is_preferred));
}

}  // namespace handoff::replication

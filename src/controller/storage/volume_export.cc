#include "controller/storage/volume_export.h"

#include "base/io/combinators.h"
#include "controller/state/layouts.h"
#include "controller/storage/quorum_evidence.h"
#include "controller/storage/stored_volumes.h"

namespace handoff::controller {
namespace {

constexpr Duration kChainLayoutUpdateInterval = 1s;
constexpr Duration kChangeCheckInterval = 1s;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kCommitProbeInterval = 20ms;

// Like a recovery, it leaves out a tail that a quorum of full servers lacks, and that has thus never
// committed.
wire::Position get_recoverable_position(const wire::Membership& membership,
                                        const repair::ReplicaReplies& replies) {
  const wire::Position last = repair::get_most_advanced_position(replies);
  repair::ReplicaReplies refusals = replies;
  std::erase_if(refusals, [&](const repair::ReplicaReply& reply) {
    return reply.get_last_position() == last || !reply.response->stamp().is_full();
  });
  const bool is_refused = repair::has_trusted_quorum(membership, refusals, {});
  return is_refused ? std::max(repair::get_most_advanced_position(refusals),
                               repair::infer_committed_position(membership, replies))
                    : last;
}

// Any committed record is on a replica of the first quorum, so that quorum's highest position is the target.
Task<Result<wire::Position>> find_committed_position(const TermContext& context, LogManager& logs,
                                                     const wire::LogLayout& log) {
  const LogId log_id{log.log_id()};
  const repair::ReplicaCaller caller(context.clients, log_id);
  TimePoint deadline = get_time() + kCommitTimeout;
  std::optional<wire::Position> target;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto replies, co_await logs.probe_log(log_id));
    const bool is_first_probe = !target;
    // The probe may have adopted a newer membership than that of `log`.
    CO_RETURN_IF_ERROR(logs.find_live_log(log_id));
    const wire::LogLayout layout = build_log_layout(context.inventory, log_id);
    const wire::Membership& membership = layout.membership();
    if (is_first_probe && !repair::has_trusted_quorum(membership, replies, {})) {
      // The owner must not learn a membership that the catalog could still lose.
      co_await context.inventory.sync();
      const auto probe_member = [&](const auto& server) { return caller.call(server, wire::kProbe); };
      CO_ASSIGN_OR_RETURN(replies, co_await repair::call_trusted_quorum(
                                       layout, membership, probe_member, kCommitProbeInterval,
                                       std::bind_front(read_quorum_evidence, std::cref(context))));
      std::erase_if(replies, [](const repair::ReplicaReply& reply) { return !reply.is_ok(); });
      deadline = get_time() + kCommitTimeout;
    }
    target = target.value_or(get_recoverable_position(membership, replies));
    if (const auto committed = repair::infer_committed_position(membership, replies); committed >= *target) {
      co_return committed;
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "log {} has records in doubt: epoch={} sequence={}", log.log_id(), target->epoch,
                           target->sequence);
    }
    for (const repair::ReplicaReply& reply : replies) {
      if (!is_first_probe && reply.get_last_position() < *target) {
        // The next probe shows whether a quorum has caught up.
        std::ignore = co_await caller.catch_up_replica(reply.server, replies);
      }
    }
    co_await sleep_for(kCommitProbeInterval);
  }
}

}  // namespace

Task<> update_chain_layout(const TermContext& context, LogManager& logs, wire::DiskLayout disk) {
  std::vector<wire::VolumeLayout> volumes;
  for (const wire::VolumeLayout* const volume : list_chain_volumes(disk)) {
    volumes.push_back(*volume);
  }
  while (true) {
    co_await sleep_for(kChainLayoutUpdateInterval);
    for (wire::VolumeLayout& volume : volumes) {
      for (wire::LogLayout& log : *volume.mutable_logs()) {
        if (logs.find_live_log(LogId(log.log_id()))) {
          log = build_log_layout(context.inventory, LogId(log.log_id()));
        }
      }
    }
    co_await context.inventory.sync();
    for (const wire::VolumeLayout& volume : volumes) {
      // The pool applies the layout to the volume that it shares with the readers.
      context.storage_pool.open_image(volume);
    }
  }
}

Task<Result<>> check_volume_is_unchanged(LogManager& logs, wire::VolumeLayout overlay) {
  for (int index = 0; index < overlay.logs_size(); ++index) {
    const LogId log_id{overlay.logs(index).log_id()};
    CO_ASSIGN_OR_RETURN(const auto replies, co_await logs.probe_log(log_id));
    if (get_recoverable_position(overlay.logs(index).membership(), replies) >
        wire::decode_position(overlay.sealed_positions(index))) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "the disk was written or acquired during the export, which would mix old and new "
                           "data; stop its VM or detach it first: log_id={}",
                           log_id);
    }
  }
  co_return {};
}

Task<Result<>> find_committed_positions(const TermContext& context, LogManager& logs,
                                        wire::VolumeLayout& overlay) {
  overlay.clear_sealed_positions();
  for (const wire::LogLayout& log : overlay.logs()) {
    CO_RETURN_IF_ERROR(co_await logs.create_logs({LogId(log.log_id())}));
    CO_ASSIGN_OR_RETURN(const wire::Position position, co_await find_committed_position(context, logs, log));
    *overlay.add_sealed_positions() = wire::encode_position(position);
  }
  CO_ASSIGN_OR_RETURN(const auto replies, co_await logs.probe_log(LogId(overlay.logs(0).log_id())));
  co_return check_size_is_current(overlay, replies);
}

ChunkSource add_change_check(ChunkSource source, std::function<Task<Result<>>()> check_is_unchanged) {
  return [read_chunk = std::move(source), check_is_unchanged = std::move(check_is_unchanged),
          next_check_time =
              get_time() + kChangeCheckInterval]() mutable -> Task<Result<std::optional<v1::DataChunk>>> {
    CO_ASSIGN_OR_RETURN(std::optional<v1::DataChunk> chunk, co_await read_chunk());
    // Only the last check is needed for correctness. The others end a long export early.
    if (!chunk || get_time() >= next_check_time) {
      CO_RETURN_IF_ERROR(co_await check_is_unchanged());
      next_check_time = get_time() + kChangeCheckInterval;
    }
    co_return std::move(chunk);
  };
}

}  // namespace handoff::controller

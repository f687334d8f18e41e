#include "controller/vm/ownership_reader.h"

#include "base/io/combinators.h"
#include "controller/state/layouts.h"
#include "ownership/state_machine.h"

namespace handoff::controller {

LeaseState OwnershipReader::parse_leases(LogId log_id, const repair::ReplicaReplies& replies) const {
  LeaseState leases{.promised_epoch = repair::get_max_promised_epoch(replies),
                    .owner_epoch = repair::get_most_advanced_position(replies).epoch};
  std::vector<ServerId> expired_server_ids;
  for (const repair::ReplicaReply& reply : replies) {
    const wire::ReplicaState& state = reply.response->state();
    if (reply.get_last_position() == repair::get_most_advanced_position(replies)) {
      wire::OwnershipRecord ownership;
      leases.is_detached =
          ownership.ParseFromString(state.metadata()) && ownership.state() == wire::OWNERSHIP_STATE_DETACHED;
      leases.pin = ownership::decode_pin(ownership);
      leases.owner_name = ownership.host_name();
    }
    if (state.previous_leases_remaining_ns() > 0) {
      leases.holders.try_emplace("");
    }
    if (state.lease_remaining_ns() > 0) {
      leases.holders[state.holder().host_name()].insert(Incarnation(state.holder().incarnation()));
    } else {
      expired_server_ids.push_back(ServerId(reply.server.server_id()));
    }
  }
  leases.is_expired_at_quorum = wire::has_quorum(
      build_log_layout(inventory_, log_id).membership(), [&](const wire::StorageServer& server) {
        return contains_value(expired_server_ids, server.server_id());
      });
  return leases;
}

Task<bool> OwnershipReader::update_positions(const Group& group, std::map<LogId, wire::Position>& positions) {
  const std::vector<LogId> log_ids = list_data_log_ids(inventory_, group.record);
  std::vector<Task<Result<repair::ReplicaReplies>>> probes;
  probes.reserve(log_ids.size());
  for (const LogId log_id : log_ids) {
    probes.push_back(logs_.probe_log(log_id));
  }
  bool has_risen = false;
  for (size_t index = 0; const auto& replies : co_await collect_results(std::move(probes))) {
    const LogId log_id = log_ids[index++];
    if (replies) {
      const wire::Position position = repair::get_most_advanced_position(*replies);
      wire::Position& known_position = positions.try_emplace(log_id, position).first->second;
      has_risen |= position > known_position;
      known_position = std::max(known_position, position);
    }
  }
  co_return has_risen;
}

Task<Result<std::set<std::string>>> OwnershipReader::list_lease_holders(const Group& group) {
  const LogId log_id{group.record.ownership_log_id()};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await logs_.probe_log(log_id));
  CO_RETURN_IF_ERROR(logs_.find_live_log(log_id));
  std::set<std::string> names;
  for (const auto& [name, incarnations] : parse_leases(log_id, replies).holders) {
    names.insert(name);
  }
  co_return names;
}

Task<bool> OwnershipReader::has_later_record(const Group& group, Epoch epoch) {
  const LogId log_id{group.record.ownership_log_id()};
  const auto replies = co_await logs_.probe_log(log_id);
  const auto is_later = [&](const wire::StorageServer& server) {
    return std::ranges::any_of(*replies, [&](const repair::ReplicaReply& reply) {
      return reply.server.server_id() == server.server_id() && reply.get_last_position().epoch > epoch;
    });
  };
  co_return replies&& logs_.find_live_log(log_id) &&
      wire::has_quorum(build_log_layout(inventory_, log_id).membership(), is_later);
}

Task<Result<bool>> OwnershipReader::has_committed_resumption(const Group& group, MigrationId migration_id) {
  const LogId log_id{group.record.ownership_log_id()};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await logs_.probe_log(log_id));
  CO_RETURN_IF_ERROR(logs_.find_live_log(log_id));
  std::set<uint64_t> holder_ids;
  for (const repair::ReplicaReply& reply : replies) {
    const wire::ReplicaState& state = reply.response->state();
    if (wire::OwnershipRecord record; record.ParseFromString(state.metadata()) &&
                                      record.migration_id() == migration_id &&
                                      record.state() != wire::OWNERSHIP_STATE_PREPARED &&
                                      record.state() != wire::OWNERSHIP_STATE_SURRENDERED) {
      if (state.committed().sequence() >= state.last().sequence()) {
        co_return true;
      }
      holder_ids.insert(reply.server.server_id());
    }
  }
  // A power loss can precede the news of the commit.
  co_return wire::has_quorum(
      build_log_layout(inventory_, log_id).membership(),
      [&](const wire::StorageServer& server) { return holder_ids.contains(server.server_id()); });
}

}  // namespace handoff::controller

#include "replication/replica_set.h"

namespace handoff::replication {
namespace {

constexpr Duration kUnusedConnectionTimeout = 1min;

// Otherwise a host would in time be connected to every shard of the pool. Connections are added only with a
// replica, so a sweep at that time bounds them without a timer.
void close_unused_connections(PoolContext& context) {
  const TimePoint now = get_time();
  if (now < context.next_connection_sweep_time) {
    return;
  }
  context.next_connection_sweep_time = now + kUnusedConnectionTimeout;
  for (const auto& [key, shard] : context.shards) {
    shard->close_connections_unused_since(now - kUnusedConnectionTimeout);
  }
}

std::shared_ptr<ShardClient> get_shard(PoolContext& context, const wire::StorageServer& server,
                                       uint64_t log_id) {
  const uint64_t shard_index = log_id % server.shard_count();
  auto& shard = context.shards[{server.server_id(), shard_index}];
  if (!shard) {
    shard = std::make_shared<ShardClient>(context.runtime, context.counters, server, shard_index);
    if (const auto earlier = context.earlier_witnesses.extract(shard->get_key())) {
      shard->set_witness(earlier.mapped());
    }
  }
  shard->update_address(server);
  close_unused_connections(context);
  return shard;
}

}  // namespace

ReplicaSet::ReplicaSet(PoolContext& context, const wire::LogLayout& layout,
                       std::function<void()> on_membership_change)
    : context_(context), log_id_(layout.log_id()), on_membership_change_(std::move(on_membership_change)) {
  set_membership(layout.membership());
  set_declared_lost_servers(layout);
  if (layout.has_known_end()) {
    catalog_end_ = wire::decode_position(layout.known_end());
  }
}

bool ReplicaSet::adopt_membership(const wire::Membership& membership) {
  if (membership.number() <= membership_.number() || !wire::validate_membership(membership)) {
    return false;
  }
  set_membership(membership);
  on_membership_change_();
  return true;
}

wire::Membership ReplicaSet::describe_membership() const {
  wire::Membership membership = membership_;
  for (auto* servers : {membership.mutable_members(), membership.mutable_next_members()}) {
    for (wire::StorageServer& server : *servers) {
      server = (*find_replica(server.server_id()))->server;
    }
  }
  return membership;
}

void ReplicaSet::update_layout(const wire::LogLayout& layout) {
  if (layout.log_id() != log_id_) {
    return;
  }
  adopt_membership(layout.membership());
  set_declared_lost_servers(layout);
  for (const wire::StorageServer& server : wire::list_servers(layout.membership())) {
    const auto replica = find_replica(server.server_id());
    if (replica != replicas_.end() && wire::validate_server(server)) {
      (*replica)->shard->update_address(server);
    }
  }
}

void ReplicaSet::set_declared_lost_servers(const wire::LogLayout& layout) {
  declared_lost_ids_.assign(layout.declared_lost_server_ids().begin(),
                            layout.declared_lost_server_ids().end());
}

wire::QuorumEvidence ReplicaSet::get_quorum_evidence() const {
  if (is_read_floor_end_) {
    return {wire::KnownEnd::kFromOwner, read_floor_, declared_lost_ids_};
  }
  return {catalog_end_ ? wire::KnownEnd::kFromCatalog : wire::KnownEnd::kNone,
          catalog_end_.value_or(wire::Position()), declared_lost_ids_};
}

ReplicaList::const_iterator ReplicaSet::find_replica(uint64_t server_id) const {
  return std::ranges::find_if(replicas_,
                              [&](const auto& replica) { return replica->server.server_id() == server_id; });
}

void ReplicaSet::set_membership(const wire::Membership& membership) {
  ReplicaList replicas;
  for (const wire::StorageServer& server : wire::list_servers(membership)) {
    const auto existing = find_replica(server.server_id());
    // If a membership was skipped, the server's replica may have been removed and created again.
    const bool is_same_replica =
        existing != replicas_.end() && membership.number() == membership_.number() + 1;
    const auto shard = get_shard(context_, server, log_id_);
    replicas.push_back(is_same_replica ? *existing : std::make_shared<Replica>(shard->get_server(), shard));
  }
  membership_ = membership;
  replicas_ = std::move(replicas);
}

}  // namespace handoff::replication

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
                                       LogId log_id) {
  const uint64_t shard_index = log_id % server.shard_count();
  auto& shard = context.shards[{ServerId(server.server_id()), shard_index}];
  if (!shard) {
    shard = std::make_shared<ShardClient>(context, server, shard_index);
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
  evidence_ = wire::get_quorum_evidence(layout);
  evidence_.end_source = std::min(evidence_.end_source, wire::KnownEnd::kFromOwner);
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
      server = (*find_replica(ServerId(server.server_id())))->server;
    }
  }
  return membership;
}

void ReplicaSet::update_layout(const wire::LogLayout& layout) {
  if (layout.log_id() != log_id_) {
    return;
  }
  adopt_membership(layout.membership());
  evidence_.declared_lost_ids = wire::get_quorum_evidence(layout).declared_lost_ids;
  for (const wire::StorageServer& server : wire::list_servers(layout.membership())) {
    const auto replica = find_replica(ServerId(server.server_id()));
    if (replica != replicas_.end() && wire::validate_server(server)) {
      (*replica)->shard->update_address(server);
    }
  }
}

void ReplicaSet::set_catalog_end(std::optional<wire::Position> end) {
  is_read_floor_end_ = false;
  evidence_.end_source = end ? wire::KnownEnd::kFromCatalog : wire::KnownEnd::kNone;
  evidence_.end = end.value_or(wire::Position());
}

void ReplicaSet::set_read_floor_as_end(bool is_end) {
  is_read_floor_end_ = is_end;
  evidence_.end_source = is_end ? wire::KnownEnd::kFromOwner : wire::KnownEnd::kNone;
}

wire::QuorumEvidence ReplicaSet::get_quorum_evidence() const {
  wire::QuorumEvidence evidence = evidence_;
  evidence.end = is_read_floor_end_ ? read_floor_ : evidence.end;
  return evidence;
}

ReplicaList::const_iterator ReplicaSet::find_replica(ServerId server_id) const {
  return std::ranges::find_if(replicas_,
                              [&](const auto& replica) { return replica->server.server_id() == server_id; });
}

void ReplicaSet::set_membership(const wire::Membership& membership) {
  ReplicaList replicas;
  for (const wire::StorageServer& server : wire::list_servers(membership)) {
    const auto existing = find_replica(ServerId(server.server_id()));
    // If a membership was skipped, the server's replica may have been removed and created again.
    const bool is_same_replica =
        existing != replicas_.end() && membership.number() == membership_.number() + 1;
    const auto shard = get_shard(context_, server, log_id_);
    replicas.push_back(is_same_replica ? *existing
                                       : std::make_shared<RemoteReplica>(shard->get_server(), shard));
  }
  membership_ = membership;
  replicas_ = std::move(replicas);
}

}  // namespace handoff::replication

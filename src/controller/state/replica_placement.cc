#include "controller/state/replica_placement.h"

namespace handoff::controller {
namespace {

constexpr double kFullFraction = 0.9;
// Placing a replica compares this many servers, so that its cost does not grow with the pool.
constexpr size_t kSampleSize = 32;

using DomainSet = std::set<std::string_view>;

const std::string& get_failure_domain(const StorageServer& server) {
  const std::string& domain = server.record.status().failure_domain();
  return domain.empty() ? server.get_name() : domain;
}

bool is_nearly_full(const StorageServer& server) {
  return server.record.status().used_bytes() > kFullFraction * server.record.status().capacity_bytes();
}

DomainSet list_other_domains(const Inventory& inventory, const stored::Log& log,
                             uint64_t excluded_server_id) {
  DomainSet domains;
  for (const uint64_t server_id : log.member_ids()) {
    if (server_id != excluded_server_id) {
      domains.insert(get_failure_domain(inventory.servers.at(server_id)));
    }
  }
  return domains;
}

class ServerSelector {
 public:
  ServerSelector(const Inventory& inventory, Runtime& runtime, size_t sample_size = kSampleSize)
      : inventory_(inventory), runtime_(runtime), sample_size_(sample_size) {}

  // Replicas per byte of capacity, with the planned moves and extra_count more replicas.
  double compute_load(const StorageServer& server, double extra_count) const {
    const auto change = planned_changes_.find(server.get_id());
    const double planned_count = change == planned_changes_.end() ? 0 : change->second;
    return (server.log_ids.size() + server.learner_count + planned_count + extra_count) /
           std::max<double>(1, server.record.status().capacity_bytes());
  }

  void add_planned_move(const ReplicaMove& move) {
    --planned_changes_[move.source_server_id];
    ++planned_changes_[move.destination_server_id];
  }

  // Returns nullptr if every server is excluded. The sample grows until it has a server that is up and not
  // nearly full.
  const StorageServer* select_server(const DomainSet& excluded_domains,
                                     const std::vector<uint64_t>& excluded_ids) const {
    const StorageServer* best_server = nullptr;
    std::tuple<bool, bool, double> best_rank;
    size_t sampled_count = 0;
    auto entry = select_sample_start();
    for (size_t index = 0; index < inventory_.servers.size(); ++index, ++entry) {
      entry = entry == inventory_.servers.end() ? inventory_.servers.begin() : entry;
      const auto& [server_id, server] = *entry;
      if (server.is_retired() || server.record.is_decommissioning() ||
          contains_value(excluded_ids, server_id) || excluded_domains.contains(get_failure_domain(server))) {
        continue;
      }
      // The random fraction varies the replica sets, so that many servers share a rebuild.
      const double random_fraction = runtime_.generate_random() % 1024 / 1024.0;
      const std::tuple rank(!server.is_up(), is_nearly_full(server), compute_load(server, random_fraction));
      if (best_server == nullptr || rank < best_rank) {
        best_server = &server;
        best_rank = rank;
      }
      if (++sampled_count >= sample_size_ && best_server->is_up() && !is_nearly_full(*best_server)) {
        break;
      }
    }
    return best_server;
  }

  const StorageServer* select_replacement(const stored::Log& log, uint64_t old_server_id) const {
    const auto* server =
        select_server(list_other_domains(inventory_, log, old_server_id), list_member_ids(log));
    return server != nullptr && server->is_up() ? server : nullptr;
  }

 private:
  // Server IDs are random, so consecutive entries are a random sample.
  decltype(Inventory::servers)::const_iterator select_sample_start() const {
    const auto& servers = inventory_.servers;
    if (servers.size() <= sample_size_) {
      return servers.begin();
    }
    const uint64_t first_id = servers.begin()->first;
    return servers.lower_bound(first_id +
                               runtime_.generate_random() % (servers.rbegin()->first - first_id + 1));
  }

  const Inventory& inventory_;
  Runtime& runtime_;
  const size_t sample_size_;
  std::map<uint64_t, int64_t> planned_changes_;
};

}  // namespace

Result<std::vector<uint64_t>> select_replica_set(const Inventory& inventory, Runtime& runtime) {
  const ServerSelector selector(inventory, runtime);
  std::vector<uint64_t> server_ids;
  DomainSet domains;
  size_t up_count = 0;
  while (server_ids.size() < kReplicaCount) {
    const StorageServer* server = selector.select_server(domains, {});
    if (server == nullptr) {
      break;
    }
    server_ids.push_back(server->get_id());
    domains.insert(get_failure_domain(*server));
    up_count += server->is_up() ? 1 : 0;
  }
  if (server_ids.size() < kReplicaCount || 2 * up_count <= kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a replica set needs storage servers in {} failure domains, a majority of them up: "
                      "domain_count={} up_count={}",
                      kReplicaCount, server_ids.size(), up_count);
  }
  return server_ids;
}

uint64_t select_data_log_id(const Inventory& inventory, std::span<const uint64_t> server_ids,
                            uint64_t random_id) {
  std::vector<size_t> log_counts(1);
  for (const uint64_t server_id : server_ids) {
    const size_t shard_count = inventory.servers.at(server_id).get_descriptor().shard_count();
    log_counts.resize(std::max(log_counts.size(), shard_count));
  }
  for (const uint64_t server_id : server_ids) {
    const StorageServer& server = inventory.servers.at(server_id);
    for (size_t offset = 0; offset < log_counts.size(); ++offset) {
      const auto entry = server.data_log_counts.find(server.get_shard_index(random_id + offset));
      log_counts[offset] += entry == server.data_log_counts.end() ? 0 : entry->second;
    }
  }
  return random_id + (std::ranges::min_element(log_counts) - log_counts.begin());
}

Result<uint64_t> select_replacement(const Inventory& inventory, Runtime& runtime, const stored::Log& log,
                                    uint64_t old_server_id) {
  const StorageServer* server = ServerSelector(inventory, runtime).select_replacement(log, old_server_id);
  if (server == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no storage server in an unused failure domain can replace {}: log_id={}",
                      inventory.servers.at(old_server_id).get_name(), log.id());
  }
  return server->get_id();
}

bool is_valid_move(const Inventory& inventory, const stored::Log& log, const ReplicaMove& move) {
  const StorageServer& destination = inventory.servers.at(move.destination_server_id);
  return !is_nearly_full(destination) && !destination.needs_replacement &&
         contains_value(log.member_ids(), move.source_server_id) &&
         !contains_value(log.member_ids(), move.destination_server_id) &&
         !list_other_domains(inventory, log, move.source_server_id).contains(get_failure_domain(destination));
}

std::map<uint64_t, ReplicaMove> plan_rebalance(const Inventory& inventory, Runtime& runtime) {
  struct Source {
    const StorageServer* server;
    std::set<uint64_t>::const_iterator next_log_id;
  };
  std::vector<Source> sources;
  for (const auto& [server_id, server] : inventory.servers) {
    if (server.is_up() && !server.needs_replacement) {
      sources.push_back({&server, server.log_ids.begin()});
    }
  }
  ServerSelector selector(inventory, runtime, inventory.servers.size());
  const auto is_improvement = [&](const StorageServer& source, const StorageServer* destination) {
    return destination != nullptr && destination->is_up() && !is_nearly_full(*destination) &&
           selector.compute_load(*destination, 1) < selector.compute_load(source, -0.5);
  };
  std::map<uint64_t, ReplicaMove> moves;
  while (!sources.empty()) {
    const auto source = std::ranges::max_element(
        sources, {}, [&](const Source& candidate) { return selector.compute_load(*candidate.server, 0); });
    const StorageServer& server = *source->server;
    if (source->next_log_id == server.log_ids.end() ||
        !is_improvement(server, selector.select_server({}, {}))) {
      sources.erase(source);
      continue;
    }
    const stored::Log& log = inventory.logs.at(*source->next_log_id++).record;
    const StorageServer* destination = selector.select_replacement(log, server.get_id());
    if (!moves.contains(log.id()) && is_improvement(server, destination)) {
      selector.add_planned_move(moves[log.id()] = {server.get_id(), destination->get_id()});
    }
  }
  return moves;
}

}  // namespace handoff::controller

#include "controller/placement/replica_placement.h"

#include "controller/placement/failure_domains.h"

namespace handoff::controller {
namespace {

// Shares of a server's capacity. Live data above the first makes the server shed replicas. Above the second,
// garbage collection can barely keep the reserve free.
constexpr double kFillingFraction = 0.75;
constexpr double kNearlyFullFraction = 0.85;
// A shed replica leaves its destination at least this much emptier than its source was, so it never returns.
constexpr double kMinSheddingGain = 0.05;
// A rebalance leaves loads that differ by less than this share.
constexpr double kBalanceTolerance = 0.01;
// Placing a replica compares this many servers, so that its cost does not grow with the pool.
constexpr size_t kSampleSize = 32;
// The most replicas that randomness adds to a server's load when a new log is placed. A disk adds two at
// once. With less, consecutive disks alternate between fixed replica sets, and a rebuild has only two
// sources.
constexpr double kMaxRandomReplicaCount = 6;

enum class Fullness { kNormal, kFilling, kNearlyFull };

enum class Purpose {
  kNewLog,
  // Prefers servers with few incoming transfers, so that all servers share a rebuild.
  kReplacement,
  // Compares all servers.
  kBalancing,
};

double get_capacity_bytes(const StorageServer& server) {
  return std::max<double>(1, server.record.status().capacity_bytes());
}

Fullness classify_fullness(const StorageServer& server, double live_fraction) {
  if (server.record.status().is_full() || live_fraction > kNearlyFullFraction) {
    return Fullness::kNearlyFull;
  }
  return live_fraction > kFillingFraction ? Fullness::kFilling : Fullness::kNormal;
}

uint64_t subtract_copied_bytes(uint64_t log_bytes, const MoveHistory& history, const StorageServer& server) {
  const auto entry = history.copied_bytes.find(server.get_id());
  return log_bytes - std::min(log_bytes, entry == history.copied_bytes.end() ? 0 : entry->second);
}

std::vector<ServerId> list_peer_ids(const stored::Log& log, ServerId server_id) {
  std::vector<ServerId> peer_ids(log.member_ids().begin(), log.member_ids().end());
  std::erase(peer_ids, server_id);
  return peer_ids;
}

std::vector<const Log*> list_logs_by_descending_size(const Inventory& inventory,
                                                     const StorageServer& server) {
  std::vector<const Log*> logs;
  logs.reserve(server.log_ids.size());
  for (const LogId log_id : server.log_ids) {
    logs.push_back(&inventory.logs.at(log_id));
  }
  std::ranges::sort(logs, std::greater(),
                    [](const Log* log) { return std::pair(log->live_bytes, log->record.id()); });
  return logs;
}

// Of the members of `log`.
double compute_highest_live_fraction(const Inventory& inventory, const stored::Log& log) {
  double live_fraction = 0;
  for (const ServerId server_id : decode_ids<ServerId>(log.member_ids())) {
    const StorageServer& member = inventory.servers.at(server_id);
    live_fraction = std::max(live_fraction, member.get_live_bytes() / get_capacity_bytes(member));
  }
  return live_fraction;
}

// Disks are thin, so each replica counts for some future growth: for a new log as much as the mean replica.
double compute_growth_bytes(const Inventory& inventory, Purpose purpose) {
  double live_bytes = 0;
  double replica_count = 1;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.log_ids.empty()) {
      live_bytes += server.get_live_bytes();
      replica_count += server.log_ids.size();
    }
  }
  return std::max<double>(kMiB, live_bytes / replica_count / (purpose == Purpose::kNewLog ? 1 : 8));
}

class ServerSelector {
 public:
  ServerSelector(const Inventory& inventory, Runtime& runtime, Purpose purpose)
      : inventory_(inventory),
        runtime_(runtime),
        purpose_(purpose),
        sample_size_(purpose == Purpose::kBalancing ? inventory.servers.size() : kSampleSize),
        growth_bytes_(compute_growth_bytes(inventory, purpose)) {}

  const FailureDomains& get_domains() const { return domains_; }
  double get_growth_bytes() const { return growth_bytes_; }
  void set_growth_bytes(double growth_bytes) { growth_bytes_ = growth_bytes; }

  // With the running and planned moves, and added_bytes more.
  double compute_live_fraction(const StorageServer& server, double added_bytes) const {
    return (server.get_live_bytes() + server.learner_bytes + get_planned_change(server).bytes + added_bytes) /
           get_capacity_bytes(server);
  }

  // The live fraction with the growth of all replicas, and added_count more replicas of log_bytes each.
  double compute_load(const StorageServer& server, double added_count = 0, uint64_t log_bytes = 0) const {
    const double count =
        server.log_ids.size() + server.learner_count + get_planned_change(server).count + added_count;
    return compute_live_fraction(server, count * growth_bytes_ + added_count * log_bytes);
  }

  Fullness get_fullness(const StorageServer& server, uint64_t added_bytes) const {
    return classify_fullness(server, compute_live_fraction(server, added_bytes));
  }

  void add_planned_move(const ReplicaMove& move, uint64_t log_bytes) {
    for (const auto& [server_id, sign] :
         {std::pair(move.source_server_id, -1.0), std::pair(move.destination_server_id, 1.0)}) {
      planned_changes_[server_id].count += sign;
      planned_changes_[server_id].bytes += sign * log_bytes;
    }
  }

  // Selects the server of a replica whose other replicas are on peer_ids. Returns nullptr if no server is
  // allowed. The sample grows until it has a server without a drawback.
  template <typename Predicate>
  const StorageServer* select_server(std::span<const ServerId> peer_ids, uint64_t log_bytes,
                                     Predicate is_allowed) const {
    constexpr std::tuple kNoDrawback(size_t{0}, std::pair(false, false), Fullness::kNormal);
    const StorageServer* best_server = nullptr;
    std::tuple<std::tuple<size_t, std::pair<bool, bool>, Fullness>, size_t, double> best_rank;
    size_t sampled_count = 0;
    auto entry = select_sample_start();
    for (size_t index = 0; index < inventory_.servers.size(); ++index, ++entry) {
      entry = entry == inventory_.servers.end() ? inventory_.servers.begin() : entry;
      const auto& [server_id, server] = *entry;
      if (server.is_retired() || server.record.is_decommissioning() || contains_value(peer_ids, server_id) ||
          !is_allowed(server)) {
        continue;
      }
      const std::tuple drawbacks(domains_.count_conflicts(server, peer_ids),
                                 std::pair(!server.is_up(), !server.record.status().offline_shards().empty()),
                                 get_fullness(server, log_bytes));
      // The random count varies the replica sets, so that many servers share a rebuild.
      const double random_count = runtime_.generate_random() % 1024 / 1024.0 *
                                  (purpose_ == Purpose::kNewLog ? kMaxRandomReplicaCount : 1);
      const decltype(best_rank) rank(
          drawbacks, purpose_ == Purpose::kReplacement ? server.learner_count : 0,
          compute_load(server, random_count) + log_bytes / get_capacity_bytes(server));
      if (best_server == nullptr || rank < best_rank) {
        best_server = &server;
        best_rank = rank;
      }
      if (++sampled_count >= sample_size_ && std::get<0>(best_rank) == kNoDrawback) {
        break;
      }
    }
    return best_server;
  }

  // The replacement is in service, satisfies is_allowed, and shares its domain with no more members than the
  // old one. A server in avoided_ids is selected only if there is no other.
  template <typename Predicate>
  const StorageServer* select_replacement(const Log& log, ServerId old_server_id, Predicate is_allowed,
                                          const std::set<ServerId>& avoided_ids = {}) const {
    const std::vector<ServerId> member_ids = list_member_ids(log.record);
    const std::vector<ServerId> peer_ids = list_peer_ids(log.record, old_server_id);
    const size_t max_conflict_count =
        domains_.count_conflicts(inventory_.servers.at(old_server_id), peer_ids);
    const auto is_possible = [&](const StorageServer& server) {
      return is_shard_online(server, log.get_id()) && !server.needs_replacement &&
             !contains_value(member_ids, server.get_id()) && is_allowed(server) &&
             domains_.count_conflicts(server, peer_ids) <= max_conflict_count;
    };
    const uint64_t log_bytes = estimate_log_bytes(inventory_, log);
    const StorageServer* preferred = select_server(peer_ids, log_bytes, [&](const StorageServer& server) {
      return !avoided_ids.contains(server.get_id()) && is_possible(server);
    });
    return preferred != nullptr || avoided_ids.empty() ? preferred
                                                       : select_server(peer_ids, log_bytes, is_possible);
  }

 private:
  struct Change {
    double count = 0;
    double bytes = 0;
  };

  Change get_planned_change(const StorageServer& server) const {
    const auto change = planned_changes_.find(server.get_id());
    return change == planned_changes_.end() ? Change() : change->second;
  }

  // Server IDs are random, so consecutive entries are a random sample.
  decltype(Inventory::servers)::const_iterator select_sample_start() const {
    const auto& servers = inventory_.servers;
    if (servers.size() <= sample_size_) {
      return servers.begin();
    }
    const ServerId first_id = servers.begin()->first;
    return servers.lower_bound(
        ServerId(first_id + runtime_.generate_random() % (servers.rbegin()->first - first_id + 1)));
  }

  const Inventory& inventory_;
  Runtime& runtime_;
  const Purpose purpose_;
  const size_t sample_size_;
  double growth_bytes_;
  const FailureDomains domains_{inventory_};
  std::map<ServerId, Change> planned_changes_;
};

// Moves the logs whose sizes satisfy is_selected, from the servers with the highest load, the largest first.
template <typename Predicate>
void add_balancing_moves(const Inventory& inventory, ServerSelector& selector, Predicate is_selected,
                         MovePlan& moves) {
  struct Source {
    const StorageServer* server;
    std::vector<const Log*> logs;
    size_t next_index = 0;
  };
  std::vector<Source> sources;
  for (const auto& [server_id, server] : inventory.servers) {
    if (server.is_up() && !server.needs_replacement) {
      sources.push_back({&server, list_logs_by_descending_size(inventory, server)});
      std::erase_if(sources.back().logs,
                    [&](const Log* log) { return !is_selected(estimate_log_bytes(inventory, *log)); });
    }
  }
  const auto get_load = [&](const Source& source) { return selector.compute_load(*source.server); };
  for (auto active_end = sources.end(); active_end != sources.begin();) {
    const auto source = std::ranges::max_element(sources.begin(), active_end, {}, get_load);
    const StorageServer& server = *source->server;
    const double min_load = get_load(*std::ranges::min_element(sources, {}, get_load));
    const StorageServer* destination = nullptr;
    while (destination == nullptr && source->next_index < source->logs.size() &&
           get_load(*source) > min_load * (1 + kBalanceTolerance)) {
      const Log& log = *source->logs[source->next_index++];
      const uint64_t log_bytes = estimate_log_bytes(inventory, log);
      const double max_load = selector.compute_load(server, -0.5, log_bytes);
      if (max_load <= min_load || moves.contains(log.get_id())) {
        continue;
      }
      destination = selector.select_replacement(log, server.get_id(), [&](const StorageServer& candidate) {
        return selector.compute_load(candidate, 1, log_bytes) < max_load &&
               selector.get_fullness(candidate, log_bytes) != Fullness::kNearlyFull;
      });
      if (destination != nullptr) {
        selector.add_planned_move(moves[log.get_id()] = {server.get_id(), destination->get_id()}, log_bytes);
      }
    }
    if (destination == nullptr) {
      std::iter_swap(source, --active_end);
    }
  }
}

}  // namespace

Result<std::vector<ServerId>> select_replica_set(const Inventory& inventory, Runtime& runtime) {
  const ServerSelector selector(inventory, runtime, Purpose::kNewLog);
  const FailureDomains& domains = selector.get_domains();
  std::vector<ServerId> server_ids;
  size_t up_count = 0;
  const auto is_allowed = [&](const StorageServer& server) {
    const size_t max_conflict_count = domains.has_two_machines() && server_ids.size() == 2 ? 1 : 0;
    return domains.count_conflicts(server, server_ids) <= max_conflict_count &&
           std::ranges::none_of(server_ids, [&](ServerId peer_id) {
             return domains.have_same_label(server, inventory.servers.at(peer_id));
           });
  };
  while (server_ids.size() < wire::kReplicaCount) {
    const StorageServer* server = selector.select_server(server_ids, 0, is_allowed);
    if (server == nullptr) {
      break;
    }
    server_ids.push_back(server->get_id());
    up_count += server->is_up() ? 1 : 0;
  }
  if (server_ids.size() < wire::kReplicaCount || 2 * up_count <= wire::kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a replica set needs storage servers in {} failure domains, a majority of them up: "
                      "domain_count={} up_count={}",
                      wire::kReplicaCount, server_ids.size(), up_count);
  }
  return server_ids;
}

LogId select_data_log_id(const Inventory& inventory, std::span<const ServerId> server_ids,
                         uint64_t random_id) {
  std::vector<size_t> log_counts(1);
  for (const ServerId server_id : server_ids) {
    const size_t shard_count = inventory.servers.at(server_id).get_descriptor().shard_count();
    log_counts.resize(std::max(log_counts.size(), shard_count));
  }
  for (const ServerId server_id : server_ids) {
    const StorageServer& server = inventory.servers.at(server_id);
    for (size_t offset = 0; offset < log_counts.size(); ++offset) {
      const auto entry = server.data_log_counts.find(server.get_shard_index(LogId(random_id + offset)));
      log_counts[offset] += entry == server.data_log_counts.end() ? 0 : entry->second;
    }
  }
  return LogId(random_id + (std::ranges::min_element(log_counts) - log_counts.begin()));
}

uint64_t estimate_log_bytes(const Inventory& inventory, const Log& log) {
  if (log.live_bytes || log.record.member_ids().empty()) {
    return log.live_bytes.value_or(0);
  }
  const StorageServer& member = inventory.servers.at(ServerId(log.record.member_ids(0)));
  return member.get_live_bytes() / std::max<size_t>(1, member.log_ids.size());
}

Result<ServerId> select_replacement(const Inventory& inventory, Runtime& runtime, const Log& log,
                                    ServerId old_server_id, const MoveHistory& history) {
  const ServerSelector selector(inventory, runtime, Purpose::kReplacement);
  const StorageServer& old_server = inventory.servers.at(old_server_id);
  // A replica that filled its destination would stop every disk there. In a pool of equal servers, the
  // replacement for a whole server must be able to become as full as its peers.
  const double max_live_fraction =
      std::max(kNearlyFullFraction, compute_highest_live_fraction(inventory, log.record));
  const uint64_t log_bytes = estimate_log_bytes(inventory, log);
  const auto has_space = [&](const StorageServer& server) {
    return log_bytes == 0 ||
           (!server.record.status().is_full() &&
            selector.compute_live_fraction(server, subtract_copied_bytes(log_bytes, history, server)) <=
                max_live_fraction);
  };
  const StorageServer* server =
      selector.select_replacement(log, old_server_id, has_space, history.failed_server_ids);
  if (server == nullptr) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "no storage server with free space in an unused failure domain can replace {}: log_id={}",
        old_server.get_name(), log.record.id());
  }
  return server->get_id();
}

std::optional<ReplicaMove> select_domain_repair(const Inventory& inventory, Runtime& runtime, const Log& log,
                                                const MoveHistory& history) {
  if (!FailureDomains(inventory).is_misplaced(log.record)) {
    return std::nullopt;
  }
  const ServerSelector selector(inventory, runtime, Purpose::kReplacement);
  const FailureDomains& domains = selector.get_domains();
  // A member that is down moves first, and otherwise the one with the highest load.
  std::vector<ServerId> member_ids(log.record.member_ids().begin(), log.record.member_ids().end());
  std::ranges::sort(member_ids, {}, [&](ServerId server_id) {
    const StorageServer& member = inventory.servers.at(server_id);
    return std::pair(member.is_up(), -selector.compute_load(member));
  });
  const uint64_t log_bytes = estimate_log_bytes(inventory, log);
  for (const ServerId member_id : member_ids) {
    const std::vector<ServerId> peer_ids = list_peer_ids(log.record, member_id);
    const size_t conflict_count = domains.count_conflicts(inventory.servers.at(member_id), peer_ids);
    const auto is_improvement = [&](const StorageServer& server) {
      return domains.count_conflicts(server, peer_ids) < conflict_count &&
             selector.get_fullness(server, subtract_copied_bytes(log_bytes, history, server)) !=
                 Fullness::kNearlyFull;
    };
    if (const StorageServer* destination =
            selector.select_replacement(log, member_id, is_improvement, history.failed_server_ids)) {
      return ReplicaMove{member_id, destination->get_id()};
    }
  }
  return std::nullopt;
}

bool is_valid_move(const Inventory& inventory, const Log& log, const ReplicaMove& move,
                   const MoveHistory& history) {
  const StorageServer& destination = inventory.servers.at(move.destination_server_id);
  const double live_bytes = destination.get_live_bytes() +
                            (destination.learner_bytes - history.reserved_bytes) +
                            subtract_copied_bytes(estimate_log_bytes(inventory, log), history, destination);
  const FailureDomains domains(inventory);
  const std::vector<ServerId> peer_ids = list_peer_ids(log.record, move.source_server_id);
  return classify_fullness(destination, live_bytes / get_capacity_bytes(destination)) !=
             Fullness::kNearlyFull &&
         !destination.needs_replacement && contains_value(log.record.member_ids(), move.source_server_id) &&
         !contains_value(log.record.member_ids(), move.destination_server_id) &&
         domains.count_conflicts(destination, peer_ids) <=
             domains.count_conflicts(inventory.servers.at(move.source_server_id), peer_ids);
}

// The large logs balance the bytes. The others, which may still grow, then balance the replica counts.
MovePlan plan_rebalance(const Inventory& inventory, Runtime& runtime) {
  ServerSelector selector(inventory, runtime, Purpose::kBalancing);
  const double growth_bytes = selector.get_growth_bytes();
  const auto is_large = [&](uint64_t log_bytes) { return log_bytes > growth_bytes; };
  MovePlan moves;
  selector.set_growth_bytes(0);
  add_balancing_moves(inventory, selector, is_large, moves);
  selector.set_growth_bytes(growth_bytes);
  add_balancing_moves(inventory, selector, std::not_fn(is_large), moves);
  return moves;
}

bool needs_shedding(const Inventory& inventory, const StorageServer& server) {
  const double live_fraction = server.get_live_bytes() / get_capacity_bytes(server);
  const auto is_emptier = [&](const auto& entry) {
    const StorageServer& other = entry.second;
    return other.is_up() && !other.needs_replacement &&
           other.get_live_bytes() / get_capacity_bytes(other) < live_fraction - kMinSheddingGain;
  };
  return server.is_up() && classify_fullness(server, live_fraction) != Fullness::kNormal &&
         std::ranges::any_of(inventory.servers, is_emptier);
}

MovePlan plan_shedding(const Inventory& inventory, Runtime& runtime, const StorageServer& server) {
  const std::vector<const Log*> logs = list_logs_by_descending_size(inventory, server);
  // The server's own total still includes the replicas that have just left it.
  double live_fraction = 0;
  for (const Log* log : logs) {
    live_fraction += log->live_bytes.value_or(0) / get_capacity_bytes(server);
  }
  const double target_fraction = server.record.status().is_full()
                                     ? std::min(kFillingFraction, live_fraction - kMinSheddingGain)
                                     : kFillingFraction;
  ServerSelector selector(inventory, runtime, Purpose::kBalancing);
  MovePlan moves;
  for (const Log* log : logs) {
    const uint64_t log_bytes = log->live_bytes.value_or(0);
    if (live_fraction <= target_fraction || log_bytes == 0) {
      break;
    }
    const auto has_space = [&](const StorageServer& destination) {
      return selector.get_fullness(destination, log_bytes) != Fullness::kNearlyFull &&
             selector.compute_live_fraction(destination, log_bytes) <= live_fraction - kMinSheddingGain;
    };
    if (const StorageServer* destination = selector.select_replacement(*log, server.get_id(), has_space)) {
      selector.add_planned_move(moves[log->get_id()] = {server.get_id(), destination->get_id()}, log_bytes);
      live_fraction -= log_bytes / get_capacity_bytes(server);
    }
  }
  return moves;
}

}  // namespace handoff::controller

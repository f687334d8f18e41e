// Three hosts write, read, hand off and take over one group while storage, hosts and links fail.

#include <cstdlib>
#include <map>
#include <random>
#include <set>

#include "tests/simulation/replication/replication_cluster.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::replication {
namespace {

constexpr uint64_t kBlockCount = 8;

// What a source sends to its destination. It may be lost.
struct Migration {
  Future<wire::Release> release;
};

class RandomFaultRun : ReplicationCluster {
 public:
  explicit RandomFaultRun(uint64_t seed) : ReplicationCluster(seed), random_(seed) {}
  ~RandomFaultRun() {
    storage.get_admin_node().kill();
    std::ranges::for_each(hosts_, &Host::restart_process);
  }

  void run_with_faults() {
    for (size_t index = 0; index < hosts_.size(); ++index) {
      hosts_[index]->node.get_clock().set_drift(static_cast<int64_t>(draw_number(80'000)) - 40'000);
      start_host(index);
    }
    for (int step = 0; step < 60; ++step) {
      inject_fault();
      run_and_check(draw_duration(draw_number(4) == 0 ? 5s : 200ms));
    }
    has_faults_ = false;
    end_faults();
    run_and_check(45s);
  }

  void expect_recovery() {
    const uint64_t commit_count = event_counts["commit"];
    reset_connections(storage.get_admin_node());
    run_and_check(5s);
    EXPECT_GT(event_counts["commit"], commit_count);
    is_writing_ = false;
    for (const wire::LogLayout* log : list_logs()) {
      EXPECT_OK(storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), *log)));
    }
    expect_identical_replicas();
  }

  uint64_t get_trace_hash() const { return simulation.get_trace_hash(); }

  std::set<std::string> violations;
  std::map<std::string, uint64_t> event_counts;

 private:
  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  Duration draw_duration(Duration limit) { return Duration(draw_number(limit.count())); }
  // Sometimes short enough to cancel an operation between two of its steps.
  Duration draw_timeout() { return has_faults_ && draw_number(5) == 0 ? draw_duration(2ms) : 10s; }
  uint64_t draw_block_index() { return draw_number(kBlockCount) * kBlocksPerSegment; }

  template <typename T>
  Task<Result<T>> run_or_cancel(Task<Result<T>> task) {
    return run_with_timeout(std::move(task), draw_timeout(), "the operation");
  }

  void run_and_check(Duration duration) {
    if (simulation.run_until([&] { return std::ranges::count_if(hosts_, &Host::can_serve) > 1; }, duration)) {
      violations.insert("two hosts serve at once");
    }
  }

  void start_host(size_t index) {
    hosts_[index]->node.spawn([this, index](Runtime&) { return run_host(index); });
  }

  Task<> run_host(size_t index) {
    Host& host = *hosts_[index];
    while (true) {
      host.group = std::make_unique<OwnershipGroup>(*host.pool, layout);
      incoming_[index] = {};
      const auto migration = co_await incoming_[index].wait_until(get_time() + draw_duration(2s));
      const auto mode = has_faults_ && draw_number(5) == 0 ? static_cast<wire::OpenMode>(draw_number(2))
                                                           : wire::OPEN_MODE_TAKEOVER_IF_EXPIRED;
      bool is_owner = migration ? co_await receive_group(host, *migration)
                                : (co_await run_or_cancel(host.group->acquire_ownership(mode))).has_value();
      if (is_owner) {
        record_acquisition(*host.group, migration ? "handoff" : "takeover");
      }
      while (is_owner) {
        is_owner = co_await run_guest(*host.group) && (!has_faults_ || co_await send_group(index));
      }
    }
  }

  // A frozen host can finish an acquisition after later ones, but its lease has expired by then.
  void record_acquisition(const OwnershipGroup& group, const std::string& event) {
    ++event_counts[event];
    if (group.get_epoch() <= max_acquired_epoch_ && group.can_serve()) {
      violations.insert("a host serves in an outdated epoch");
    }
    max_acquired_epoch_ = std::max(max_acquired_epoch_, group.get_epoch());
  }

  // Returns whether the group may still be owned.
  Task<bool> run_guest(OwnershipGroup& group) {
    group.update_layout(draw_number(4) == 0 ? layout : wire::GroupLayout());
    TaskScope operations;
    for (uint64_t count = draw_number(40); count > 0; --count) {
      if (const auto status = co_await run_with_timeout(group.wait_until_serving(), 2s, "wait"); !status) {
        co_return status.error().code == ErrorCode::kTimeout;
      }
      if (is_writing_ && draw_number(2) == 0) {
        const uint64_t block_index = draw_block_index();
        group.get_disk(0).set_bulk_route(draw_number(4) == 0 ? PayloadRoute::kFanOut
                                                             : PayloadRoute::kForwarded);
        group.get_disk(0).set_flush_route(block_index % 2 == 0 ? PayloadRoute::kFanOut
                                                               : PayloadRoute::kForwarded);
        const auto commit =
            append_blocks(group.get_disk(0), block_index, ++last_version_,
                          static_cast<wire::TrafficClass>(draw_number(3)), 1 + draw_number(4));
        operations.spawn(record_commit(commit, block_index, last_version_));
      } else {
        operations.spawn(check_read(group, draw_block_index()));
      }
      co_await sleep_for(draw_duration(!has_faults_ ? 500ms : draw_number(4) == 0 ? 40ms : 300us));
    }
    // An idle owner learns of a takeover only through its lease.
    co_await sleep_for(has_faults_ && draw_number(30) == 0 ? draw_duration(8s) : 0s);
    co_return true;
  }

  Task<> record_commit(Future<Result<>> commit, uint64_t block_index, uint64_t version) {
    if (co_await commit.wait()) {
      min_versions_[block_index] = std::max(min_versions_[block_index], version);
      ++event_counts["commit"];
    }
  }

  // Versions increase in append order, so no read may return less than was committed or read before it began.
  Task<> check_read(OwnershipGroup& group, uint64_t block_index) {
    if (!group.can_serve()) {
      co_return;
    }
    const uint64_t min_version = min_versions_[block_index];
    if (const auto version = co_await read_version(group.get_disk(0), block_index)) {
      if (*version < min_version) {
        violations.insert(fmt::format("stale read: block_index={} version={} min_version={}", block_index,
                                      *version, min_version));
      }
      min_versions_[block_index] = std::max(min_versions_[block_index], *version);
      ++event_counts["read"];
    }
  }

  // Returns whether the source is still the owner.
  Task<bool> send_group(size_t source_index) {
    OwnershipGroup& group = *hosts_[source_index]->group;
    const size_t destination_index = (source_index + 1 + draw_number(2)) % hosts_.size();
    const Migration migration;
    incoming_[destination_index].set_value(migration);
    inject_phase_fault(*hosts_[source_index]);
    const auto release = co_await run_or_cancel(group.get_source().release_ownership(
        MigrationId(++last_migration_id_), hosts_[destination_index]->node.get_name()));
    const bool is_committed = release && draw_number(4) > 0;
    if (is_committed && draw_number(6) > 0) {
      migration.release.set_value(*release);
    }
    inject_phase_fault(*hosts_[source_index]);
    if (!is_committed) {
      const bool is_owner = (co_await group.get_source().abort_release()).has_value();
      event_counts["abort"] += is_owner ? 1 : 0;
      co_return is_owner;
    }
    co_await sleep_for(draw_timeout() / 40);
    const bool is_owner = co_await group.get_source().resolve_in_doubt() == InDoubtOutcome::kReacquired;
    if (is_owner && max_acquired_epoch_ > release->epoch()) {
      violations.insert("the source reacquired after another host had served");
    }
    event_counts["reacquisition"] += is_owner ? 1 : 0;
    co_return is_owner;
  }

  Task<bool> receive_group(Host& host, Migration migration) {
    OwnershipGroup& group = *host.group;
    std::ignore = co_await run_or_cancel(group.connect_logs());
    const auto release = co_await migration.release.wait_until(get_time() + 300ms);
    inject_phase_fault(host);
    if (release && co_await run_or_cancel(group.get_destination().resume_released(*release))) {
      co_return true;
    }
    inject_phase_fault(host);
    std::ignore = co_await run_or_cancel(group.get_destination().abort_acquisition());
    co_return false;
  }

  Task<> replace_random_member() {
    is_replacing_ = true;
    wire::LogLayout& log = *list_logs()[draw_number(3)];
    std::set<size_t> spare_indexes = {0, 1, 2, 3};
    for (const wire::StorageServer& member : log.membership().members()) {
      spare_indexes.erase(storage.get_server_index(member));
    }
    const size_t old_index = storage.get_server_index(log.membership().members(draw_number(3)));
    std::ignore = co_await replace_server(log, old_index, *spare_indexes.begin());
    while (!log.membership().next_members().empty()) {
      co_await sleep_for(100ms);
      std::ignore =
          co_await repair::finish_replacement(storage.get_admin_pool(), log, create_membership_store(log));
    }
    is_replacing_ = false;
  }

  // The steps of a handoff are too short for faults at random times to separate them.
  void inject_phase_fault(Host& host) {
    if (!has_faults_ || draw_number(25) > 0) {
      return;
    }
    for (sim::Node* server : storage.get_nodes()) {
      if (draw_number(2) == 0) {
        simulation.get_topology().block_link(host.node, *server);
      } else if (draw_number(3) == 0) {
        simulation.get_topology().block_link(*server, host.node);
      }
    }
  }

  void inject_fault() {
    sim::Topology& topology = simulation.get_topology();
    sim::Node& server = storage.get_node(draw_number(storage.get_server_count()));
    const size_t host_index = draw_number(hosts_.size());
    sim::Node& host = hosts_[host_index]->node;
    const std::vector<std::function<void()>> faults = {
        [&] { server.kill(); },
        [&] { server.cut_power(); },
        [&] { server.freeze(); },
        [&] { host.freeze(); },
        [&] { topology.block_link(host, server); },
        [&] { topology.block_link(server, host); },
        [&] { topology.isolate_node(host); },
        [&] { topology.reset_connections(host, server); },
        [&] {
          topology.set_link_options(host, server,
                                    sim::LinkOptions{.jitter = 20ms, .reset_probability = 0.02});
        },
        [&] {
          hosts_[host_index]->restart_process();
          start_host(host_index);
        },
        [&] {
          if (!is_replacing_) {
            storage.get_admin_node().spawn([this](Runtime&) { return replace_random_member(); });
          }
        },
    };
    draw_number(4) == 0 ? end_faults() : faults[draw_number(faults.size())]();
  }

  void end_faults() {
    simulation.get_topology().heal_partitions();
    for (sim::Node* server : storage.get_nodes()) {
      server->thaw();
      if (!server->is_running()) {
        server->restart();
      }
      for (Host* host : hosts_) {
        host->node.thaw();
        simulation.get_topology().set_link_options(host->node, *server, std::nullopt);
      }
    }
  }

  std::mt19937_64 random_;
  std::array<Host*, 3> hosts_{&first_host, &second_host, &third_host};
  std::array<Future<Migration>, 3> incoming_;
  std::map<uint64_t, uint64_t> min_versions_;
  Epoch max_acquired_epoch_;
  uint64_t last_version_ = 0;
  uint64_t last_migration_id_ = 0;
  bool has_faults_ = true;
  bool is_writing_ = true;
  bool is_replacing_ = false;
};

TEST(RandomFaultTest, KeepsOneOwnerAndFreshReadsAndRecovers) {
  std::map<std::string, uint64_t> event_counts;
  for (const uint64_t seed : sim::list_seeds(20)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomFaultRun run(seed);
    run.run_with_faults();
    run.expect_recovery();
    EXPECT_THAT(run.violations, testing::IsEmpty());
    for (const auto& [event, count] : run.event_counts) {
      event_counts[event] += count;
    }
  }
  for (const char* event : {"commit", "read", "handoff", "abort", "reacquisition", "takeover"}) {
    EXPECT_GT(event_counts[event], 0) << event;
    fmt::print("{}_count={}\n", event, event_counts[event]);
  }
}

TEST(RandomFaultTest, ReplaysBySeed) {
  const auto compute_trace_hash = [] {
    RandomFaultRun run(1);
    run.run_with_faults();
    return run.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(), compute_trace_hash());
}

using RemovedGuardTest = testing::TestWithParam<std::string>;

TEST_P(RemovedGuardTest, RandomFaultsCauseViolation) {
  const ScopedGuardRemoval removal(GetParam());
  for (const uint64_t seed : sim::list_seeds(300)) {
    RandomFaultRun run(seed);
    run.run_with_faults();
    if (!run.violations.empty()) {
      fmt::print("guard={} seed_count={}\n", GetParam(), seed);
      return;
    }
  }
  FAIL() << "no seed caused a violation";
}

INSTANTIATE_TEST_SUITE_P(, RemovedGuardTest,
                         testing::Values("commit_quorum", "lease_check", "lease_change_check", "lease_wait",
                                         "read_floor", "resumed_record", "tail_recovery"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace handoff::replication

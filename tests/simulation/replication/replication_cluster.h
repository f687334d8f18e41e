#pragma once

#include <gmock/gmock.h>

#include "base/io/combinators.h"
#include "ownership/ownership_group.h"
#include "protocol/limits.h"
#include "replication/repair/repair.h"
#include "tests/simulation/replication/two_step_destination.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/guards/removable_guards.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::replication {

using ownership::InDoubtOutcome;
using ownership::OwnershipGroup;

// Every 8 bytes of a written block contain its version. An unwritten block has version 0.
Future<Result<>> append_blocks(VolumeStore& disk, uint64_t block_index, uint64_t version,
                               wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_GUEST,
                               uint64_t block_count = 1);
Task<Result<uint64_t>> read_version(VolumeStore& disk, uint64_t block_index);

// Stores memberships in `log` instead of etcd.
repair::StoreMembership create_membership_store(wire::LogLayout& log);

inline constexpr uint64_t kBlocksPerSegment = 4 * kMiB / kBlockSize;
inline constexpr uint64_t kBlocksPerRecord = wire::kMaxRecordPayloadSize / kBlockSize;
inline constexpr MigrationId kMigrationId{7};

// A node with one pool and one group. Its methods run the simulation.
struct Host {
  explicit Host(sim::Node& host_node) : node(host_node) { restart_process(); }

  // Discards all state in memory.
  void restart_process();
  void open_group(const wire::GroupLayout& layout);
  bool can_serve();
  Future<Result<>> start_write(uint64_t block_index, uint64_t version);
  Result<> write_block(uint64_t block_index, uint64_t version, Duration timeout = 30s);
  Result<uint64_t> read_block(uint64_t block_index, Duration timeout = 30s);
  // Overwrites the first segment repeatedly with paced 1 MiB records, 8 at a time.
  Task<Result<>> write_back(uint64_t record_count);

  template <typename T>
  Result<T> run(Task<Result<T>> task, Duration timeout = 60s) {
    return node.run(run_with_timeout(std::move(task), timeout, "the test operation"));
  }

  // Runs `task` in the background, until the process restarts.
  template <typename T>
  Future<T> start(Task<T> task) {
    Future<T> result;
    node.spawn([result, owned = std::make_shared<Task<T>>(std::move(task))](Runtime&) -> Task<> {
      result.set_value(co_await *owned);
    });
    return result;
  }

  sim::Node& node;
  // A change takes effect at the next restart_process.
  wire::Platform platform = wire::PLATFORM_PHYSICAL;
  std::unique_ptr<StoragePool> pool;
  std::unique_ptr<OwnershipGroup> group;
  std::unique_ptr<TwoStepDestination> two_step_destination;
};

// Storage servers, three hosts, and a group of one disk with two data logs. All logs are on servers 0 to 2.
struct ReplicationCluster {
  explicit ReplicationCluster(uint64_t seed = sim::get_seed(),
                              sim::SimulatedStorageOptions options = {.server_count = 4});

  wire::GroupLayout create_group();
  // Changes only `layout`.
  void resize_disk(uint64_t size);
  // Opens a new group on `host` and acquires it.
  Result<> acquire_group(Host& host, wire::OpenMode mode = wire::OPEN_MODE_ACQUIRE);
  // The steps of a handoff up to the release, and up to RESUMED.
  Result<wire::Release> release_group(Host& source, Host& destination);
  Result<> complete_handoff(Host& source, Host& destination);
  // Releases, and commits the PREPARED record of destination.two_step_destination.
  Result<> prepare_handoff(Host& source, Host& destination);

  void partition_servers(Host& host, const std::vector<size_t>& server_indexes);
  // An idle connection to a server that lost power would otherwise fail on its next use.
  void reset_connections(sim::Node& client);
  // Ends all partitions. What `host` sent into them is lost.
  void heal_and_drop_traffic(Host& host);
  // The same, and `host` restarts without a group.
  void crash_host(Host& host);
  // Leaves a promise of `epoch` on one replica of the ownership log, as a takeover that crashed does.
  void fence_replica(size_t server_index, Epoch epoch);
  // Updates `log` as etcd would be updated.
  Task<Result<wire::Membership>> replace_server(wire::LogLayout& log, size_t old_index, size_t new_index);

  std::vector<wire::LogLayout*> list_logs();
  wire::ReplicaState get_replica_state(size_t server_index, const wire::LogLayout& log);
  const wire::LogLayout& get_data_log() const { return layout.disks(0).overlay().logs(0); }
  void expect_identical_replicas();

  template <typename Function>
  Duration measure_time(Function function) {
    const Duration start_time = simulation.get_elapsed_time();
    function();
    return simulation.get_elapsed_time() - start_time;
  }

  sim::Simulation simulation;
  sim::SimulatedStorage storage;
  wire::GroupLayout layout = create_group();
  Host first_host{simulation.add_node("host-1")};
  Host second_host{simulation.add_node("host-2")};
  Host third_host{simulation.add_node("host-3")};
};

// The group starts attached to `first_host`, and block 0 has version 1 on every replica.
class AttachedGroupTest : public testing::Test, protected ReplicationCluster {
 protected:
  using ReplicationCluster::ReplicationCluster;

  void SetUp() override;
};

enum class HandoffProtocol { kOneStep, kTwoSteps };

inline void PrintTo(HandoffProtocol protocol, std::ostream* stream) {
  *stream << (protocol == HandoffProtocol::kOneStep ? "OneStep" : "TwoSteps");
}

// For what a source does with the records of either kind of destination.
class HandoffProtocolTest : public AttachedGroupTest, public testing::WithParamInterface<HandoffProtocol> {
 protected:
  // Releases the group of first_host to second_host, which is then ready to write its RESUMED record.
  Result<> start_handoff();
  // These run on second_host.
  Task<Result<>> resume_destination();
  Task<Result<>> abort_destination();

 private:
  wire::Release release_;
};

#define INSTANTIATE_FOR_HANDOFF_PROTOCOLS(suite)                                                            \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(HandoffProtocol::kOneStep, HandoffProtocol::kTwoSteps), \
                           testing::PrintToStringParamName())

}  // namespace handoff::replication

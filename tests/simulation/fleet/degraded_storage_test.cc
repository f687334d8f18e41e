// Guests and migrations while storage is partly down, slow or full, or the network is slow.

#include "tests/simulation/fleet/test_fleet.h"

namespace handoff::sim {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

constexpr GuestOptions kBusyWriter{.disk_count = 2,
                                   .queue_depth = 8,
                                   .max_request_interval = 500us,
                                   .flush_share = 0,
                                   .read_share = 0.1,
                                   .discard_share = 0,
                                   .fua_share = 0};

class ServerFailureTest : public testing::TestWithParam<std::tuple<std::string, size_t>> {};

TEST_P(ServerFailureTest, StallsNoGuestRequestBeyond100Ms) {
  const auto& [failure, server_index] = GetParam();
  TestFleet fleet({.cache = {.capacity_bytes = 256 * kKiB}});
  const VmOracle& vm =
      fleet.create_vm(0, {.logs_per_disk = 2, .region_size = kMiB, .queue_depth = 4, .flush_share = 0.1});
  fleet.simulation.run_for(1s);
  Node& server = fleet.storage.get_node(server_index);
  if (failure == "kill") {
    server.kill();
  } else if (failure == "freeze") {
    server.freeze();
  } else if (failure == "power_loss") {
    server.cut_power();
  } else {
    server.get_disk().set_stalled(true);
  }
  const uint64_t initial_request_count = vm.completed_request_count;
  fleet.simulation.run_for(12s);
  EXPECT_GT(vm.completed_request_count, initial_request_count + 3000);
  fleet.end_faults();
  fleet.simulation.run_for(3s);

  EXPECT_LT(to_milliseconds(vm.max_request_latency), 100);
  RecordProperty("max_request_latency_ms", std::to_string(to_milliseconds(vm.max_request_latency)));
  EXPECT_OK(check_recovery(fleet));
}

INSTANTIATE_TEST_SUITE_P(, ServerFailureTest,
                         testing::Combine(testing::Values("kill", "freeze", "power_loss", "disk_stall"),
                                          testing::Values(0, 1)),
                         [](const auto& parameter) {
                           return fmt::format("{}_{}", std::get<0>(parameter.param),
                                              std::get<1>(parameter.param));
                         });

std::set<size_t> get_server_indexes(const Fleet& fleet, const wire::LogLayout& log) {
  std::set<size_t> indexes;
  for (const wire::StorageServer& server : log.membership().members()) {
    indexes.insert(fleet.storage.get_server_index(server));
  }
  return indexes;
}

// Returns the VM, and the two or three servers that have its second disk but not its first. Placement is
// random.
std::pair<VmOracle&, std::set<size_t>> create_vm_with_separate_quorums(TestFleet& fleet) {
  for (int attempt_count = 1;; ++attempt_count) {
    VmOracle& vm = fleet.create_vm(0, kBusyWriter);
    const wire::GroupLayout layout = TestFleet::get_value(fleet.run(fleet.call_with_name<v1::Disk>(
                                                              "GetDisk", Fleet::get_disk_name(vm, 0))))
                                         .layout();
    std::set<size_t> servers = get_server_indexes(fleet, layout.disks(1).overlay().logs(0));
    for (const size_t index : get_server_indexes(fleet, layout.disks(0).overlay().logs(0))) {
      servers.erase(index);
    }
    if (servers.size() >= 2) {
      return {vm, servers};
    }
    HANDOFF_CHECK(attempt_count < 20, "the disks of every VM share a quorum: attempt_count={}",
                  attempt_count);
    vm.options.max_request_interval = 1s;
  }
}

TEST(DegradedStorageTest, FailedFinalFlushOfTheSecondDiskKeepsBothDisksOnTheSource) {
  TestFleet fleet({.storage = {.server_count = 8}});
  const auto [vm, second_disk_servers] = create_vm_with_separate_quorums(fleet);
  // The guest dirties the second disk again during the flush that precedes the stop.
  for (const size_t index : second_disk_servers) {
    fleet.storage.get_node(index).get_disk().get_options().sync_latency = 3ms;
  }

  const MigrationId migration_id{fleet.hold_migration(vm, wire::MIGRATION_PHASE_RELEASE, 20ms)};
  vm.options.max_request_interval = 100ms;
  for (const size_t index : second_disk_servers) {
    fleet.storage.get_node(index).cut_power();
  }

  const wire::MigrationStatus status = fleet.finish_migration(migration_id);
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_ABORTED));
  EXPECT_EQ(status.phase(), wire::MIGRATION_PHASE_RELEASE);
  EXPECT_GT(status.dirty_bytes(), 0);
  fleet.end_faults();
  EXPECT_EQ(TestFleet::get_value(fleet.run(wait_until_vm_runs(fleet, vm))), fleet.source.get_name());
  EXPECT_OK(check_recovery(fleet));
}

TEST(DegradedStorageTest, SurvivesTheLossOfAServerAfterAnotherMissedTheCreationOfTheLogs) {
  TestFleet fleet;
  fleet.storage.get_node(0).kill();
  const VmOracle& vm = fleet.create_vm(0);
  fleet.simulation.run_for(1s);
  ASSERT_TRUE(fleet.is_served_on(vm, fleet.source));
  fleet.storage.get_node(1).kill();
  fleet.storage.get_node(1).get_disk().wipe();

  EXPECT_OK(check_recovery(fleet));
}

TEST(DegradedStorageTest, SlowCommitsDelayAndThenRefuseTheMigrationWithTheFigures) {
  TestFleet fleet;
  const VmOracle& vm = fleet.create_vm(
      0, {.max_request_interval = 100ms, .flush_share = 0, .discard_share = 0, .fua_share = 0});
  fleet.simulation.run_for(1s);
  for (Node* server : fleet.storage.get_nodes()) {
    server->get_disk().get_options().sync_latency = 70ms;
  }
  ASSERT_OK_AND_ASSIGN(const auto started,
                       fleet.run(fleet.start_migration(vm, fleet.destination.get_name())));
  ASSERT_OK_AND_ASSIGN(const auto waiting, fleet.run(fleet.call_with_id("GetMigration", started.id(), 5s)));
  const auto has_figures = ContainsRegex("estimate=[0-9.]+ms budget=125ms commit_latency=[0-9.]+ms");
  EXPECT_THAT(waiting.status(), has_outcome(wire::MIGRATION_OUTCOME_PENDING));
  EXPECT_THAT(waiting.status().reason(), has_figures);

  const wire::MigrationStatus status = fleet.finish_migration(MigrationId(started.id()));
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(status.reason(), has_figures);
  EXPECT_EQ(status.pause_ns(), 0);
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));
  EXPECT_OK(check_recovery(fleet));
}

TEST(DegradedNetworkTest, SlowPathToTheDestinationDelaysThePause) {
  TestFleet fleet;
  const VmOracle& vm = fleet.create_vm(0);
  fleet.simulation.run_for(1s);
  Topology& topology = fleet.simulation.get_topology();
  Node& source = *topology.find_node(fleet.source.get_name());
  Node& destination = *topology.find_node(fleet.destination.get_name());
  topology.set_link_options(source, destination, LinkOptions{.delay = 200ms});
  ASSERT_OK_AND_ASSIGN(const auto started, fleet.run(fleet.start_migration(vm, destination.get_name())));
  ASSERT_OK_AND_ASSIGN(const auto waiting, fleet.run(fleet.call_with_id("GetMigration", started.id(), 10s)));
  EXPECT_THAT(waiting.status(), has_outcome(wire::MIGRATION_OUTCOME_PENDING));
  EXPECT_THAT(waiting.status().reason(), HasSubstr("destination_round_trip=200"));

  topology.set_link_options(source, destination, std::nullopt);
  const wire::MigrationStatus status = fleet.finish_migration(MigrationId(started.id()));
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(to_milliseconds(Duration(status.pause_ns())), 25);
  EXPECT_OK(check_recovery(fleet));
}

TEST(DegradedStorageTest, GuestThatWritesTenTimesFasterThanStorageIsSlowedAndMigrates) {
  TestFleet fleet({.storage = {.disk = {.bytes_per_second = 16 * kMiB}}});
  GuestOptions options = kBusyWriter;
  options.region_size = 4 * kMiB;
  VmOracle& vm = fleet.create_vm(0, options);
  fleet.simulation.run_for(50ms);

  ASSERT_OK_AND_ASSIGN(const auto started,
                       fleet.run(fleet.start_migration(vm, fleet.destination.get_name())));
  ASSERT_OK_AND_ASSIGN(const auto waiting,
                       fleet.run(fleet.call_with_id("GetMigration", started.id(), 100ms)));
  EXPECT_THAT(waiting.status().reason(), ContainsRegex("dirty=[0-9.]+MiB dirty_rate=.* writeback_rate="));
  const wire::MigrationStatus status = fleet.finish_migration(MigrationId(started.id()));
  EXPECT_THAT(status, has_outcome(wire::MIGRATION_OUTCOME_COMPLETED));
  EXPECT_LT(status.pause_ns(), Duration(50ms).count());
  vm.options.max_request_interval = 100ms;
  EXPECT_OK(check_recovery(fleet));
}

// Returns the number of written blocks, the last of which are dirty.
uint64_t fill_pool(TestFleet& fleet, DiskClient& filler) {
  constexpr uint64_t kBlocksPerWrite = kMiB / kBlockSize;
  Result<> flushed;
  uint64_t block_count = 0;
  for (; flushed; block_count += kBlocksPerWrite) {
    EXPECT_OK(filler.write_blocks(block_count, 'a', kBlocksPerWrite));
    // Garbage collection can end the first refusals.
    std::ignore = fleet.wait_until([&] { return (flushed = filler.flush()).has_value(); }, 20s, 1s);
  }
  EXPECT_ERROR(flushed, ErrorCode::kNoSpace);
  return block_count;
}

TEST(DegradedStorageTest, FullPoolLosesNothingAndAllowsAbortAndDeletion) {
  TestFleet fleet({.storage = {.shard_count = 1, .capacity_bytes = 64 * kMiB}});
  VmOracle& vm = fleet.create_vm(0);
  fleet.simulation.run_for(1s);
  vm.options.read_share = 1;
  fleet.simulation.run_for(100ms);
  ASSERT_TRUE(fleet.is_served_on(vm, fleet.source));
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient filler = fleet.connect(fleet.attach_disk(fleet.hosts[2]));
  const uint64_t block_count = fill_pool(fleet, filler);
  EXPECT_EQ(TestFleet::get_value(filler.read_block(0)), 'a');
  EXPECT_EQ(TestFleet::get_value(filler.read_block(block_count - 1)), 'a');

  const wire::MigrationStatus refusal =
      TestFleet::get_value(fleet.run(fleet.start_transfer(kDiskName, fleet.destination.get_name()))).status();
  EXPECT_THAT(refusal, has_outcome(wire::MIGRATION_OUTCOME_REFUSED));
  EXPECT_THAT(refusal.reason(), HasSubstr("full"));
  const MigrationId migration_id{fleet.hold_migration(vm, wire::MIGRATION_PHASE_COMMIT, 20ms)};
  ASSERT_OK(fleet.run(fleet.call_with_id("CancelMigration", migration_id)));
  EXPECT_THAT(fleet.finish_migration(migration_id), has_outcome(wire::MIGRATION_OUTCOME_CANCELLED));
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));

  ASSERT_OK(fleet.run(fleet.call_with_name("DeleteVm", vm.name)));
  ASSERT_OK(fleet.run(fleet.call_with_name("DeleteDisk", Fleet::get_disk_name(vm, 0))));
  ASSERT_OK(filler.discard_blocks(0, block_count / 2));
  EXPECT_TRUE(fleet.wait_until([&] { return filler.flush().has_value(); }, 30s, 1s));
  EXPECT_EQ(
      TestFleet::get_value(fleet.connect(fleet.transfer_disk(fleet.source)).read_block(block_count - 1)),
      'a');
  EXPECT_OK(fleet.get_verdict());
}

TEST(DegradedStorageTest, DeletionOfAVmDropsDirtyDataOnlyOnRequest) {
  TestFleet fleet({.storage = {.shard_count = 1, .capacity_bytes = 64 * kMiB}});
  GuestOptions options = kIdleGuest;
  options.region_size = kGiB;
  const VmOracle& vm = fleet.create_vm(0, options);
  const std::string disk_name = Fleet::get_disk_name(vm, 0);
  DiskClient filler = fleet.connect(
      TestFleet::get_value(fleet.run(fleet.call_with_name<v1::Disk>("GetDisk", disk_name))).owner());
  ASSERT_OK(filler.write_blocks(fill_pool(fleet, filler), 'a', 3 * kMiB / kBlockSize));
  EXPECT_THAT(check_success(fleet.run(fleet.call_with_name("StopVm", vm.name))).message(),
              HasSubstr("is full"));
  EXPECT_GT(fleet.fetch_status(fleet.source).cache().dirty_bytes(), 0);

  const uint64_t dirty_bytes = fleet.fetch_status(fleet.source).cache().dirty_bytes();
  EXPECT_THAT(check_success(fleet.run(fleet.call_with_name("DeleteVm", vm.name))).message(),
              HasSubstr("--discard-unflushed"));
  EXPECT_EQ(fleet.fetch_status(fleet.source).cache().dirty_bytes(), dirty_bytes);

  v1::DeleteVmRequest request;
  request.set_name(vm.name);
  request.set_discard_unflushed(true);
  EXPECT_OK(fleet.run(fleet.controllers.call_unary<wire::Empty>("DeleteVm", request)));
  EXPECT_OK(fleet.run(fleet.call_with_name("DeleteDisk", disk_name)));
}

TEST(DegradedStorageTest, RefusedDetachmentKeepsTheExport) {
  TestFleet fleet({.storage = {.shard_count = 1, .capacity_bytes = 64 * kMiB}});
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient filler = fleet.connect(fleet.attach_disk(fleet.source));
  const uint64_t block_count = fill_pool(fleet, filler);
  EXPECT_ERROR(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)), ErrorCode::kNoSpace);

  ASSERT_OK(filler.discard_blocks(0, block_count / 2));
  EXPECT_TRUE(fleet.wait_until([&] { return filler.flush().has_value(); }, 30s, 1s));
  EXPECT_EQ(TestFleet::get_value(filler.read_block(block_count - 1)), 'a');
  EXPECT_OK(fleet.run(fleet.call_with_name("DetachDisk", kDiskName)));
}

TEST(DegradedStorageTest, DetachmentDropsDirtyDataOnRequest) {
  TestFleet fleet({.storage = {.shard_count = 1, .capacity_bytes = 64 * kMiB}});
  fleet.create_disk(kDiskName, kGiB, /*has_base_image=*/false);
  DiskClient filler = fleet.connect(fleet.attach_disk(fleet.source));
  fill_pool(fleet, filler);
  v1::DetachDiskRequest request;
  request.set_name(kDiskName);
  request.set_discard_unflushed(true);
  EXPECT_OK(fleet.run(fleet.controllers.call_unary<wire::Empty>("DetachDisk", request)));
  EXPECT_OK(fleet.run(fleet.call_with_name("DeleteDisk", kDiskName)));
}

}  // namespace
}  // namespace handoff::sim

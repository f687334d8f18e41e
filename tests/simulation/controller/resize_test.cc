#include "controller/state/record_keys.h"
#include "host/nbd/client.h"
#include "ownership/ownership_group.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

constexpr uint64_t kNewSize = 300 * kGiB;

class ResizeTest : public ControllerTest {
 protected:
  explicit ResizeTest(FleetOptions options = {}) : ControllerTest(std::move(options)) {}

  static std::string format_request(uint64_t size) { return fmt::format("name: 'd' size: {}", size); }
  void create_disk() { call("CreateDisk", format_request(kGiB)); }
  void resize_disk(uint64_t size = kNewSize) {
    EXPECT_EQ(call<v1::Disk>("ResizeDisk", format_request(size)).size(), size);
  }
  v1::Disk get_disk() { return call<v1::Disk>("GetDisk", "name: 'd'"); }
  v1::Attachment attach_disk() { return call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'"); }

  // Writes the last block of a disk of `size` through its owner.
  Result<> write_last_block(uint64_t size) {
    const uint64_t offset = size - kBlockSize;
    const std::string data = fmt::format("{:4096}", offset);
    RETURN_IF_ERROR(write_disk(get_disk().owner(), offset, data));
    expected_chunks[offset] = data;
    return {};
  }

  void expect_data_and_delete_disk() {
    EXPECT_TRUE(export_volume("disk: 'd'") == std::exchange(expected_chunks, {}));
    call("DetachDisk", "name: 'd'");
    call("DeleteDisk", "name: 'd'");
    EXPECT_TRUE(wait_until([&] { return count_replicas(0) + count_replicas(1) + count_replicas(2) == 0; }));
  }

  // Precondition: the disk has kNewSize.
  void expect_no_known_end() {
    int log_count = 0;
    for (const auto& [key, value] : controllers.get_store().create_backup()) {
      if (stored::Log log; key.starts_with(controller::format_key_prefix<stored::Log>()) &&
                           log.ParseFromString(value) && log.disk() == "d") {
        ++log_count;
        EXPECT_FALSE(log.has_known_end()) << "log_id=" << log.id();
      }
    }
    EXPECT_EQ(log_count, 8);
  }

  Chunks expected_chunks;
};

TEST_F(ResizeTest, RefusesInvalidSizesAndChangesNothing) {
  create_disk();
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kGiB - 512), kInvalidArgument, "cannot shrink"));
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kGiB + 1), kInvalidArgument, "multiple of 512"));
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kMaxDiskSize + 512), kLimitExceeded, "16TiB"));
  EXPECT_TRUE(is_refused("ResizeDisk", "name: 'missing' size: 512", kNotFound, "missing"));
  call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_INCOMING");
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kNewSize), kFailedPrecondition, "host host-1"));
  call("DetachDisk", "name: 'd'");
  attach_disk();
  hosts[0].get_node().kill();
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kNewSize), kFailedPrecondition, "host host-0"));
  EXPECT_EQ(get_disk().size(), kGiB);
}

TEST_F(ResizeTest, GrowsAnAttachedDiskToTheLogsOfANewOneAcrossTransfers) {
  create_disk();
  attach_disk();
  const std::map<uint64_t, int> expected_log_counts{{kGiB, 1},       {32 * kGiB, 1}, {33 * kGiB, 2},
                                                    {200 * kGiB, 7}, {kNewSize, 8},  {kMaxDiskSize, 8}};
  for (int host_index = 0; const auto& [size, expected_log_count] : expected_log_counts) {
    resize_disk(size);
    EXPECT_EQ(get_disk().layout().disks(0).overlay().logs_size(), expected_log_count);
    ASSERT_OK(write_last_block(size));
    const std::string request = fmt::format("name: 'd' destination_host: 'host-{}'", ++host_index % 2);
    ASSERT_EQ(call<v1::Migration>("TransferDisk", request).status().outcome(),
              wire::MIGRATION_OUTCOME_COMPLETED);
  }
  expect_data_and_delete_disk();
}

TEST_F(ResizeTest, GrownCloneKeepsItsBaseImage) {
  expected_chunks = {{kMiB - 512, std::string(512, 'b')}};
  import_image("base", kMiB, expected_chunks);
  call("CreateDisk", "name: 'd' base_image: 'base'");
  resize_disk();
  attach_disk();
  ASSERT_OK(write_last_block(kNewSize));
  EXPECT_TRUE(export_volume("disk: 'd'") == expected_chunks);
  EXPECT_EQ(call<v1::Image>("GetImage", "name: 'base'").size(), kMiB);
}

TEST_F(ResizeTest, VmKeepsRunningAndAMigrationRefusesTheResize) {
  create_vm("d", "host-0");
  call("MigrateVm",
       "name: 'd' destination_host: 'host-1' options { hold_phase: MIGRATION_PHASE_CONVERGE "
       "hold_duration_ns: 1000000000 }");
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kNewSize), kFailedPrecondition, "is migrating"));
  ASSERT_TRUE(wait_until([&] { return get_vm("d").migration_id() == 0; }));
  resize_disk();
  EXPECT_OK(write_last_block(kNewSize));
  simulation.run_for(20s);
  EXPECT_TRUE(is_running_as_recorded("d"));
  EXPECT_EQ(get_vm("d").restart_count(), 0);
}

TEST_F(ResizeTest, VmRestartsIfAResizeIsTheFirstToNoticeItsLoss) {
  create_vm("d", "host-0");
  // The controller ignores reports about a group while commands hold its lock.
  for (int index = 0; index < 2; ++index) {
    simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
      for (const TimePoint deadline = get_time() + 2s; get_time() < deadline;) {
        std::ignore = co_await call_async("ResizeDisk", format_request(kGiB));
      }
    });
  }
  simulation.run_for(10ms);
  hosts[0].get_node().restart();
  EXPECT_TRUE(wait_until([&] { return is_running_as_recorded("d"); }));
}

TEST_F(ResizeTest, IsAtomicWheneverTheControllerCrashes) {
  std::set<uint64_t> sizes;
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    create_disk();
    attach_disk();
    start_call("ResizeDisk", format_request(kNewSize));
    simulation.run_for(delay);
    restart_leader();
    const uint64_t size = get_disk().size();
    sizes.insert(size);
    ASSERT_TRUE(wait_until([&] { return write_last_block(size).has_value(); })) << delay.count();
    // The new leader continues a pending resize, whose size record would make the export fail.
    ASSERT_TRUE(wait_until(
        [&] { return call<v1::CommandList>("ListCommands", "only_pending: true").commands().empty(); }));
    const uint64_t final_size = get_disk().size();
    ASSERT_TRUE(final_size == size || final_size == kNewSize) << delay.count();
    ASSERT_OK(write_last_block(final_size));
    expect_data_and_delete_disk();
  }
  EXPECT_EQ(sizes, (std::set{kGiB, kNewSize}));
}

TEST_F(ResizeTest, IsAtomicWheneverTheOwnerCrashes) {
  std::set<uint64_t> sizes;
  for (Duration delay = 0ms; delay < 20ms; delay += 1ms) {
    create_disk();
    attach_disk();
    ASSERT_OK(write_last_block(kGiB));
    start_call("ResizeDisk", format_request(kNewSize));
    simulation.run_for(delay);
    hosts[0].get_node().kill();
    call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
    sizes.insert(get_disk().size());
    ASSERT_OK(write_last_block(get_disk().size()));
    hosts[0].get_node().restart();
    simulation.run_for(3s);
    expect_data_and_delete_disk();
  }
  EXPECT_EQ(sizes, (std::set{kGiB, kNewSize}));
}

TEST_F(ResizeTest, BackupFromAnyTimeBeforeOrDuringTheResizeDoesNotShrinkTheDisk) {
  for (int step = -2; step < 40; ++step) {
    SCOPED_TRACE(step);
    auto backup = controllers.get_store().create_backup();
    create_disk();
    attach_disk();
    start_call("ResizeDisk", format_request(100 * kGiB));
    if (step >= 0) {
      simulation.run_for(step * 400us);
      backup = controllers.get_store().create_backup();
    }
    simulation.run_for(1s);
    ASSERT_OK(write_last_block(100 * kGiB));
    resize_disk();
    ASSERT_OK(write_last_block(kNewSize));
    if (step % 2 == 0) {
      call("DetachDisk", "name: 'd'");
    }
    restore_backup(backup);
    ASSERT_TRUE(wait_until(
        [&] { return try_call<v1::Disk>("GetDisk", "name: 'd'").value_or(v1::Disk()).size() == kNewSize; }));
    simulation.run_for(3s);
    expect_data_and_delete_disk();
  }
}

TEST_F(ResizeTest, RestoreKeepsTheSizeOfADiskThatNoHostHasOpened) {
  create_disk();
  const auto backup = controllers.get_store().create_backup();
  resize_disk(2 * kGiB);
  restore_backup(backup);
  EXPECT_TRUE(is_refused("ResizeDisk", format_request(kGiB + kMiB), kInvalidArgument, "cannot shrink"));
  EXPECT_EQ(get_disk().size(), 2 * kGiB);
}

TEST_F(ResizeTest, HostRefusesALayoutThatPredatesTheResize) {
  create_disk();
  attach_disk();
  const wire::GroupLayout stale_layout = get_disk().layout();
  resize_disk(2 * kGiB);
  call("DetachDisk", "name: 'd'");
  bool is_finished = false;
  hosts[1].get_node().spawn([&](Runtime& runtime) -> Task<> {
    replication::StoragePool pool(runtime, "host-1");
    ownership::OwnershipGroup group(pool, stale_layout);
    EXPECT_ERROR(co_await group.probe_promised_epoch({}), kFailedPrecondition);
    EXPECT_ERROR(co_await group.acquire_ownership(wire::OPEN_MODE_ACQUIRE), kFailedPrecondition);
    is_finished = true;
  });
  ASSERT_TRUE(wait_until([&] { return is_finished; }));
  attach_disk();
  EXPECT_OK(write_last_block(2 * kGiB));
}

TEST_F(ResizeTest, ResizeThatItsOwnerCannotApplyIsPendingAlsoAfterAFailover) {
  create_disk();
  attach_disk();
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  EXPECT_ERROR(try_call("ResizeDisk", format_request(kNewSize)), kPending);
  restart_leader();
  EXPECT_EQ(controllers.wait_for_command("ResizeDisk").state(), v1::COMMAND_STATE_PENDING);
  simulation.get_topology().heal_partitions();
  EXPECT_EQ(controllers.wait_for_command("ResizeDisk", 3min).state(), v1::COMMAND_STATE_SUCCEEDED);
  ASSERT_OK(write_last_block(kNewSize));
  expect_data_and_delete_disk();
}

TEST_F(ResizeTest, AddedLogsOfAnAttachedDiskHaveNoKnownEnd) {
  create_disk();
  attach_disk();
  resize_disk();
  simulation.run_for(15s);
  expect_no_known_end();
}

TEST_F(ResizeTest, AddedLogsHaveNoKnownEndAfterAnUnansweredRestart) {
  create_vm("d", "host-0");
  const uint64_t epoch = get_disk().owner().epoch();
  guests.running_guests.begin()->second.exit.set_value({.reason = "killed by signal 9"});
  ASSERT_TRUE(simulation.run_until([&] { return guests.running_guests.empty(); }, 1min));
  ASSERT_TRUE(simulation.run_until([&] { return !guests.running_guests.empty(); }, 1min));
  for (SimulatedHost& host : hosts) {
    simulation.get_topology().partition_nodes({&host.get_node()}, controllers.get_nodes());
  }
  EXPECT_ERROR(try_call("ResizeDisk", format_request(kNewSize)), kPending);
  ASSERT_EQ(get_disk().size(), kNewSize);
  simulation.get_topology().heal_partitions();
  ASSERT_EQ(controllers.wait_for_command("ResizeDisk", 3min).state(), v1::COMMAND_STATE_SUCCEEDED);
  ASSERT_GT(get_disk().owner().epoch(), epoch);
  ASSERT_OK(write_last_block(kNewSize));
  expect_no_known_end();
}

class SlowLinkResizeTest : public ResizeTest {
 protected:
  SlowLinkResizeTest() : ResizeTest({.host_bytes_per_second = 4 * kMiB}) {}
};

TEST_F(SlowLinkResizeTest, FastWriterDoesNotWaitForTheWritebackOfAFullCache) {
  create_disk();
  const std::string uri = attach_disk().nbd_uri();
  Duration max_latency{};
  hosts[0].get_node().spawn([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto device, co_await nbd::connect_to_uri(runtime.get_network(), uri));
    const Buffer data = Buffer::copy_from(std::string(kBlockSize, 'x'));
    for (uint64_t offset = 0;; offset += kBlockSize) {
      const TimePoint start_time = get_time();
      EXPECT_OK(co_await device->write(offset, data, false));
      max_latency = std::max(max_latency, get_time() - start_time);
      co_await sleep_for(100us);
    }
  });
  simulation.run_for(5s);
  max_latency = 0s;
  resize_disk();
  simulation.run_for(1s);
  hosts[0].get_node().kill();
  EXPECT_GT(max_latency, 0s);
  EXPECT_LT(to_milliseconds(max_latency), 300);
}

}  // namespace
}  // namespace handoff::sim

// ReplaceDisks swaps the caches and the ownership under a running guest, which must not notice it.

#include "replication/repair/replica_calls.h"
#include "tests/simulation/fleet/test_fleet.h"
#include "tests/support/simulator/seeds.h"

namespace handoff::sim {
namespace {

// A VM with two disks, and a detached third one, which the requests add without the controller.
class HotPlugFleet : protected TestFleet {
 protected:
  explicit HotPlugFleet(const FleetConfig& config = {}) : TestFleet(config) {
    create_disk(kDiskName, kMiB, /*has_base_image=*/false);
    EXPECT_OK(connect(attach_disk(source)).write_blocks(0, 'a'));
    EXPECT_OK(run(call_with_name("DetachDisk", kDiskName)));
  }

  Task<Result<wire::ReplaceDisksRequest>> make_request(bool has_third_disk) {
    CO_ASSIGN_OR_RETURN(const auto disk, co_await call_with_name<v1::Disk>("GetDisk", get_disk_name(vm, 0)));
    wire::ReplaceDisksRequest request;
    *request.mutable_layout() = disk.layout();
    if (has_third_disk) {
      CO_ASSIGN_OR_RETURN(const auto third_disk, co_await call_with_name<v1::Disk>("GetDisk", kDiskName));
      *request.mutable_layout()->add_disks() = third_disk.layout().disks(0);
    }
    co_return request;
  }

  VmOracle& vm = create_vm(0, {.disk_count = 2, .max_request_interval = 2ms});
};

class DiskChangeTest : public testing::TestWithParam<uint64_t>, protected HotPlugFleet {
 protected:
  DiskChangeTest() : HotPlugFleet({.seed = GetParam(), .has_launchers = true}) {
    get_operator_node().spawn([this](Runtime& /*runtime*/) { return replace_disks_repeatedly(); });
    EXPECT_TRUE(wait_until([&] { return change_count >= 3; }, 1min));
    simulation.run_for(simulation.get_scheduler().generate_duration(20ms));
  }

  // Adds and removes the third disk in turns.
  Task<Result<>> replace_disks() {
    CO_ASSIGN_OR_RETURN(const auto request, co_await make_request(!has_ended && change_count % 2 == 0));
    CO_RETURN_IF_ERROR(co_await call_host(source, wire::kReplaceDisks, request));
    ++change_count;
    co_return {};
  }

  Task<> replace_disks_repeatedly() {
    while (!has_ended) {
      co_await sleep_for(co_await replace_disks() ? 1ms : 100ms);
    }
    std::ignore = co_await replace_disks();
  }

  void expect_recovery(VmRestarts restarts) {
    if (restarts == VmRestarts::kForbidden) {
      const int expected_count = change_count + 3;
      EXPECT_TRUE(wait_until([&] { return change_count >= expected_count; }, 2min));
    }
    has_ended = true;
    simulation.run_for(1s);
    EXPECT_OK(check_recovery(*this, restarts));
  }

  int change_count = 0;
  bool has_ended = false;
};

TEST_P(DiskChangeTest, SurvivesAStorageOutage) {
  std::ranges::for_each(storage.get_nodes(), &Node::kill);
  simulation.run_for(simulation.get_scheduler().generate_duration(20s));
  end_faults();
  expect_recovery(VmRestarts::kForbidden);
}

TEST_P(DiskChangeTest, SurvivesAGracefulRestart) {
  stop_gracefully(source);
  end_faults();
  expect_recovery(VmRestarts::kForbidden);
}

TEST_P(DiskChangeTest, SurvivesCrashesOfTheDaemon) {
  for (int count = 0; count < 20; ++count) {
    const int expected_count = change_count + 1;
    ASSERT_TRUE(wait_until([&] { return change_count >= expected_count; }, 1min, 1ms));
    source.get_launcher().crash_after_steps(1 + simulation.get_scheduler().generate_below(300));
    ASSERT_TRUE(simulation.run_until([&] { return source.has_daemon_crashed(); }, 1min));
    simulation.run_for(1ms);
    source.get_node().restart();
  }
  expect_recovery(VmRestarts::kForbidden);
}

TEST_P(DiskChangeTest, DoesNotServeBesideATakeover) {
  std::ignore = run(take_over_vm(vm, destination));
  expect_recovery(VmRestarts::kAllowed);
}

TEST_P(DiskChangeTest, DoesNotServeBesideAReplacement) {
  topology.isolate_node(source.get_node());
  ASSERT_TRUE(wait_until([&] { return vm.get_boot_count() == 2; }, 2min));
  expect_recovery(VmRestarts::kAllowed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskChangeTest, testing::ValuesIn(list_seeds(4)));

class DiskChangeRequestTest : public testing::Test, protected HotPlugFleet {
 protected:
  // Above every generation of the controller.
  static constexpr uint64_t kFirstGeneration = 1ULL << 62;

  wire::Generation make_generation(uint64_t offset) {
    wire::Generation generation;
    generation.set_number(kFirstGeneration + offset);
    generation.set_incarnation(fetch_status(source).incarnation());
    return generation;
  }

  wire::ReplaceDisksRequest make_request_at(uint64_t generation_offset, bool has_third_disk) {
    wire::ReplaceDisksRequest request = get_value(run(make_request(has_third_disk)));
    *request.mutable_generation() = make_generation(generation_offset);
    return request;
  }

  Result<wire::ReplaceDisksResponse> replace_disks(uint64_t generation_offset, bool has_third_disk) {
    return run(call_host(source, wire::kReplaceDisks, make_request_at(generation_offset, has_third_disk)));
  }

  template <typename Request, typename Response>
  Future<Result<Response>> start_call(const rpc::Method<Request, Response>& method, Request request) {
    Future<Result<Response>> result;
    get_operator_node().spawn([=, this, &method](Runtime& /*runtime*/) -> Task<> {
      result.set_value(co_await call_host(source, method, request));
    });
    return result;
  }

  // Returns while the change waits for storage, which answers slowly from now on.
  Future<Result<wire::ReplaceDisksResponse>> start_stalled_addition(uint64_t generation_offset) {
    const auto request = make_request_at(generation_offset, /*has_third_disk=*/true);
    for (Node* server : storage.get_nodes()) {
      topology.set_link_options(*server, source.get_node(), LinkOptions{.delay = 300ms});
    }
    const auto result = start_call(wire::kReplaceDisks, request);
    simulation.run_for(100ms);
    return result;
  }

  void fence_group(uint64_t generation_offset) {
    wire::FenceGroupRequest request;
    request.set_group_id(fetch_group().group_id());
    *request.mutable_generation() = make_generation(generation_offset);
    ASSERT_OK(run(call_host(source, wire::kFenceGroup, request)));
  }

  wire::GroupStatus fetch_group() { return fetch_status(source).groups(0); }
};

TEST_F(DiskChangeRequestTest, EveryChangeOfAnEarlierGenerationOrProcessIsRefused) {
  fence_group(1);
  wire::Generation other_process = make_generation(2);
  other_process.set_incarnation(other_process.incarnation() + 1);
  const wire::GroupStatus initial_group = fetch_group();
  for (const wire::Generation& generation : {make_generation(0), other_process}) {
    wire::ReplaceDisksRequest replacement = make_request_at(0, /*has_third_disk=*/true);
    *replacement.mutable_generation() = generation;
    EXPECT_ERROR(run(call_host(source, wire::kReplaceDisks, replacement)), ErrorCode::kStaleEpoch);

    wire::ResizeDiskRequest resize;
    *resize.mutable_layout() = make_request_at(0, /*has_third_disk=*/false).layout();
    wire::VolumeLayout& overlay = *resize.mutable_layout()->mutable_disks(0)->mutable_overlay();
    overlay.set_size(overlay.size() + kMiB);
    resize.set_disk_name(get_disk_name(vm, 0));
    *resize.mutable_generation() = generation;
    EXPECT_ERROR(run(call_host(source, wire::kResizeDisk, resize)), ErrorCode::kStaleEpoch);

    wire::ChangeDomainRequest release;
    release.set_group_id(initial_group.group_id());
    release.set_release(true);
    *release.mutable_generation() = generation;
    EXPECT_ERROR(run(call_host(source, wire::kChangeDomain, release)), ErrorCode::kStaleEpoch);
  }
  EXPECT_EQ(fetch_group().epoch(), initial_group.epoch());
}

TEST_F(DiskChangeRequestTest, ChangeThatIsOvertakenWhileItWaitsForStorageHasNoEffect) {
  const uint64_t initial_epoch = fetch_group().epoch();
  const auto addition = start_stalled_addition(0);
  fence_group(1);
  EXPECT_ERROR(run(addition.wait()), ErrorCode::kStaleEpoch);
  EXPECT_EQ(fetch_group().epoch(), initial_epoch);
  EXPECT_EQ(fetch_group().nbd_uris_size(), 2);
  EXPECT_OK(get_verdict());
}

TEST_F(DiskChangeRequestTest, RepetitionWaitsForTheChangeAndDoesNotRepeatIt) {
  const auto addition = start_stalled_addition(0);
  const auto repeated = get_value(replace_disks(0, /*has_third_disk=*/true));
  EXPECT_EQ(repeated.status().nbd_uris_size(), 3);
  EXPECT_EQ(repeated.status().epoch(), get_value(run(addition.wait())).status().epoch());
  EXPECT_OK(get_verdict());
}

TEST_F(DiskChangeRequestTest, GracefulStopCancelsAChangeThatWaitsForStorage) {
  const auto addition = start_stalled_addition(0);
  stop_gracefully(source);
  EXPECT_ERROR(run(addition.wait()), ErrorCode::kUnavailable);
  source.get_node().restart();
  simulation.run_for(10s);
  EXPECT_EQ(fetch_group().nbd_uris_size(), 2);
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(get_verdict());
}

TEST_F(DiskChangeRequestTest, RemovalReturnsTheFinalPositionsOnlyToItsOwnGeneration) {
  const wire::LogLayout log = make_request_at(0, /*has_third_disk=*/true).layout().disks(2).overlay().logs(0);
  ASSERT_OK(replace_disks(0, /*has_third_disk=*/true));
  v1::Attachment attachment;
  attachment.set_host(source.get_name());
  attachment.set_nbd_uri(fetch_group().nbd_uris(2));
  {
    DiskClient client = connect(attachment);
    ASSERT_OK(client.write_blocks(1, 'b'));
    EXPECT_ERROR(replace_disks(1, /*has_third_disk=*/false), ErrorCode::kFailedPrecondition);
    ASSERT_OK(client.write_blocks(2, 'c'));
  }
  simulation.run_for(10ms);

  for (int call_index = 0; call_index < 2; ++call_index) {
    const auto response = get_value(replace_disks(2, /*has_third_disk=*/false));
    ASSERT_EQ(response.final_positions_size(), 1);
    EXPECT_EQ(response.final_positions(0).log_id(), log.log_id());
    simulation.run_for(1s);
    const repair::ReplicaCaller caller(storage.get_admin_pool(), log);
    for (const wire::StorageServer& server : log.membership().members()) {
      EXPECT_EQ(wire::decode_position(get_value(run(caller.call(server, wire::kProbe))).state().last()),
                wire::decode_position(response.final_positions(0).position()));
    }
  }
  EXPECT_THAT(get_value(replace_disks(3, /*has_third_disk=*/false)).final_positions(), testing::IsEmpty());
}

// On this platform, two replicas are a quorum only for an owner that has its checkpoints.
TEST(VirtualDiskChangeTest, ResizeKeepsTheCheckpointsAndNeedsOnlyTwoServers) {
  TestFleet fleet({.storage = {.platform = wire::PLATFORM_VIRTUAL}});
  VmOracle& vm = fleet.create_vm(0);
  fleet.simulation.run_for(1s);
  fleet.storage.get_node(2).kill();
  v1::ResizeDiskRequest request;
  request.set_name(Fleet::get_disk_name(vm, 0));
  request.set_size(vm.get_disk_size() + kMiB);
  ASSERT_OK(fleet.run(fleet.call_api("ResizeDisk", request)));
  EXPECT_TRUE(fleet.is_served_on(vm, fleet.source));
  EXPECT_EQ(vm.get_boot_count(), 1);
  EXPECT_OK(fleet.get_verdict());
}

}  // namespace
}  // namespace handoff::sim

// A command that waits for a long flush of another ends before its client's deadline, without any effect.

#include "tests/simulation/controller/ownership_test.h"

namespace handoff::sim {
namespace {

class BusyGroupTest : public OwnershipTest {
 protected:
  // The detachment of disk "d" takes over 10 min.
  void start_slow_detachment() {
    call("CreateDisk", fmt::format("name: 'd' size: {}", kDiskSize));
    SimulatedHost& host = hosts.emplace_back(
        simulation, 1,
        host::HostOptions{.name = "slow",
                          .controller_addresses = controllers.get_addresses(),
                          .cache = {.capacity_bytes = 8 * kDiskSize},
                          .create_hypervisors = [](Runtime&, size_t) { return attachment::Hypervisors(); }});
    set_storage_link(LinkOptions{.bytes_per_second = kDiskSize / 640, .max_shared_queue_delay = 100ms});
    simulation.run_for(2s);
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'slow'");
    ASSERT_OK(host.get_node().run([&](Runtime& runtime) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const auto device,
                          co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
      const Buffer data = Buffer::copy_from(std::string(kMiB, 'x'));
      for (uint64_t offset = 0; offset < kDiskSize; offset += kMiB) {
        CO_RETURN_IF_ERROR(co_await device->write(offset, data, false));
      }
      co_return {};
    }));
    start_call("DetachDisk", "name: 'd'");
    simulation.run_for(1s);
  }

  void set_storage_link(std::optional<LinkOptions> options) {
    for (Node* server : storage.get_nodes()) {
      topology.set_link_options(hosts.back().get_node(), *server, options);
    }
  }

  void expect_busy(const std::string& method_name, const std::string& request_text, Duration client_timeout) {
    const Duration start_time = simulation.get_elapsed_time();
    EXPECT_TRUE(
        is_refused(method_name, request_text, ErrorCode::kFailedPrecondition, "disk d is still busy"));
    EXPECT_LT(simulation.get_elapsed_time() - start_time, client_timeout);
  }

  static constexpr uint64_t kDiskSize = 64 * kMiB;
};

TEST_F(BusyGroupTest, CommandsBehindASlowDetachmentFailInTimeAndHaveNoLaterEffect) {
  start_slow_detachment();
  expect_busy("DeleteDisk", "name: 'd'", 1min);
  expect_busy("AttachDisk", "name: 'd' host: 'host-0'", 5min);
  expect_busy("CreateVm", "spec { name: 'web' workload {} } disks: 'd'", 5min);
  EXPECT_EQ(get_owner("d").host(), "slow");

  set_storage_link(std::nullopt);
  simulation.run_for(30s);
  EXPECT_EQ(get_owner("d").host(), "");
  EXPECT_ERROR(try_call("GetVm", "name: 'web'"), ErrorCode::kNotFound);
  EXPECT_OK(try_call("DeleteDisk", "name: 'd'"));
}

TEST_F(BusyGroupTest, TheCrashOfTheOwnerEndsTheWait) {
  start_slow_detachment();
  hosts.back().get_node().kill();
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(try_call("AttachDisk", "name: 'd' host: 'host-0' mode: ATTACH_MODE_TAKEOVER"));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 30s);
}

}  // namespace
}  // namespace handoff::sim

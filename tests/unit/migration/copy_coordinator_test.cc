#include "host/migration/copy_coordinator.h"

#include <gtest/gtest.h>

#include "tests/support/simulator/simulation.h"

namespace handoff::migration {
namespace {

constexpr uint64_t kConfiguredLinkRate = 100 * kMiB;

// Only reports its populated RAM.
class PopulatedVm final : public hypervisor::VirtualMachine {
 public:
  explicit PopulatedVm(uint64_t populated_bytes) { usage_.set_populated_bytes(populated_bytes); }

  wire::MemoryUsage get_memory_usage() const override { return usage_; }
  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions /*options*/) override { co_return {}; }
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> /*stop_time*/) override { co_return ""; }
  Task<Result<>> load_state(std::string /*state*/) override { co_return {}; }
  Task<Result<>> check_responsive() override { co_return {}; }
  Task<Result<>> resume() override { co_return {}; }
  Task<hypervisor::VmExit> wait_for_exit() override { co_return {}; }
  Task<Result<std::string>> read_console(uint64_t /*offset*/) override { co_return ""; }
  Result<std::string> detach() override { return ""; }

 private:
  wire::MemoryUsage usage_;
};

// Returns the source's estimate of its link after a copy has sent 1 MiB in a second.
double estimate_link_after_slow_copy(uint64_t populated_bytes) {
  hypervisor::CopyScheduler scheduler(kConfiguredLinkRate);
  sim::Simulation().run([&](Runtime& runtime) -> Task<> {
    const PopulatedVm vm(populated_bytes);
    MemoryLinkState link(std::make_shared<LinkPriority>(), get_time());
    wire::StartMigrationRequest request;
    // Nothing listens there, and a destination that fails holds no copy.
    request.set_destination_address("default:7000");
    DestinationClient destination(runtime, request);
    CopyCoordinator coordinator(MigrationId(1), scheduler, vm, link, destination, /*has_own_limit=*/false);
    co_await coordinator.wait_for_start();
    TaskScope scope;
    scope.spawn(coordinator.control_copy());
    for (uint64_t offset = 0; offset < kMiB; offset += kKiB) {
      link.add_pending_bytes(kKiB, get_time());
      co_await sleep_for(1'000'000us / 1024);
      link.acknowledge_bytes(kKiB, get_time());
    }
  });
  return scheduler.get_bytes_per_second();
}

TEST(CopyCoordinatorTest, ALongCopyMeasuresTheLink) {
  EXPECT_NEAR(estimate_link_after_slow_copy(kGiB), kMiB, 256 * kKiB);
}

TEST(CopyCoordinatorTest, AStalledShortCopyDoesNotLowerTheEstimateOfTheLink) {
  EXPECT_EQ(estimate_link_after_slow_copy(kMiB), kConfiguredLinkRate);
}

}  // namespace
}  // namespace handoff::migration

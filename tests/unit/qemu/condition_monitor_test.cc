#include "host/hypervisor/qemu/monitor/condition_monitor.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::qemu {
namespace {

using testing::HasSubstr;

constexpr std::string_view kWriteError =
    R"({"event": "BLOCK_IO_ERROR", "data": {"action": "stop", "operation": "write", "node-name": "disk1", )"
    R"("reason": "No space left on device"}})";

class ConditionMonitorTest : public testing::Test {
 protected:
  // QEMU sends `event`, and then answers the update with run_state.
  wire::GroupStatus update_condition(std::string_view run_state,
                                     std::string_view event = R"({"event": ""})") {
    EXPECT_OK(simulation_.run([&](Runtime& /*runtime*/) {
      qemu_writer_.enqueue(Buffer::copy_from(fmt::format(
          "{}\n{}\n", event, format_json({{"id", ++command_count_}, {"return", {{"status", run_state}}}}))));
      return condition_.update_run_state();
    }));
    wire::GroupStatus status;
    condition_.add_condition(status);
    return status;
  }

  // QEMU lists one vCPU, and answers the query of its crash information with error_text.
  wire::GroupStatus refresh_panic_state(const std::string& error_text) {
    const Json cpus{{"id", ++command_count_}, {"return", Json::array({{{"qom-path", "/cpu"}}})}};
    const Json error{{"id", ++command_count_}, {"error", {{"desc", error_text}}}};
    std::ignore = simulation_.run([&](Runtime& /*runtime*/) -> Task<Result<>> {
      TaskScope qemu;
      qemu.spawn([&]() -> Task<> {
        for (const Json& response : {cpus, error}) {
          co_await sleep_for(1s);
          qemu_writer_.enqueue(Buffer::copy_from(format_json(response) + "\n"));
        }
      });
      co_return co_await condition_.refresh_panic_state();
    });
    wire::GroupStatus status;
    condition_.add_condition(status);
    return status;
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  StreamWriter qemu_writer_{*streams_.server};
  QmpClient client_{std::move(streams_.client),
                    [this](const Json& event) { condition_.handle_event(event); }};
  ConditionMonitor condition_{client_, {"/nonexistent"}};
  uint64_t command_count_ = 0;
};

TEST_F(ConditionMonitorTest, AnIoErrorIsReportedOnlyWhileItRecurs) {
  EXPECT_EQ(update_condition("io-error", kWriteError).vm_condition(), wire::VM_CONDITION_NORMAL);
  const wire::GroupStatus status = update_condition("running", kWriteError);
  EXPECT_EQ(status.vm_condition(), wire::VM_CONDITION_IO_ERROR);
  EXPECT_THAT(status.vm_reason(), HasSubstr("write on disk1 keeps failing: No space left on device"));
  EXPECT_EQ(update_condition("running").vm_condition(), wire::VM_CONDITION_NORMAL);
}

TEST_F(ConditionMonitorTest, AnIoErrorIsReportedIfQemuDropsItsEvent) {
  constexpr std::string_view kReadError = R"({"event": "BLOCK_IO_ERROR", "data": {"action": "report"}})";
  update_condition("io-error", kReadError);
  const wire::GroupStatus status = update_condition("io-error", kReadError);
  EXPECT_EQ(status.vm_condition(), wire::VM_CONDITION_IO_ERROR);
  EXPECT_THAT(status.vm_reason(), HasSubstr("keeps failing"));
}

TEST_F(ConditionMonitorTest, APanicWithoutAnEventCountsAsOneFault) {
  EXPECT_EQ(refresh_panic_state("No crash occurred").vm_fault_count(), 0);
  for (int index = 0; index < 2; ++index) {
    const wire::GroupStatus status = refresh_panic_state("No crash information");
    EXPECT_EQ(status.vm_condition(), wire::VM_CONDITION_PANICKED);
    EXPECT_EQ(status.vm_fault_count(), 1);
  }
  EXPECT_EQ(refresh_panic_state("Property not found").vm_condition(), wire::VM_CONDITION_PANICKED);
  EXPECT_EQ(refresh_panic_state("No crash occurred").vm_condition(), wire::VM_CONDITION_NORMAL);
}

TEST_F(ConditionMonitorTest, ThePanicOfAGuestWithACrashKernelSurvivesARefresh) {
  update_condition("running", R"({"event": "GUEST_CRASHLOADED"})");
  EXPECT_EQ(refresh_panic_state("No crash occurred").vm_condition(), wire::VM_CONDITION_PANICKED);
}

TEST_F(ConditionMonitorTest, AnErrorOfTheAcceleratorIsReported) {
  EXPECT_EQ(update_condition("internal-error").vm_condition(), wire::VM_CONDITION_INTERNAL_ERROR);
}

TEST_F(ConditionMonitorTest, TheRunStatesOfAHandoffAreNormal) {
  for (const char* run_state : {"inmigrate", "finish-migrate", "postmigrate", "running"}) {
    EXPECT_EQ(update_condition(run_state).vm_condition(), wire::VM_CONDITION_NORMAL) << run_state;
  }
}

}  // namespace
}  // namespace handoff::qemu

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

constexpr size_t kVmsPerHost = 30;

// Creates 30 VMs for each of GetParam() hosts at once, and drains a tenth of the hosts.
class ScaleTest : public testing::WithParamInterface<size_t>, public ControllerTest {
 protected:
  ScaleTest() : ControllerTest({.host_count = GetParam()}) {}

  // Prints the cost of `step`, and returns its number of etcd transactions.
  double measure_step(std::string_view name, const std::function<void()>& step) {
    const auto count_transactions = [&] {
      const MetricsSnapshot metrics =
          controllers.get_controller(controllers.find_leader().value()).collect_metrics();
      return metrics.get_families().at("handoff_controller_etcd_transactions_total").samples.at({}).value;
    };
    const double first_count = count_transactions();
    const uint64_t first_written_bytes = controllers.get_store().get_written_bytes();
    const Duration start_time = simulation.get_elapsed_time();
    const std::clock_t start_cpu_time = std::clock();
    step();
    const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    const double transaction_count = count_transactions() - first_count;
    fmt::print("{}: simulated_seconds={:.2f} cpu_seconds={:.3f} transaction_count={} written_bytes={}\n",
               name, to_seconds(simulation.get_elapsed_time() - start_time), cpu_seconds, transaction_count,
               controllers.get_store().get_written_bytes() - first_written_bytes);
    return transaction_count;
  }

  size_t count_listed_vms() {
    size_t vm_count = 0;
    std::string page_token;
    do {
      const auto page = call<v1::VmList>("ListVms", "page_token: '" + page_token + "'");
      vm_count += page.vms_size();
      page_token = page.next_page_token();
    } while (!page_token.empty());
    return vm_count;
  }
};

TEST_P(ScaleTest, GroupCommitsWritesAndWritesNothingForIdleHosts) {
  set_log_level(LogLevel::kWarning);
  const size_t vm_count = kVmsPerHost * GetParam();
  std::vector<Task<Result<v1::Vm>>> creations;
  creations.reserve(vm_count);
  for (size_t index = 0; index < vm_count; ++index) {
    creations.push_back(create_vm_async(fmt::format("vm-{}", index), ""));
  }
  const auto create_all = [&] {
    for (const auto& vm : simulation.run(collect_results(std::move(creations)))) {
      get_value(vm);
    }
  };
  EXPECT_LT(measure_step("create", create_all), vm_count / 5);
  EXPECT_LE(measure_step("idle", [&] { simulation.run_for(5s); }), storage.get_server_count());
  measure_step("list", [&] { EXPECT_EQ(count_listed_vms(), vm_count); });
  measure_step("status",
               [&] { EXPECT_EQ(call<v1::ClusterStatus>("GetClusterStatus").vm_count(), vm_count); });

  std::string request;
  for (size_t index = 0; index < GetParam() / 10; ++index) {
    request += fmt::format("hosts: 'host-{}' ", index);
  }
  measure_step("dry run",
               [&] { EXPECT_EQ(call<v1::DrainPlan>("PlanDrain", request).moves_size(), vm_count / 10); });
  measure_step("drain", [&] { EXPECT_EQ(run_drain(request).migrations().completed(), vm_count / 10); });
  restart_leader();
  EXPECT_EQ(count_listed_vms(), vm_count);
}

INSTANTIATE_TEST_SUITE_P(Small, ScaleTest, testing::Values(40));
// Run these with --gtest_also_run_disabled_tests. journal/decisions/controller-state.md has the figures.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, ScaleTest, testing::Values(400, 2000));

}  // namespace
}  // namespace handoff::sim

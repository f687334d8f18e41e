#include "tests/simulation/random_faults/outage_faults.h"
#include "tests/simulation/random_faults/random_run.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

// With no other fault kind in the run, a second boot of a VM is a violation.
class NetworkOutageTest : public testing::TestWithParam<uint64_t> {};

TEST_P(NetworkOutageTest, RestartsNoVmDuringMigrations) {
  RunConfig config = generate_run_config(GetParam());
  config.fault_kinds = list_outage_faults();
  RunReport report = run_random_faults(config);
  EXPECT_OK(report.verdict);
  EXPECT_GT(report.counts["faults.all"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NetworkOutageTest, testing::ValuesIn(list_seeds(8)));

}  // namespace
}  // namespace handoff::sim

#include "tests/simulation/storage/copy_verification_test.h"

namespace handoff::storage {
namespace {

using LaggingComparisonTest = CopyVerificationTest;

TEST_F(LaggingComparisonTest, MemberThatLagsDoesNotDelayEveryPage) {
  write_committed_records({0, 1}, 40);
  const Duration start_time = simulation.get_elapsed_time();
  ASSERT_OK_AND_ASSIGN(const auto report, admin.run(repair::compare_replicas(pool, log)));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 5s);
  ASSERT_EQ(report.findings.size(), 1U);
  EXPECT_EQ(report.findings.front().kind(), wire::FINDING_KIND_NOT_COMPARED);
}

}  // namespace
}  // namespace handoff::storage

#include "base/process/proc_files.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <climits>

namespace handoff::uring {
namespace {

using testing::Contains;

TEST(ProcFilesTest, ReadsAProcessWhoseNameResemblesFields) {
  std::array<char, 16> original_name{};
  ASSERT_EQ(prctl(PR_GET_NAME, original_name.data()), 0);
  ASSERT_EQ(prctl(PR_SET_NAME, ") Z 7 Tgid: 7"), 0);
  const Result<ProcessStat> stat = read_process_stat(getpid());
  EXPECT_EQ(read_status_field(getpid(), "Tgid"), getpid());
  ASSERT_EQ(prctl(PR_SET_NAME, original_name.data()), 0);

  ASSERT_TRUE(stat);
  EXPECT_EQ(stat->state, 'R');
  EXPECT_EQ(stat->parent_pid, getppid());
  EXPECT_THAT(list_numeric_entries("/proc").value(), Contains(getpid()));
  EXPECT_THAT(read_process_strings(getpid(), "cmdline"), Contains(program_invocation_name));
}

TEST(ProcFilesTest, AnAbsentProcessHasNoValues) {
  EXPECT_EQ(read_process_stat(INT_MAX).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(read_status_field(INT_MAX, "Tgid"), std::nullopt);
  EXPECT_TRUE(read_process_strings(INT_MAX, "cmdline").empty());
  EXPECT_FALSE(list_numeric_entries(fmt::format("/proc/{}/task", INT_MAX)));
}

}  // namespace
}  // namespace handoff::uring

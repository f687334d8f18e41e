#include "tools/guest/history_file.h"

#include <csignal>
#include <fstream>

#include "base/common/sizes.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/checker/history_builder.h"

namespace handoff::guest {
namespace {

using testing::HasSubstr;

class HistoryFileTest : public testing::Test {
 protected:
  void record_writes(size_t write_count, uint64_t limit_bytes) {
    sinks_ = test::require_success(create_history_files(directory_.get_path(), "host-0", 2, limit_bytes));
    checker::CopyBuilder copy(*sinks_[0], {.vm_name = "vm", .boot_id = ++boot_count_, .disks = {{"root"}}});
    for (size_t index = 0; index < write_count; ++index) {
      copy.write_sectors(index);
    }
  }

  checker::CheckReport check_files() const {
    return check_history(checker::History::load_files({directory_.get_path(), directory_.get_path() + "/."}));
  }

  test::TemporaryDirectory directory_;
  std::vector<std::unique_ptr<HistorySink>> sinks_;
  uint64_t boot_count_ = 0;
};

TEST_F(HistoryFileTest, SurvivesSigkill) {
  EXPECT_EXIT((record_writes(20000, kGiB), raise(SIGKILL)), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(format_violations(check_files().violations), "");
  EXPECT_EQ(check_files().request_count, 20000);
}

TEST_F(HistoryFileTest, LimitCoversRestartsAndFailsCheck) {
  for (int restart_index = 0; restart_index < 4; ++restart_index) {
    record_writes(20000, 128 * kKiB);
  }
  uint64_t total_size = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
    total_size += entry.file_size();
  }
  EXPECT_LE(total_size, 128 * kKiB);
  EXPECT_THAT(format_violations(check_files().violations), HasSubstr("recording stopped"));
  EXPECT_TRUE(check_files().audits.empty());
}

TEST_F(HistoryFileTest, ReportsUnreadableFiles) {
  record_writes(1, kMiB);
  std::ofstream(directory_.get_child_path("other.history")) << std::string(100, 'x');
  EXPECT_THAT(format_violations(check_files().violations), HasSubstr("other.history: not a readable"));
  EXPECT_THAT(checker::History::load_files({directory_.get_child_path("missing")}).get_load_errors(),
              testing::ElementsAre(HasSubstr("No such file")));
}

}  // namespace
}  // namespace handoff::guest

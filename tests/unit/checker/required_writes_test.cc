#include "tools/checker/measurement/required_writes.h"

#include "tests/unit/checker/history_builder.h"

namespace handoff::checker {
namespace {

using RequiredWritesTest = HistoryTest;

TEST_F(RequiredWritesTest, CountsASectorOnceForEachFlushOrHandoffInTheWindow) {
  CopyBuilder source = boot_vm();
  source.write_sectors(0, 2);
  time_ = 1s;
  source.write_sectors(1, 4);
  source.write_sectors(1, 4);
  source.flush_disk();
  source.write_sectors(0, 3);
  source.record_event({.kind = EventKind::kStop});
  CopyBuilder destination = source.resume_on_host("host-1");
  destination.write_sectors(0, 8);
  time_ = 3s;
  destination.flush_disk();

  auto writes = measure_required_writes(get_history(), {Duration(1s).count(), Duration(2s).count()});
  EXPECT_THAT(writes["host-0"], testing::FieldsAre((4 + 3) * kSectorBytes, kSectorBytes));
  EXPECT_THAT(writes["host-1"], testing::FieldsAre(0, 0));
}

}  // namespace
}  // namespace handoff::checker

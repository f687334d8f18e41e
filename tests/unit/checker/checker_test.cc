#include "tests/unit/checker/history_builder.h"

namespace handoff::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum Operation;
using enum ViolationKind;

class CheckerTest : public HistoryTest {
 protected:
  std::vector<ViolationKind> audit_sector(uint64_t sector, const SectorRun& contents, AuditMode mode) const {
    std::vector<std::byte> data(kSectorBytes);
    if (contents != kZeros) {
      fill_sectors(data, {contents.owner_id, sector, contents.boot_id, contents.counter});
    }
    return get_kinds(get_report().audits.at(0).check_contents(sector * kSectorBytes, data, mode));
  }

  CopyBuilder vm_ = boot_vm();
};

TEST_F(CheckerTest, AcceptsPartialOverwritesAndDiscards) {
  const SectorRun first = vm_.write_sectors(10, 4);
  const SectorRun second = vm_.write_sectors(11);
  vm_.discard_sector(13);
  vm_.read_sectors(9, {kUnrecognized, first, second, first, kZeros, kUnrecognized});
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(get_report().checked_read_count, 1);
  EXPECT_EQ(get_report().request_count, 4);
}

TEST_F(CheckerTest, ReportsStaleReadWithBothVersions) {
  const SectorRun first = vm_.write_sectors(4, 2);
  vm_.write_sectors(5);
  vm_.read_sectors(4, {first, first});
  EXPECT_EQ(format_violations(get_report().violations),
            "stale_read: vm=vm disk=root sector=5 expected=00000000000000ff.1 found=00000000000000ff.0 "
            "(read 2 on host-0)\n");
}

TEST_F(CheckerTest, ReportsInitialContentsAndDiscardsThatReappear) {
  vm_.write_sectors(1);
  vm_.discard_sector(2);
  vm_.write_sectors(2);
  const SectorRun discarded = vm_.write_sectors(3);
  vm_.discard_sector(3);
  vm_.read_sectors(1, {kUnrecognized, kZeros, discarded});
  EXPECT_THAT(find_violations(), ElementsAre(kStaleRead, kStaleRead, kStaleRead));
}

TEST_F(CheckerTest, AcceptsEveryVersionThatOverlapsRead) {
  const SectorRun before = vm_.write_sectors(0, 3);
  const uint64_t write = vm_.submit_request(kWrite, 0, 3);
  const uint64_t read = vm_.submit_request(kRead, 0, 3);
  vm_.complete_request(write);
  const SectorRun during = vm_.write_sectors(0, 3);
  vm_.complete_request(read, {before, vm_.get_written_data(write), during});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, ConcurrentDiscardExplainsOnlyItsOwnSectors) {
  vm_.write_sectors(0, 3);
  const uint64_t read = vm_.submit_request(kRead, 0, 3);
  vm_.discard_sector(1);
  vm_.complete_request(read, {{ContentKind::kZero, 3}});
  EXPECT_THAT(get_report().violations.get_examples(),
              ElementsAre(testing::Field(&Violation::sector, 0), testing::Field(&Violation::sector, 2)));
}

TEST_F(CheckerTest, ReportsAcknowledgedWriteLostInMigration) {
  const SectorRun flushed = vm_.write_sectors(0, 2);
  vm_.flush_disk();
  vm_.write_sectors(0);
  vm_.resume_on_host("host-1").read_sectors(0, {flushed, kZeros});
  EXPECT_THAT(find_violations(), ElementsAre(kLostAcknowledgedWrite, kStaleRead));
}

TEST_F(CheckerTest, ReportsFlushedAndFuaWritesLostInCrash) {
  vm_.write_sectors(0);
  vm_.resume_on_host("host-1").flush_disk();
  CopyBuilder second_boot = boot_vm();
  second_boot.complete_request(second_boot.submit_request(
      {.operation = kWrite, .is_fua = true, .sector_count = 1, .first_sector = 1}));
  boot_vm().read_sectors(0, {kZeros, kZeros});
  EXPECT_THAT(find_violations(), ElementsAre(kLostFlushedWrite, kLostFlushedWrite));
}

TEST_F(CheckerTest, AcceptsAnyUnflushedVersionAfterCrash) {
  const SectorRun flushed = vm_.write_sectors(0, 4);
  vm_.flush_disk();
  vm_.discard_sector(3);
  const SectorRun acknowledged = vm_.write_sectors(0, 4);
  const SectorRun unanswered = vm_.get_written_data(vm_.submit_request(kWrite, 0, 4));
  boot_vm().read_sectors(0, {flushed, acknowledged, unanswered, kZeros});
  boot_vm("next-user-of-disk").read_sectors(0, {flushed, acknowledged, unanswered, kZeros});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, FlushCoversOnlyCompletedWritesOfItsDisk) {
  const uint64_t write = vm_.submit_request(kWrite, 0);
  const uint64_t flush = vm_.submit_request({.operation = kFlush});
  vm_.complete_request(write);
  vm_.complete_request(flush);
  vm_.complete_request(vm_.submit_request({.operation = kFlush, .disk_index = 1}));
  vm_.submit_request({.operation = kFlush});
  boot_vm().read_sectors(0, {kZeros});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, ReportsOldBootWriteAfterNewerValue) {
  const SectorRun delayed = vm_.write_sectors(0);
  CopyBuilder new_boot = boot_vm();
  new_boot.write_sectors(0);
  new_boot.read_sectors(0, {delayed});
  EXPECT_THAT(find_violations(), ElementsAre(kStaleEpochWrite));
}

TEST_F(CheckerTest, FirstReadAfterCrashFixesContents) {
  const SectorRun unflushed = vm_.write_sectors(0, 2);
  boot_vm().read_sectors(0, {kZeros, unflushed});
  boot_vm().read_sectors(0, {unflushed, kZeros});
  EXPECT_THAT(find_violations(), ElementsAre(kStaleEpochWrite, kLostFlushedWrite));
}

TEST_F(CheckerTest, OrdersBootsByEpochDespiteClockSkew) {
  time_ = 10s;
  CopyBuilder old_boot = boot_vm();
  old_boot.write_sectors(0);
  old_boot.flush_disk();
  time_ = 9s;
  boot_vm().read_sectors(0, {kZeros});
  EXPECT_THAT(find_violations({.clock_tolerance = 2s}), ElementsAre(kLostFlushedWrite));
}

TEST_F(CheckerTest, ReportsCorruptMisdirectedAndForeignSectors) {
  SectorRun misdirected = vm_.write_sectors(0, 3);
  SectorRun foreign = misdirected;
  misdirected.displacement = 1;
  foreign.owner_id = 99;
  vm_.read_sectors(0, {{ContentKind::kCorrupt}, misdirected, foreign});
  EXPECT_THAT(find_violations(), ElementsAre(kCorruptSector, kMisdirectedSector, kForeignSector));
}

TEST_F(CheckerTest, VerifiesUnwrittenSectorsOnlyOfFreshDisks) {
  const SectorRun image{.kind = ContentKind::kImageData, .owner_id = 5};
  vm_.read_sectors(kBaseSectorCount - 1, {image, kZeros});
  vm_.read_sectors(0, {kZeros,
                       {.kind = ContentKind::kImageData, .owner_id = 5, .displacement = 8},
                       {.kind = ContentKind::kImageData, .owner_id = 6},
                       {.kind = ContentKind::kGuestData, .owner_id = 99, .boot_id = 1},
                       {.kind = ContentKind::kGuestData, .owner_id = kVolumeId, .boot_id = 1}});
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_THAT(
      find_violations({.fresh_disks = {{"root", 5}}}),
      ElementsAre(kCorruptSector, kMisdirectedSector, kForeignSector, kForeignSector, kIncompleteHistory));
}

TEST_F(CheckerTest, ReportsForkOnlyIfBothCopiesWereServed) {
  vm_.write_sectors(0);
  CopyBuilder destination = vm_.resume_on_host("host-1");
  const uint64_t source_write = vm_.submit_request(kWrite, 1);
  const uint64_t destination_write = destination.submit_request(kWrite, 2);
  EXPECT_THAT(find_violations(), IsEmpty());
  destination.complete_request(destination_write);
  destination.read_sectors(2, {destination.get_written_data(destination_write)});
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(get_report().checked_read_count, 1);
  vm_.complete_request(source_write);
  EXPECT_THAT(find_violations(), ElementsAre(kTwoCopiesServed));
}

TEST_F(CheckerTest, ReportsOldBootServedAfterNewBoot) {
  const uint64_t early_read = vm_.submit_request(kRead, 0);
  time_ = 1s;
  boot_vm().read_sectors(0, {kZeros});
  time_ = 2s;
  vm_.complete_request(early_read, {kZeros});
  const uint64_t late_read = vm_.submit_request(kRead, 0);
  EXPECT_THAT(find_violations(), IsEmpty());
  vm_.complete_request(late_read, {kZeros});
  EXPECT_THAT(find_violations(), testing::Contains(kTwoCopiesServed));
  EXPECT_THAT(find_violations({.clock_tolerance = 1s}), IsEmpty());
}

TEST_F(CheckerTest, ReportsOldBootReadingDataOfNewBoot) {
  vm_.read_sectors(0, {boot_vm().write_sectors(0)});
  EXPECT_THAT(find_violations(), ElementsAre(kTwoCopiesServed));
}

TEST_F(CheckerTest, FailedWriteIsIndeterminate) {
  const SectorRun before = vm_.write_sectors(0, 2);
  const uint64_t write = vm_.submit_request(kWrite, 0, 2);
  vm_.record_event({.kind = EventKind::kFail, .counter = write});
  vm_.flush_disk();
  vm_.read_sectors(0, {before, vm_.get_written_data(write)});
  EXPECT_THAT(find_violations(), ElementsAre(kIoError));
  EXPECT_THAT(find_violations({.allow_io_errors = true}), IsEmpty());
}

TEST_F(CheckerTest, CountsViolationsBeyondExamples) {
  vm_.write_sectors(0, 50);
  vm_.read_sectors(0, std::vector(50, kZeros));
  EXPECT_EQ(get_report().violations.get_total_count(), 50);
  EXPECT_EQ(find_violations().size(), ViolationList::kMaxExamplesPerKind);
}

TEST_F(CheckerTest, AuditListsWrittenRanges) {
  vm_.write_sectors(2, 2);
  vm_.discard_sector(4);
  vm_.submit_request(kWrite, 8, 2049);
  EXPECT_THAT(
      get_report().audits.at(0).get_written_ranges(),
      ElementsAre(AuditRange{1024, 1536}, AuditRange{4096, 1 << 20}, AuditRange{4096 + (1 << 20), 512}));
}

TEST_F(CheckerTest, AuditRequiresUnflushedWritesOnlyAfterCleanStop) {
  const SectorRun flushed = vm_.write_sectors(3);
  vm_.flush_disk();
  const SectorRun acknowledged = vm_.write_sectors(3);
  EXPECT_THAT(audit_sector(3, acknowledged, AuditMode::kCleanStop), IsEmpty());
  EXPECT_THAT(audit_sector(3, flushed, AuditMode::kCleanStop), ElementsAre(kLostAcknowledgedWrite));
  EXPECT_THAT(audit_sector(3, acknowledged, AuditMode::kCrash), IsEmpty());
  EXPECT_THAT(audit_sector(3, flushed, AuditMode::kCrash), IsEmpty());
  EXPECT_THAT(audit_sector(3, kZeros, AuditMode::kCrash), ElementsAre(kLostFlushedWrite));
}

TEST_F(CheckerTest, ReportsMissingCopyAndOffersNoAudit) {
  CopyInfo later_copy = get_history().get_boots().begin()->second.front().info;
  later_copy.first_counter = 10;
  CopyBuilder(sink_, later_copy).write_sectors(0);
  EXPECT_THAT(find_violations(), ElementsAre(kIncompleteHistory));
  EXPECT_TRUE(get_report().audits.empty());
}

TEST_F(CheckerTest, ChecksAGuestThatMigratedBeforeItsFirstRequestInEitherLogOrder) {
  time_ = 10s;
  CopyBuilder source = boot_vm("idle");
  source.record_event({.kind = EventKind::kStop});
  // The destination's clock is behind the source's.
  guest::MemoryHistorySink destination_sink([] { return Duration(5s); });
  CopyBuilder destination = source.resume_on_host("host-1", destination_sink);
  destination.read_sectors(0, {destination.write_sectors(0)});
  destination.record_event({.kind = EventKind::kPauseEnd});
  const auto expect_violations = [&](const std::vector<ViolationKind>& expected) {
    for (const auto& [first, second] : {std::pair(&sink_, &destination_sink), {&destination_sink, &sink_}}) {
      History history;
      history.add_log(first->get_log());
      history.add_log(second->get_log());
      EXPECT_EQ(get_kinds(check_history(history).violations), expected);
    }
  };
  expect_violations({});
  destination.read_sectors(0, {kZeros});
  expect_violations({kStaleRead});
  source.write_sectors(1);
  expect_violations({kTwoCopiesServed});
}

TEST_F(CheckerTest, ReportsUnrecordedWrite) {
  boot_vm().read_sectors(0, {vm_.get_written_data(3)});
  EXPECT_THAT(find_violations(), ElementsAre(kIncompleteHistory));
}

TEST_F(CheckerTest, SelectsVmsByPrefix) {
  boot_vm("run-vm");
  History history = get_history();
  history.retain_vms_with_prefix("run-");
  EXPECT_THAT(history.get_vm_names(), ElementsAre("run-vm"));
}

TEST_F(CheckerTest, RejectsEmptyAndCutOffHistories) {
  EXPECT_THAT(get_kinds(check_history(History()).violations), ElementsAre(kIncompleteHistory));
  vm_.write_sectors(0);
  History history;
  history.add_log(std::string_view(sink_.get_log()).substr(0, sink_.get_log().size() - 1));
  EXPECT_THAT(get_kinds(check_history(history).violations), testing::Contains(kIncompleteHistory));
}

TEST_F(CheckerTest, SurvivesEveryCorruptedLogByte) {
  vm_.read_sectors(0, {vm_.write_sectors(0), kZeros});
  vm_.record_event({.kind = EventKind::kStop});
  vm_.resume_on_host("host-1").flush_disk();
  size_t rejected_count = 0;
  for (size_t index = 0; index < sink_.get_log().size(); ++index) {
    for (const char value : {'\x00', '\x01', '\x06', '\x7f', '\xff'}) {
      std::string log = sink_.get_log();
      log[index] = value;
      History history;
      history.add_log(log);
      rejected_count += check_history(history).violations.get_total_count() > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(rejected_count, sink_.get_log().size());
}

}  // namespace
}  // namespace handoff::checker

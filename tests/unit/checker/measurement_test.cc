#include "tools/checker/measurement/measurement.h"

#include "tests/unit/checker/history_builder.h"

namespace handoff::checker {
namespace {

using enum Operation;

constexpr int64_t kMillisecond = 1'000'000;

class MeasurementTest : public HistoryTest {
 protected:
  Measurements measure_vm(TimeWindow window = {}) const {
    return measure_guests(get_history(), select_vms({"vm"}, window));
  }

  void read_with_latency(CopyBuilder& copy, Duration latency, int64_t queue_delay_ns = 0) {
    const uint64_t read = copy.submit_request({.sector_count = 1, .queue_delay_ns = queue_delay_ns});
    time_ += latency;
    copy.complete_request(read, {kZeros});
  }

  CopyBuilder vm_ = boot_vm();
};

TEST_F(MeasurementTest, PauseIncludesStallAndAbortedAttempts) {
  vm_.record_event({.kind = EventKind::kStop});
  time_ = 250ms;
  vm_.record_event({.kind = EventKind::kPauseEnd});
  vm_.write_sectors(0);
  time_ = 1000ms;
  vm_.record_event({.kind = EventKind::kStop, .stall_ns = 5 * kMillisecond});
  time_ = 1010ms;
  CopyBuilder destination = vm_.resume_on_host("host-1");
  destination.record_event({.kind = EventKind::kPauseEnd});
  time_ = 1012ms;
  vm_.record_event({.kind = EventKind::kExit});
  destination.record_event({.kind = EventKind::kStop});

  const Measurements result = measure_vm();
  EXPECT_THAT(result.pauses,
              testing::ElementsAre(testing::FieldsAre("vm", 995 * kMillisecond, 15ms, 17ms, false),
                                   testing::FieldsAre("vm", 0, 250ms, 250ms, true)));
  EXPECT_EQ(result.unfinished_pause_count, 1);
  EXPECT_EQ(measure_vm({.start_time = 500 * kMillisecond}).pauses.size(), 1);
  EXPECT_TRUE(measure_guests(get_history(), select_vms({"other"})).pauses.empty());
}

TEST_F(MeasurementTest, LatencyStartsAtScheduledTimeAndDropsCountAsOffered) {
  time_ = 100ms;
  read_with_latency(vm_, 1ms, 40 * kMillisecond);
  vm_.write_sectors(0, 8);
  vm_.flush_disk();
  vm_.record_event({.kind = EventKind::kDrop, .dropped_count = 5});

  const Measurements result = measure_vm();
  EXPECT_EQ(result.read_latency.get_max(), 41 * kMillisecond);
  EXPECT_EQ(result.flush_latency.get_count(), 1);
  EXPECT_EQ(result.offered_request_count, 7);
  EXPECT_EQ(result.completed_request_count, 2);
  EXPECT_EQ(result.read_bytes, 512);
  EXPECT_EQ(result.written_bytes, 4096);
  EXPECT_EQ(measure_vm({.start_time = 61 * kMillisecond}).read_latency.get_count(), 0);
}

TEST_F(MeasurementTest, ReadsDoNotHideStalledWrite) {
  const uint64_t write = vm_.submit_request(kWrite, 1);
  read_with_latency(vm_, 10ms);
  read_with_latency(vm_, 20ms);
  EXPECT_EQ(measure_vm().longest_stall, 30ms);
  time_ = 50ms;
  vm_.complete_request(write);
  time_ = 5s;
  read_with_latency(vm_, 1ms);
  EXPECT_EQ(measure_vm().longest_stall, 50ms);
  EXPECT_EQ(measure_vm({.start_time = 60 * kMillisecond}).longest_stall, 1ms);
}

TEST_F(MeasurementTest, SeparatesReadsAfterResume) {
  read_with_latency(vm_, 7ms);
  CopyBuilder destination = vm_.resume_on_host("host-1");
  read_with_latency(destination, 2ms);
  time_ = 11s;
  read_with_latency(destination, 9ms);
  EXPECT_EQ(measure_vm().post_resume_read_latency.get_max(), 2 * kMillisecond);
}

}  // namespace
}  // namespace handoff::checker

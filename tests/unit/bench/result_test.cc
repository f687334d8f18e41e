#include "tools/bench/report/result.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "tests/support/require_success.h"
#include "tools/bench/scenario/parser.h"

namespace handoff::bench {
namespace {

using test::require_success;
using testing::HasSubstr;

class ResultTest : public testing::Test {
 protected:
  ResultTest() {
    record_.set_warmup_start_time_ns(Duration(6s).count());
    record_.set_warmup_end_time_ns(Duration(10s).count());
    record_.set_load_end_time_ns(Duration(100s).count());
    record_.set_are_vms_stopped(true);
    record_.mutable_replicas()->set_log_count(2);
    record_.mutable_storage_bandwidths()->Resize(3, 0);
  }

  void add_wave(Duration start_time, Duration end_time, const std::vector<uint64_t>& host_dirty_bytes) {
    Wave& wave = *record_.add_waves();
    wave.set_start_time_ns(start_time.count());
    wave.set_end_time_ns(end_time.count());
    wave.mutable_host_dirty_bytes()->Add(host_dirty_bytes.begin(), host_dirty_bytes.end());
  }

  Json compute_result(const std::string& extra_text = "") const {
    const Scenario scenario =
        require_success(parse_scenario("[fleet]\nhosts = 2\n[[vm]]\n" + extra_text, "test.toml", has_metric));
    return make_result({scenario, record_, checker::History(), audit_});
  }

  RunRecord record_;
  std::optional<AuditReport> audit_ = AuditReport();
};

TEST_F(ResultTest, NeverReportsZeroViolationsWithoutCompleteCheck) {
  EXPECT_EQ(compute_result()["violation_count"], 0);
  EXPECT_EQ(compute_result()["verdict"], "passed");

  audit_->error = {ErrorCode::kUnavailable, "export failed"};
  EXPECT_EQ(compute_result()["violation_count"], nullptr);
  EXPECT_EQ(compute_result()["verdict"], "failed");

  audit_.reset();
  EXPECT_EQ(compute_result()["violation_count"], nullptr);
  EXPECT_THAT(format_summary(compute_result()), HasSubstr("unchecked: violations were NOT CHECKED"));
}

TEST_F(ResultTest, CountsViolationsOfEveryCheck) {
  audit_->violations.add_violation({.kind = checker::ViolationKind::kTwoCopiesServed});
  (*record_.mutable_unresponsive_vms())["web-0"] = "no progress";
  record_.add_hosts_with_duplicate_vms("host-1");
  record_.mutable_replicas()->set_mismatched_log_count(2);
  const Json result = compute_result();
  EXPECT_EQ(result["violation_count"], 5);
  EXPECT_EQ(result["vms_stuck"], 1);
  EXPECT_EQ(result["vms_running_twice"], 2);
  EXPECT_EQ(result["verdict"], "failed");
}

TEST_F(ResultTest, ComputesFloorFromTightestCap) {
  add_wave(10s, 30s, {600, 200});
  add_wave(20s, 40s, {200});
  add_wave(50s, 60s, {100});
  EXPECT_EQ(compute_result()["drain_seconds"], 40);
  EXPECT_EQ(compute_result()["dirty_bytes_at_start"], 1100);
  EXPECT_EQ(compute_result()["drain_floor_seconds"], nullptr);

  std::ranges::fill(*record_.mutable_storage_bandwidths(), 100);
  EXPECT_EQ(compute_result()["drain_floor_seconds"], 11);
  EXPECT_EQ(compute_result("[fleet.storage]\nlink_bandwidth = 50")["drain_floor_seconds"], 22);
  EXPECT_EQ(compute_result("[fleet.host]\nlink_bandwidth = 20")["drain_floor_seconds"], 35);
}

TEST_F(ResultTest, ComparesStorageLoadWithSecondHalfOfWarmup) {
  for (const auto& [time, read_bytes] : {std::pair(6s, 0), {8s, 9000}, {10s, 200}, {14s, 1200}}) {
    Sample& sample = *record_.add_samples();
    sample.set_time_ns(Duration(time).count());
    sample.mutable_cache()->set_storage_read_bytes(read_bytes);
  }
  add_wave(10s, 12s, {0});
  const Json expected{{"before", 100}, {"during", 300}, {"ratio", 3}};
  EXPECT_EQ(compute_result()["storage"]["read_bytes_per_second"], expected);
}

TEST_F(ResultTest, IncludesAbortedAttemptsInHostPause) {
  for (uint64_t id = 1; id <= 200; ++id) {
    v1::Migration& migration = (*record_.mutable_migrations())[id];
    migration.set_attempt(id <= 100 ? 2 : 1);
    migration.mutable_status()->set_outcome(id <= 100 ? wire::MIGRATION_OUTCOME_COMPLETED
                                                      : wire::MIGRATION_OUTCOME_ABORTED);
    migration.mutable_status()->set_pause_ns(id * Duration(1s).count());
  }
  const Json result = compute_result();
  const Json expected{{"count", 200}, {"p50", 100'000}, {"p99", 198'000}, {"max", 200'000}};
  EXPECT_EQ(result["host_pause_ms"], expected);
  EXPECT_EQ(result["migrations"]["aborted"], 100);
  EXPECT_EQ(result["attempts_per_vm"]["mean"], 2);
}

TEST_F(ResultTest, FailsOnUnmetOrUnmeasuredExpectation) {
  record_.set_vm_restart_count(2);
  EXPECT_EQ(compute_result("[expect]\nvm_restart_count = { min = 2, max = 2 }")["verdict"], "passed");
  EXPECT_EQ(compute_result("[expect]\nvm_restart_count = { min = 3 }")["verdict"], "failed");
  EXPECT_EQ(compute_result("[expect]\nvm_restart_count = { max = 1 }")["verdict"], "failed");
  EXPECT_THAT(format_summary(compute_result("[expect]\n'pause_ms.p99' = { max = 300 }")),
              HasSubstr("pause_ms.p99 was not measured"));
}

}  // namespace
}  // namespace handoff::bench

#pragma once

// The sections that the reports of drains, rollouts and benchmarks share.

#include "cli/report/charts.h"
#include "cli/report/page.h"

namespace handoff::report {

struct MigrationAttempt {
  uint64_t id = 0;
  std::string vm;
  std::string source_host;
  std::string destination_host;
  TimeRange range;
  std::string outcome;
  std::string reason;
  double pause_seconds = 0;
  double memory_sent_bytes = 0;
  // When the attempt ended.
  double memory_dirty_bytes_per_second = 0;
  double throttle_percentage = 0;
  // See wire::Brownout.
  double cpu_throttle_seconds = 0;
  double write_throttle_seconds = 0;
  double mean_write_delay_seconds = 0;
};

// Sums over the cluster. The rates are averages since the previous sample.
struct LoadSample {
  double seconds = 0;
  double dirty_bytes = 0;
  double writeback_bytes_per_second = 0;
  double storage_read_bytes_per_second = 0;
  double storage_write_bytes_per_second = 0;
  double memory_remaining_bytes = 0;
  double memory_sent_bytes_per_second = 0;
  double memory_dirty_bytes_per_second = 0;
  double throttle_percentage = 0;
};

struct Activity {
  TimeRange range;
  std::vector<MigrationAttempt> migrations;
  std::vector<double> pauses_seconds;
  // How the pauses were measured.
  std::string pause_note;
  std::vector<LoadSample> samples;
};

void add_activity(const Activity& activity, Page& page);

}  // namespace handoff::report

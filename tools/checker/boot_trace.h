#pragma once

#include "tools/checker/history.h"
#include "tools/checker/violation.h"

namespace handoff::checker {

enum class Outcome : uint8_t { kUnanswered, kSucceeded, kFailed };

struct TracedRequest : Request {
  Outcome outcome = Outcome::kUnanswered;
  // A read returned BootTrace::runs[first_run_index, first_run_index + run_count).
  uint32_t run_count = 0;
  size_t first_run_index = 0;
  const CopyInfo* copy = nullptr;
  int64_t submit_time = 0;
  int64_t completion_time = 0;
  // The counter of the first request that was submitted after this one had completed.
  uint64_t completion_counter = 0;
};

struct TracedPause {
  const CopyInfo* source = nullptr;
  int64_t stop_time = 0;
  int64_t stall_ns = 0;
  std::optional<int64_t> end_time;
  // When the source ended the pause or exited.
  std::optional<int64_t> source_end_time;
  bool is_aborted = false;
};

struct TracedDrop {
  int64_t time = 0;
  uint64_t request_count = 0;
};

// The decoded events of one boot, across its migrations. It refers to the RecordedBoot.
struct BootTrace {
  // Indexed by counter.
  std::vector<TracedRequest> requests;
  // The counters of the answered requests.
  std::vector<uint64_t> completion_order;
  std::vector<SectorRun> runs;
  std::vector<TracedPause> pauses;
  std::vector<TracedDrop> drops;
  int64_t last_event_time = 0;
  // Why the trace ends early: missing or malformed events, or a forked counter.
  std::optional<Violation> defect;
};

BootTrace decode_boot(const RecordedBoot& boot);

}  // namespace handoff::checker

#pragma once

// The parts of make_result. Each adds its fields to `result`.

#include <nlohmann/json.hpp>

#include "cli/report/quantities.h"
#include "tools/bench/report/result.h"
#include "tools/bench/report/windows.h"

namespace handoff::bench {

void add_guest_metrics(const RunData& run_data, Json& result);
// Returns the pauses of the Linux guests, which have no history.
std::vector<checker::Pause> add_linux_guest_metrics(const RunRecord& record, Json& result);
void add_migration_metrics(const RunRecord& record, Json& result);
void add_drain_metrics(const RunData& run_data, Json& result);
void add_load_metrics(const RunData& run_data, Json& result);
// The traffic between zones, and what the faults that wait for a takeover did to the VMs.
void add_outage_metrics(const RunData& run_data, Json& result);
// Evaluates the expectations, so it runs last.
void add_verdict(const RunData& run_data, Json& result);

// Returns the count, and the exact nearest-rank p50, p99 and max in milliseconds.
Json summarize_durations(std::vector<Duration> durations);
// Returns null if either is null, or if `denominator` is 0.
Json divide_metrics(const Json& numerator, const Json& denominator);
// Returns {"before", later_key, "ratio"}.
Json compare_metrics(const Json& before, const char* later_key, const Json& later);
// Returns the seconds since the scenario's time 0, or null if `time_ns` is 0.
Json get_scenario_time(const RunRecord& record, int64_t time_ns);

inline Json make_metric(bool is_measured, Json value) { return is_measured ? std::move(value) : Json(); }

}  // namespace handoff::bench

#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/metrics/histogram.h"

namespace handoff {

enum class MetricKind {
  kCounter,
  kGauge,
  kDurationHistogram,  // Recorded in nanoseconds, exported in seconds.
};

using MetricLabels = std::map<std::string, std::string>;

// A counter or gauge uses `value`; the other kinds use `histogram`.
struct MetricSample {
  double value = 0;
  Histogram histogram;
};

struct MetricFamily {
  std::string help;
  MetricKind kind = MetricKind::kCounter;
  std::map<MetricLabels, MetricSample> samples;
};

// The metrics of one scrape. Components keep plain per-shard counters and add them here on request.
// Samples with the same name and labels are summed, which combines shards.
// Names follow Prometheus: handoff_cache_hits_total, handoff_migration_pause_seconds.
class MetricsSnapshot {
 public:
  void add_counter(const std::string& name, std::string_view help, double value,
                   const MetricLabels& labels = {});
  void add_gauge(const std::string& name, std::string_view help, double value,
                 const MetricLabels& labels = {});
  void add_duration_histogram(const std::string& name, std::string_view help, const Histogram& histogram,
                              const MetricLabels& labels = {});
  void merge(const MetricsSnapshot& other);

  // The key is the metric name.
  const std::map<std::string, MetricFamily>& get_families() const { return families_; }

 private:
  MetricFamily& get_or_add_family(const std::string& name, std::string_view help, MetricKind kind);

  std::map<std::string, MetricFamily> families_;
};

}  // namespace handoff

#include "base/daemon/prometheus_format.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <set>

namespace handoff::daemon {
namespace {

// The bucket bounds are 2^exponent - 1 ns, which coincide with bounds of Histogram: 16 us to 18 minutes.
constexpr int kMinExponent = 14;
constexpr int kMaxExponent = 40;
// The first bound of Histogram above the promised pause of 300 ms, which HandoffPauseTooLong compares with.
constexpr uint64_t kPauseBound = (uint64_t{36} << 23) - 1;
constexpr double kNanosecondsPerSecond = 1e9;

std::set<uint64_t> list_upper_bounds() {
  std::set<uint64_t> bounds{kPauseBound};
  for (int exponent = kMinExponent; exponent <= kMaxExponent; ++exponent) {
    bounds.insert((uint64_t{1} << exponent) - 1);
  }
  return bounds;
}

prometheus::ClientMetric::Histogram convert_histogram(const Histogram& histogram) {
  prometheus::ClientMetric::Histogram converted{histogram.get_count(),
                                                histogram.get_sum() / kNanosecondsPerSecond};
  const std::vector<Histogram::Bucket> buckets = histogram.get_buckets();
  auto bucket = buckets.begin();
  uint64_t cumulative_count = 0;
  for (const uint64_t upper_bound : list_upper_bounds()) {
    for (; bucket != buckets.end() && bucket->upper_bound <= upper_bound; ++bucket) {
      cumulative_count += bucket->count;
    }
    converted.bucket.push_back({cumulative_count, static_cast<double>(upper_bound) / kNanosecondsPerSecond});
  }
  converted.bucket.push_back({histogram.get_count(), std::numeric_limits<double>::infinity()});
  return converted;
}

prometheus::MetricFamily convert_family(const std::string& name, const MetricFamily& family) {
  prometheus::MetricFamily converted{name, family.help};
  for (const auto& [labels, sample] : family.samples) {
    prometheus::ClientMetric& metric = converted.metric.emplace_back();
    for (const auto& [label_name, label_value] : labels) {
      metric.label.push_back({label_name, label_value});
    }
    if (family.kind == MetricKind::kCounter) {
      converted.type = prometheus::MetricType::Counter;
      metric.counter.value = sample.value;
    } else if (family.kind == MetricKind::kGauge) {
      converted.type = prometheus::MetricType::Gauge;
      metric.gauge.value = sample.value;
    } else {
      converted.type = prometheus::MetricType::Histogram;
      metric.histogram = convert_histogram(sample.histogram);
    }
  }
  return converted;
}

}  // namespace

std::string format_prometheus_text(const MetricsSnapshot& snapshot) {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : snapshot.get_families()) {
    families.push_back(convert_family(name, family));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace handoff::daemon

#include "base/metrics/metrics.h"

#include "base/common/log.h"

namespace handoff {

void MetricsSnapshot::add_counter(const std::string& name, std::string_view help, double value,
                                  const MetricLabels& labels) {
  get_or_add_family(name, help, MetricKind::kCounter).samples[labels].value += value;
}

void MetricsSnapshot::add_gauge(const std::string& name, std::string_view help, double value,
                                const MetricLabels& labels) {
  get_or_add_family(name, help, MetricKind::kGauge).samples[labels].value += value;
}

void MetricsSnapshot::add_duration_histogram(const std::string& name, std::string_view help,
                                             const Histogram& histogram, const MetricLabels& labels) {
  get_or_add_family(name, help, MetricKind::kDurationHistogram).samples[labels].histogram.merge(histogram);
}

void MetricsSnapshot::merge(const MetricsSnapshot& other) {
  for (const auto& [name, other_family] : other.families_) {
    MetricFamily& family = get_or_add_family(name, other_family.help, other_family.kind);
    for (const auto& [labels, other_sample] : other_family.samples) {
      MetricSample& sample = family.samples[labels];
      sample.value += other_sample.value;
      sample.histogram.merge(other_sample.histogram);
    }
  }
}

MetricFamily& MetricsSnapshot::get_or_add_family(const std::string& name, std::string_view help,
                                                 MetricKind kind) {
  MetricFamily& family = families_.try_emplace(name, MetricFamily{std::string(help), kind}).first->second;
  HANDOFF_CHECK(family.kind == kind, "metric name={} was added with two kinds", name);
  return family;
}

}  // namespace handoff

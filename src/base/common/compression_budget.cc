#include "base/common/compression_budget.h"

#include <algorithm>
#include <utility>

namespace handoff {
namespace {

// Stays idle. It also makes compression yield when other threads begin to wait for a CPU.
constexpr double kReservedCpuCount = 0.5;

}  // namespace

CompressionBudget::CompressionBudget(Options options, TimePoint now)
    : options_(std::move(options)),
      cpu_sample_time_(now),
      sampled_idle_time_(options_.read_idle_time()),
      link_sample_time_(now),
      link_bytes_per_second_(static_cast<double>(options_.link_bytes_per_second)) {}

void CompressionBudget::sample_cpus(TimePoint now) {
  if (const Duration elapsed = now - cpu_sample_time_; elapsed >= kSampleInterval) {
    const Duration idle_time = options_.read_idle_time();
    const Duration available_time =
        idle_time - std::exchange(sampled_idle_time_, idle_time) + std::exchange(compression_time_, 0s);
    available_cpu_count_ = to_seconds(available_time) / to_seconds(elapsed) - kReservedCpuCount;
    cpu_sample_time_ = now;
  }
}

double CompressionBudget::measure_available_cpu_count(TimePoint now) {
  const std::lock_guard lock(mutex_);
  sample_cpus(now);
  return std::max(available_cpu_count_, 0.0);
}

bool CompressionBudget::has_idle_cpu(TimePoint now) {
  const std::lock_guard lock(mutex_);
  sample_cpus(now);
  return available_cpu_count_ > 0 &&
         to_seconds(compression_time_) <= available_cpu_count_ * to_seconds(now - cpu_sample_time_);
}

void CompressionBudget::record_compression(Duration duration, uint64_t saved_bytes) {
  saved_bytes_ += saved_bytes;
  const std::lock_guard lock(mutex_);
  compression_time_ += duration;
}

void CompressionBudget::record_sent_bytes(uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (const Duration elapsed = now - link_sample_time_; elapsed >= kSampleInterval) {
    link_bytes_per_second_ = std::max(
        link_bytes_per_second_, static_cast<double>(std::exchange(sent_bytes_, 0)) / to_seconds(elapsed));
    link_sample_time_ = now;
  }
  sent_bytes_ += size;
}

double CompressionBudget::get_link_bytes_per_second() const {
  const std::lock_guard lock(mutex_);
  return link_bytes_per_second_;
}

}  // namespace handoff

#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/common/clock.h"

namespace handoff {

// What the memory channels of a host share to decide on compression: the CPU time that would otherwise be
// idle, and the rate of the link. Thread-safe.
class CompressionBudget {
 public:
  // The kernel reports idle time in units of 10 ms.
  static constexpr Duration kSampleInterval = 100ms;

  struct Options {
    // Returns the total idle time of the CPUs that the process may use.
    std::function<Duration()> read_idle_time;
    // 0 if it is unknown.
    uint64_t link_bytes_per_second = 0;
    // Compresses while the guest runs, whatever the load of the link and the CPUs. It saves traffic on a fast
    // link that is metered or shared. It is off by default, because it limits a channel to about 0.5 GiB/s
    // and takes CPU time from guests. See journal/decisions/memory-compression.md.
    bool is_forced = false;
  };

  CompressionBudget(Options options, TimePoint now);

  bool is_forced() const { return options_.is_forced; }
  bool is_link_speed_configured() const { return options_.link_bytes_per_second > 0; }
  bool has_idle_cpu(TimePoint now);
  // The CPUs that compression could have used in the last sample, which lasts at least kSampleInterval.
  double measure_available_cpu_count(TimePoint now);
  void record_compression(Duration duration, uint64_t saved_bytes);
  uint64_t get_saved_bytes() const { return saved_bytes_; }

  void record_sent_bytes(uint64_t size, TimePoint now);
  // The configured speed, or the highest rate so far if that is higher. 0 until either is known.
  double get_link_bytes_per_second() const;

 private:
  // Precondition: mutex_ is locked.
  void sample_cpus(TimePoint now);

  const Options options_;
  std::atomic<uint64_t> saved_bytes_ = 0;
  mutable std::mutex mutex_;

  TimePoint cpu_sample_time_;
  Duration sampled_idle_time_;
  // Since cpu_sample_time_.
  Duration compression_time_{};
  double available_cpu_count_ = 0;

  TimePoint link_sample_time_;
  // Since link_sample_time_.
  uint64_t sent_bytes_ = 0;
  double link_bytes_per_second_;
};

}  // namespace handoff

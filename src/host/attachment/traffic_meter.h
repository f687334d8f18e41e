#pragma once

#include <array>
#include <list>

#include "base/common/identifiers.h"
#include "base/metrics/metrics.h"
#include "host/attachment/request_timer.h"
#include "protocol/disk_traffic.pb.h"

namespace handoff::attachment {

struct CompletedRequest {
  RequestKind kind = RequestKind::kRead;
  uint64_t size = 0;
  // Until the reply.
  Duration latency{};
  // The part of it that is due to a limit.
  Duration limit_delay{};
};

// Counts the requests to the disks of one shard. Only a request, a scrape or a sample takes time.
class TrafficMeter {
  // The index is a RequestKind.
  template <typename T>
  using ByKind = std::array<T, 3>;

 public:
  // Only this many disks of a shard have series of their own.
  static constexpr size_t kMaxLabeledDiskCount = 32;
  // They also need this much recent traffic, or a recent delay by a limit, so a quiet disk is never named.
  static constexpr uint64_t kMinLabeledBlockCount = 16384;

  // The counters of one disk. It must not outlive `meter`.
  class Disk
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Disk(TrafficMeter& meter, GroupId group_id, std::string name)
        : meter_(meter), group_id_(group_id), name_(std::move(name)) {}

    void record_request(const CompletedRequest& request);

   private:
    friend class TrafficMeter;

    struct Totals {
      uint64_t request_count = 0;
      uint64_t byte_count = 0;
      Duration latency{};
    };

    TrafficMeter& meter_;
    const GroupId group_id_;
    const std::string name_;
    ByKind<Totals> totals_{};
    Duration limit_delay_{};
    // The blocks of its requests, at least one for each. Each scrape lets it decay.
    double recent_block_count_ = 0;
  };

  // Returns the busiest disks of the next request.interval_ns(), without the fields vm and host.
  // Precondition: `request` passed wire::validate_traffic_request.
  Task<wire::DiskTrafficSample> sample_traffic(wire::SampleDiskTrafficRequest request);
  void add_metrics(MetricsSnapshot& snapshot);

 private:
  struct Distribution {
    ByKind<Histogram> latencies;
    ByKind<uint64_t> byte_counts{};
    uint64_t limited_count = 0;

    void add_request(const CompletedRequest& request);
  };

  struct Sample {
    // 0 selects all groups.
    GroupId group_id;
    // By disk name.
    std::map<std::string, Distribution> disks;
  };

  Distribution all_requests_;
  // Those that have completed a request.
  boost::intrusive::list<Disk, boost::intrusive::constant_time_size<false>> disks_;
  std::list<Sample> samples_;
  std::optional<TimePoint> decay_time_;
};

}  // namespace handoff::attachment

#include "host/attachment/traffic_meter.h"

#include <cmath>

#include "base/common/scope_exit.h"
#include "base/common/sizes.h"
#include "protocol/disk_traffic.h"

namespace handoff::attachment {
namespace {

// A disk keeps its series through a short pause.
constexpr Duration kActivityHalfLife = 5min;
// In the order of RequestKind.
constexpr std::array kOperationNames{"read", "write", "flush"};

wire::OperationTraffic describe_operations(const Histogram& latencies, uint64_t byte_count,
                                           Duration interval) {
  wire::OperationTraffic traffic;
  if (const auto count = static_cast<double>(latencies.get_count()); count > 0) {
    traffic.set_iops(count / to_seconds(interval));
    traffic.set_bytes_per_second(std::llround(static_cast<double>(byte_count) / to_seconds(interval)));
    traffic.set_mean_latency_ns(std::llround(latencies.get_sum() / count));
    traffic.set_p99_latency_ns(latencies.get_quantile(0.99));
  }
  return traffic;
}

}  // namespace

void TrafficMeter::Distribution::add_request(const CompletedRequest& request) {
  latencies[static_cast<size_t>(request.kind)].record(request.latency);
  byte_counts[static_cast<size_t>(request.kind)] += request.size;
  limited_count += request.limit_delay > 0s ? 1 : 0;
}

void TrafficMeter::Disk::record_request(const CompletedRequest& request) {
  if (!is_linked()) {
    meter_.disks_.push_back(*this);
  }
  Totals& totals = totals_[static_cast<size_t>(request.kind)];
  ++totals.request_count;
  totals.byte_count += request.size;
  totals.latency += request.latency;
  limit_delay_ += request.limit_delay;
  recent_block_count_ += static_cast<double>(std::max<uint64_t>(request.size / kBlockSize, 1));
  if (request.limit_delay > 0s) {
    recent_block_count_ = std::max<double>(recent_block_count_, 2 * kMinLabeledBlockCount);
  }
  meter_.all_requests_.add_request(request);
  for (Sample& sample : meter_.samples_) {
    if (sample.group_id == 0 || sample.group_id == group_id_) {
      sample.disks[name_].add_request(request);
    }
  }
}

Task<wire::DiskTrafficSample> TrafficMeter::sample_traffic(wire::SampleDiskTrafficRequest request) {
  const auto sample = samples_.insert(samples_.end(), {GroupId(request.group_id()), {}});
  const ScopeExit end_sample([&] { samples_.erase(sample); });
  const TimePoint start_time = get_time();
  co_await sleep_for(Duration(request.interval_ns()));
  const Duration interval = get_time() - start_time;

  wire::DiskTrafficSample result;
  for (const auto& [name, requests] : sample->disks) {
    wire::DiskTraffic& disk = *result.add_disks();
    disk.set_disk(name);
    const ByKind<wire::OperationTraffic*> operations{disk.mutable_read(), disk.mutable_write(),
                                                     disk.mutable_flush()};
    for (size_t index = 0; index < operations.size(); ++index) {
      *operations[index] =
          describe_operations(requests.latencies[index], requests.byte_counts[index], interval);
    }
    if (requests.limited_count > 0) {
      const double limited_iops = static_cast<double>(requests.limited_count) / to_seconds(interval);
      disk.set_limited_percentage(
          std::round(100 * limited_iops / (disk.read().iops() + disk.write().iops())));
    }
  }
  wire::keep_busiest_disks(*result.mutable_disks(), request);
  co_return result;
}

void TrafficMeter::add_metrics(MetricsSnapshot& snapshot) {
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    const MetricLabels labels{{"operation", kOperationNames[index]}};
    snapshot.add_duration_histogram("handoff_host_request_seconds", "Latency of the requests to all disks.",
                                    all_requests_.latencies[index], labels);
    snapshot.add_counter("handoff_host_request_bytes_total", "Data of the requests to all disks.",
                         static_cast<double>(all_requests_.byte_counts[index]), labels);
  }
  snapshot.add_counter("handoff_host_limited_requests_total", "Requests that the limit of a disk delayed.",
                       static_cast<double>(all_requests_.limited_count));

  const TimePoint now = get_time();
  const Duration age = now - std::exchange(decay_time_, now).value_or(now);
  const double decay_factor = std::exp2(-to_seconds(age) / to_seconds(kActivityHalfLife));
  disks_.sort([](const Disk& left, const Disk& right) {
    return left.recent_block_count_ > right.recent_block_count_;
  });
  size_t disk_count = 0;
  for (Disk& disk : disks_) {
    const double block_count =
        std::exchange(disk.recent_block_count_, disk.recent_block_count_ * decay_factor);
    if (++disk_count > kMaxLabeledDiskCount || block_count < kMinLabeledBlockCount) {
      continue;
    }
    for (size_t index = 0; index < kOperationNames.size(); ++index) {
      const MetricLabels labels{{"disk", disk.name_}, {"operation", kOperationNames[index]}};
      const Disk::Totals& totals = disk.totals_[index];
      snapshot.add_counter("handoff_host_disk_requests_total", "Requests to one of the busiest disks.",
                           static_cast<double>(totals.request_count), labels);
      snapshot.add_counter("handoff_host_disk_request_seconds_total", "The sum of their latencies.",
                           to_seconds(totals.latency), labels);
      if (static_cast<RequestKind>(index) != RequestKind::kFlush) {
        snapshot.add_counter("handoff_host_disk_bytes_total", "Their data.",
                             static_cast<double>(totals.byte_count), labels);
      }
    }
    snapshot.add_counter("handoff_host_disk_limit_delay_seconds_total",
                         "The part of their latencies that is due to a limit.", to_seconds(disk.limit_delay_),
                         {{"disk", disk.name_}});
  }
}

}  // namespace handoff::attachment

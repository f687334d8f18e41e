#include "protocol/disk_traffic.h"

#include <algorithm>

#include "base/common/units.h"

namespace handoff::wire {
namespace {

// The request rate orders the disks whose main figure is equal.
std::pair<double, double> get_traffic_sort_key(const DiskTraffic& disk, DiskTrafficOrder order) {
  double iops = 0;
  double bytes_per_second = 0;
  double weighted_latency_ns = 0;
  for (const OperationTraffic* traffic : {&disk.read(), &disk.write(), &disk.flush()}) {
    iops += traffic->iops();
    bytes_per_second += static_cast<double>(traffic->bytes_per_second());
    weighted_latency_ns += traffic->iops() * static_cast<double>(traffic->mean_latency_ns());
  }
  switch (order) {
    case DISK_TRAFFIC_ORDER_REQUESTS:
      return {iops, iops};
    case DISK_TRAFFIC_ORDER_LATENCY:
      return {iops > 0 ? weighted_latency_ns / iops : 0, iops};
    default:
      return {bytes_per_second, iops};
  }
}

}  // namespace

Result<> validate_traffic_request(const SampleDiskTrafficRequest& request) {
  if (std::cmp_less(request.interval_ns(), kMinTrafficInterval.count()) ||
      std::cmp_greater(request.interval_ns(), kMaxTrafficInterval.count())) {
    return make_error(ErrorCode::kInvalidArgument, "the interval must be between {} and {}: interval_ns={}",
                      format_duration(kMinTrafficInterval), format_duration(kMaxTrafficInterval),
                      request.interval_ns());
  }
  if (request.max_disk_count() > kMaxTrafficDiskCount) {
    return make_error(ErrorCode::kInvalidArgument, "max_disk_count must be at most {}: max_disk_count={}",
                      kMaxTrafficDiskCount, request.max_disk_count());
  }
  if (!DiskTrafficOrder_IsValid(request.order())) {
    return make_error(ErrorCode::kInvalidArgument, "unknown order={}", static_cast<int>(request.order()));
  }
  return {};
}

void keep_busiest_disks(google::protobuf::RepeatedPtrField<DiskTraffic>& disks,
                        const SampleDiskTrafficRequest& request) {
  std::sort(disks.pointer_begin(), disks.pointer_end(),
            [order = request.order()](const DiskTraffic* left, const DiskTraffic* right) {
              return get_traffic_sort_key(*left, order) > get_traffic_sort_key(*right, order);
            });
  if (const auto max_count = static_cast<int>(request.max_disk_count()); disks.size() > max_count) {
    disks.DeleteSubrange(max_count, disks.size() - max_count);
  }
}

}  // namespace handoff::wire

#pragma once

#include "base/common/clock.h"
#include "base/common/result.h"
#include "protocol/disk_traffic.pb.h"

namespace handoff::wire {

inline constexpr Duration kMinTrafficInterval = 100ms;
inline constexpr Duration kMaxTrafficInterval = 30s;
inline constexpr uint32_t kMaxTrafficDiskCount = 1000;

// Fails with kInvalidArgument.
Result<> validate_traffic_request(const SampleDiskTrafficRequest& request);

// Sorts `disks` in descending request.order(), and keeps the first request.max_disk_count().
void keep_busiest_disks(google::protobuf::RepeatedPtrField<DiskTraffic>& disks,
                        const SampleDiskTrafficRequest& request);

}  // namespace handoff::wire

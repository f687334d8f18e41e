#pragma once

#include <map>

#include "common/clock.h"
#include "common/result.h"
#include "storage/peer.pb.h"

namespace handoff::storage {

// The highest durable counters that this server has received from each peer, in memory.
class WitnessTable {
 public:
  Result<wire::RecordCountersResponse> record_counters(const wire::RecordCountersRequest& request);

 private:
  struct Entry {
    google::protobuf::RepeatedField<uint64_t> counters;
    TimePoint update_time;
  };

  // By name, server_id and start_id. TLS authenticates the name, so that a peer cannot quarantine another.
  std::map<std::tuple<std::string, uint64_t, uint64_t>, Entry> entries_;
};

}  // namespace handoff::storage

#pragma once

#include "base/rpc/server.h"
#include "benchmarks/stub_fleet/fleet_model.h"

namespace handoff::stub {

// One shard of a storage server whose replicas are all current. It stores nothing.
class StubShard {
 public:
  // log_ids are sorted.
  StubShard(Runtime& runtime, const FleetModel& model, size_t server_index, std::vector<uint64_t> log_ids);

 private:
  const std::vector<uint64_t> log_ids_;
  rpc::Server server_;
};

// Sends the reports of that server, with the intervals and the timeout of handoff-storage.
Task<> send_server_reports(Runtime& runtime, const FleetModel& model, size_t server_index);

}  // namespace handoff::stub

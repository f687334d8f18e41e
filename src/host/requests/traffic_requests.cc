#include "host/requests/traffic_requests.h"

#include "protocol/disk_traffic.h"
#include "protocol/methods/host_methods.h"

namespace handoff::host {
namespace {

Task<Result<rpc::Reply<wire::DiskTrafficSample>>> sample_disk_traffic(
    Runtime& runtime, Sharded<HostShard>& shards, wire::SampleDiskTrafficRequest request) {
  CO_RETURN_IF_ERROR(wire::validate_traffic_request(request));
  const auto sample_shard = [request](HostShard& shard) -> Task<Result<wire::DiskTrafficSample>> {
    co_return co_await shard.groups.get_environment().traffic_meter->sample_traffic(request);
  };
  rpc::Reply<wire::DiskTrafficSample> reply;
  for (const auto& sample : co_await collect_results(shards.call_all(runtime, sample_shard))) {
    CO_RETURN_IF_ERROR(sample);
    reply.message.MergeFrom(*sample);
  }
  wire::keep_busiest_disks(*reply.message.mutable_disks(), request);
  co_return std::move(reply);
}

}  // namespace

void register_traffic_requests(rpc::Server& server, Runtime& runtime, Sharded<HostShard>& shards) {
  server.register_handler(wire::kSampleDiskTraffic, [&](rpc::Call<wire::SampleDiskTrafficRequest> call) {
    return sample_disk_traffic(runtime, shards, std::move(call.message));
  });
}

}  // namespace handoff::host

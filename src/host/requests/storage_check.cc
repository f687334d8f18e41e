#include "host/requests/storage_check.h"

#include "base/io/combinators.h"
#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"

namespace handoff::host {
namespace {

constexpr Duration kPingTimeout = 2s;
// Larger than a jumbo frame, so that a path which drops full-size packets fails the check.
constexpr size_t kPingPayloadSize = 10 * kKiB;
// No log has this ID, so the probe does not wait for a device.
constexpr LogId kUnusedLogId{std::numeric_limits<int64_t>::max()};

Task<bool> ping_server(rpc::Client& client, ServerId server_id) {
  wire::ProbeRequest request;
  request.mutable_witness()->set_server_id(server_id);
  request.set_log_id(kUnusedLogId);
  const BufferList payload{Buffer::copy_from(std::string(kPingPayloadSize, 0))};
  co_return (co_await client.call(wire::kProbe, request, kPingTimeout, payload)).has_value();
}

Task<bool> connect_and_ping(Runtime& runtime, const wire::StorageServer& server) {
  rpc::Client client(runtime, wire::get_log_endpoint(server, kUnusedLogId));
  co_return co_await ping_server(client, ServerId(server.server_id()));
}

}  // namespace

Task<Result<wire::PingServersResponse>> ping_servers_once(Runtime& runtime,
                                                          wire::PingServersRequest request) {
  std::vector<Task<bool>> pings;
  for (const wire::StorageServer& server : request.servers()) {
    CO_RETURN_IF_ERROR(wire::validate_server(server));
    pings.push_back(connect_and_ping(runtime, server));
  }
  const std::vector<bool> answers = co_await collect_results(std::move(pings));
  wire::PingServersResponse response;
  for (int index = 0; index < request.servers_size(); ++index) {
    if (!answers[index]) {
      response.add_unreachable_server_ids(request.servers(index).server_id());
    }
  }
  co_return response;
}

void StorageCheck::ping_servers(const google::protobuf::RepeatedPtrField<wire::StorageServer>& servers) {
  auto previous_targets = std::exchange(targets_, {});
  for (const wire::StorageServer& server : servers) {
    if (!wire::validate_server(server)) {
      continue;
    }
    const std::pair key(ServerId(server.server_id()), server.address());
    targets_.insert(previous_targets.extract(key));
    Target& target =
        targets_.try_emplace(key, runtime_, wire::get_log_endpoint(server, kUnusedLogId)).first->second;
    if (target.ping.empty()) {
      target.ping.spawn([&target, server_id = server.server_id()]() -> Task<> {
        target.has_failed = !co_await ping_server(target.client, ServerId(server_id));
      });
    }
  }
}

void StorageCheck::add_status(wire::HostStatus& status) const {
  for (const auto& [key, target] : targets_) {
    if (target.has_failed) {
      status.add_unreachable_server_ids(key.first);
    }
  }
}

}  // namespace handoff::host

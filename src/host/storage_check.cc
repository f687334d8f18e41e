#include "host/storage_check.h"

#include "protocol/membership.h"
#include "protocol/storage_methods.h"

namespace handoff::host {
namespace {

constexpr Duration kPingTimeout = 2s;
// Larger than a jumbo frame, so that a path which drops full-size packets fails the check.
constexpr size_t kPingPayloadSize = 10 * kKiB;
// No log has this ID, so the probe does not wait for a device.
constexpr uint64_t kUnusedLogId = std::numeric_limits<int64_t>::max();

}  // namespace

void StorageCheck::ping_servers(const google::protobuf::RepeatedPtrField<wire::StorageServer>& servers) {
  auto previous_targets = std::exchange(targets_, {});
  for (const wire::StorageServer& server : servers) {
    if (!wire::validate_server(server)) {
      continue;
    }
    const std::pair key(server.server_id(), server.address());
    targets_.insert(previous_targets.extract(key));
    Target& target =
        targets_.try_emplace(key, runtime_, wire::get_log_endpoint(server, kUnusedLogId)).first->second;
    if (target.ping.empty()) {
      target.ping.spawn([&target, server_id = server.server_id()]() -> Task<> {
        wire::ProbeRequest request;
        request.mutable_witness()->set_server_id(server_id);
        request.set_log_id(kUnusedLogId);
        const BufferList payload{Buffer::copy_from(std::string(kPingPayloadSize, 0))};
        target.has_failed = !co_await target.client.call(wire::kProbe, request, kPingTimeout, payload);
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

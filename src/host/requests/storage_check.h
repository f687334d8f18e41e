#pragma once

#include <map>

#include "base/common/identifiers.h"
#include "base/rpc/client.h"
#include "protocol/host.pb.h"
#include "protocol/storage_check.pb.h"

namespace handoff::host {

// Pings each server once, on a new connection.
Task<Result<wire::PingServersResponse>> ping_servers_once(Runtime& runtime, wire::PingServersRequest request);

// Pings the storage servers that the controller names, on connections of its own.
class StorageCheck {
 public:
  explicit StorageCheck(Runtime& runtime) : runtime_(runtime) {}

  // Starts one ping of each server that has none pending, and forgets the other servers.
  void ping_servers(const google::protobuf::RepeatedPtrField<wire::StorageServer>& servers);
  // Adds the servers whose last ping failed.
  void add_status(wire::HostStatus& status) const;

 private:
  struct Target {
    Target(Runtime& runtime, const Endpoint& endpoint) : client(runtime, endpoint) {}

    rpc::Client client;
    bool has_failed = false;
    TaskScope ping;
  };

  Runtime& runtime_;
  // By server ID and address.
  std::map<std::pair<ServerId, std::string>, Target> targets_;
};

}  // namespace handoff::host

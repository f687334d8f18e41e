#pragma once

#include "base/io/sharded.h"
#include "host/host_shard.h"
#include "protocol/external_migration.pb.h"
#include "protocol/methods/controller_client.h"

namespace handoff::host {

// Answers libvirt's hook. It runs on the shard of `runtime`.
class HookServer {
 public:
  HookServer(Runtime& runtime, const HostOptions& options, wire::ControllerClient& controller,
             Sharded<HostShard>& shards, std::unique_ptr<Listener> listener);

 private:
  Task<Result<rpc::Reply<wire::OfferVmResponse>>> offer_vm(rpc::Call<wire::OfferVmRequest> call);
  Task<Result<rpc::Reply<wire::Empty>>> attach_vm(rpc::Call<wire::AttachVmRequest> call);
  Task<Result<rpc::Reply<wire::Empty>>> pin_vm(rpc::Call<wire::PinVmRequest> call);
  Task<Result<rpc::Reply<wire::DomainStartResponse>>> admit_start(rpc::Call<wire::DomainStartRequest> call);
  Task<Result<rpc::Reply<wire::Empty>>> complete_start(rpc::Call<wire::DomainStartRequest> call);
  Task<Result<rpc::Reply<wire::Empty>>> abandon_start(rpc::Call<wire::DomainStartRequest> call);

  Runtime& runtime_;
  std::string host_name_;
  Sharded<HostShard>& shards_;
  wire::ControllerClient& controller_;
  rpc::Server server_;
};

}  // namespace handoff::host

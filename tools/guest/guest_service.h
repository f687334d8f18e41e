#pragma once

#include "base/io/plain_socket_runtime.h"
#include "base/rpc/server.h"
#include "host/hypervisor/workload/guest_methods.h"
#include "tools/guest/guest.h"

namespace handoff::guest {

// Runs the guests of one shard for a workload driver. Destruction kills them, like the end of the process.
//
// In the simulator, create one on the host's node, outside the Host:
//   GuestService service({runtime, "host-0", &history_sink});
//   CO_RETURN_IF_ERROR(service.listen("unix:/guest.sock"));
// and register workload::create_driver(runtime, "unix:/guest.sock") on each shard of the host.
class GuestService {
 public:
  explicit GuestService(GuestEnvironment environment);

  Result<> listen(const std::string& address);
  size_t get_guest_count() const { return guests_.size(); }

 private:
  using Reply = rpc::Reply<wire::GuestResponse>;
  using GuestHandler = std::function<Task<Result<>>(Guest&, const wire::GuestRequest&, wire::GuestResponse&)>;
  using ChannelHandler = Result<> (Guest::*)(const std::string& address, size_t channel_count);

  void register_guest_handler(const wire::GuestMethod& method, GuestHandler handler);
  // Gives `handler` a new socket address, which is also the response.
  void register_channel_handler(const wire::GuestMethod& method, ChannelHandler handler);
  Task<Result<Reply>> create_guest(wire::CreateGuestRequest request);

  const GuestEnvironment environment_;
  PlainSocketRuntime server_runtime_;
  std::string address_;
  uint64_t memory_socket_count_ = 0;
  // Handlers in progress share ownership.
  std::map<uint64_t, std::shared_ptr<Guest>> guests_;
  rpc::Server server_;
};

}  // namespace handoff::guest

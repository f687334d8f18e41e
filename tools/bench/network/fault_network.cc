#include "tools/bench/network/fault_network.h"

#include "base/uring/event_loop.h"
#include "base/uring/listening_socket.h"

namespace handoff::bench {

struct FaultNetwork::State {
  ProxyContext context;
  ProcessResolver resolve_process;
  TaskScope tasks;

  Task<> accept_connections(std::shared_ptr<uring::ListeningSocket> listener, ProxyTarget target) {
    uring::Ring& ring = uring::EventLoop::get_current().get_ring();
    while (true) {
      uring::ConnectedSocket socket = co_await listener->accept(ring);
      ucred credentials{};
      socklen_t size = sizeof(credentials);
      if (getsockopt(socket.descriptor->get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0) {
        tasks.spawn(forward_connection(context, uring::make_socket_stream(std::move(socket)),
                                       resolve_process(credentials.pid), target));
      }
    }
  }
};

FaultNetwork::FaultNetwork() = default;

Result<std::unique_ptr<FaultNetwork>> FaultNetwork::start(ProcessResolver resolve_process) {
  ASSIGN_OR_RETURN(auto shards, ShardGroup::start({}));
  std::unique_ptr<FaultNetwork> network(new FaultNetwork());
  network->state_.reset(new State{{shards->get_runtime(0).get_network()}, std::move(resolve_process)});
  network->shards_ = std::move(shards);
  return network;
}

FaultNetwork::~FaultNetwork() {
  shards_->run_and_wait(0, [&]() -> Task<> { co_return state_.reset(); });
}

Result<std::string> FaultNetwork::add_proxy(const std::string& socket_path, ProxyTarget target) {
  ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address("unix:" + socket_path));
  ASSIGN_OR_RETURN(const auto listener, uring::ListeningSocket::create(addresses.front()));
  shards_->run_and_wait(0, [&]() -> Task<> {
    co_return state_->tasks.spawn(state_->accept_connections(listener, std::move(target)));
  });
  return listener->get_address();
}

uint64_t FaultNetwork::add_rule(LinkRule rule) {
  return shards_->run_and_wait(
      0, [&]() -> Task<uint64_t> { co_return state_->context.rules.add_rule(std::move(rule)); });
}

void FaultNetwork::remove_rule(uint64_t rule_id) {
  shards_->run_and_wait(0, [&]() -> Task<> { co_return state_->context.rules.remove_rule(rule_id); });
}

DeliveryCounters FaultNetwork::get_counters() {
  return shards_->run_and_wait(0, [&]() -> Task<DeliveryCounters> { co_return state_->context.counters; });
}

LinkByteCounts FaultNetwork::take_delivered_bytes() {
  return shards_->run_and_wait(
      0, [&]() -> Task<LinkByteCounts> { co_return std::exchange(state_->context.delivered_bytes, {}); });
}

}  // namespace handoff::bench

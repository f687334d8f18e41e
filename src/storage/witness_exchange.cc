#include "storage/witness_exchange.h"

#include "base/io/combinators.h"
#include "storage/messages/peer_methods.h"

namespace handoff::storage {

Task<std::optional<wire::Witnesses>> WitnessExchange::report_to_peers(wire::StorageStatus status,
                                                                      std::span<const ShardReport> reports,
                                                                      size_t max_peer_count) {
  std::set<PeerAddress> peer_set;
  for (const ShardReport& report : reports) {
    peer_set.insert(report.peers.begin(), report.peers.end());
  }
  const std::vector<PeerAddress> peers(peer_set.begin(), peer_set.end());
  wire::RecordCountersRequest request;
  request.set_name(status.server().name());
  request.set_server_id(status.server().server_id());
  *request.mutable_witnesses() = status.witnesses();

  std::vector<Task<Result<rpc::Reply<wire::RecordCountersResponse>>>> calls;
  while (calls.size() < std::min(peers.size(), max_peer_count)) {
    const auto& [name, address] = peers[next_peer_index_++ % peers.size()];
    calls.push_back(peers_.get_client({address, 0, {Role::kStorage, name}})
                        .call(wire::kRecordCounters, request, kCallTimeout));
  }
  bool has_answer = peers.empty();
  wire::Witnesses witnesses;
  for (const auto& reply : co_await collect_results(std::move(calls))) {
    if (reply) {
      has_answer = true;
      witnesses.MergeFrom(reply->message.witnesses());
    }
  }
  co_return has_answer ? std::optional(std::move(witnesses)) : std::nullopt;
}

}  // namespace handoff::storage

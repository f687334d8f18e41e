#include "storage/witness_exchange.h"

#include "common/log.h"
#include "io/combinators.h"
#include "protocol/durable_counters.h"
#include "protocol/report_methods.h"
#include "storage/peer_methods.h"

namespace handoff::storage {
namespace {

using wire::CounterList;

CounterList select_counters(std::span<const ShardReport> reports, uint64_t ShardReport::* counter) {
  CounterList counters;
  for (const ShardReport& report : reports) {
    counters.Add(report.*counter);
  }
  return counters;
}

Result<> check_counters(std::string_view witness_name, const CounterList& sent,
                        const CounterList& witnessed) {
  for (int index = 0; index < std::min(sent.size(), witnessed.size()); ++index) {
    if (witnessed[index] > sent[index]) {
      return make_error(ErrorCode::kCorruption,
                        "{} witnessed a rollback: shard_index={} durable_counter={} witnessed_counter={}",
                        witness_name, index, sent[index], witnessed[index]);
    }
  }
  return {};
}

}  // namespace

Task<Result<wire::StorageReportResponse>> WitnessExchange::report_to_controller(
    wire::StorageStatus status, std::span<const ShardReport> reports) {
  if (!has_controller_answered_) {
    *status.mutable_durable_counters() = select_counters(reports, &ShardReport::recovered_counter);
  }
  auto response = co_await controller_.call(wire::kReportStorage, status, kCallTimeout);
  if (!response) {
    log_debug("report to the controller failed: error={}", response.error().message);
    co_return wire::StorageReportResponse();
  }
  has_controller_answered_ = true;
  CO_RETURN_IF_ERROR(
      check_counters("the controller", status.durable_counters(), response->witnessed_counters()));
  if (response->is_quarantined()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the controller has recorded this server_id as quarantined");
  }
  co_return std::move(response);
}

Task<Result<>> WitnessExchange::report_to_peers(wire::StorageServer server,
                                                std::span<const ShardReport> reports, size_t max_peer_count) {
  std::set<PeerAddress> peer_set;
  for (const ShardReport& report : reports) {
    peer_set.insert(report.peers.begin(), report.peers.end());
  }
  const std::vector<PeerAddress> peers(peer_set.begin(), peer_set.end());
  is_awaiting_peer_ &= !peers.empty();
  std::vector<Task<Result<>>> tasks;
  while (tasks.size() < std::min(peers.size(), max_peer_count)) {
    tasks.push_back(report_to_peer(peers[next_peer_index_++ % peers.size()], server, reports));
  }
  return run_all(std::move(tasks));
}

Task<Result<>> WitnessExchange::report_to_peer(PeerAddress peer, wire::StorageServer server,
                                               std::span<const ShardReport> reports) {
  const auto& [name, address] = peer;
  wire::RecordCountersRequest request;
  request.set_name(server.name());
  request.set_server_id(server.server_id());
  request.set_start_id(start_id_);
  *request.mutable_durable_counters() = select_counters(reports, &ShardReport::durable_counter);
  const auto reply = co_await peers_.get_client({address, 0, {Role::kStorage, name}})
                         .call(wire::kRecordCounters, request, kCallTimeout);
  if (!reply) {
    co_return {};
  }
  is_awaiting_peer_ = false;
  co_return check_counters(name, select_counters(reports, &ShardReport::recovered_counter),
                           reply->message.witnessed_counters());
}

}  // namespace handoff::storage

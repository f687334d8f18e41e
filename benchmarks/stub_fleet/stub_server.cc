#include "benchmarks/stub_fleet/stub_server.h"

#include "protocol/limits.h"
#include "protocol/methods/controller_client.h"
#include "protocol/methods/storage_methods.h"
#include "protocol/ownership.pb.h"
#include "tests/support/require_success.h"

namespace handoff::stub {
namespace {

constexpr int kListPageSize = 128;
constexpr Duration kServerReportTimeout = 500ms;

wire::ListLogsResponse list_page(const std::vector<uint64_t>& log_ids, uint64_t after_log_id) {
  wire::ListLogsResponse page;
  for (auto log_id = std::ranges::upper_bound(log_ids, after_log_id);
       log_id != log_ids.end() && page.logs_size() < kListPageSize; ++log_id) {
    wire::LogSummary& summary = *page.add_logs();
    summary.set_log_id(*log_id);
    summary.set_membership_number(1);
    summary.set_promised_epoch(3);
    summary.mutable_last()->set_epoch(3);
    summary.mutable_last()->set_sequence(1);
    *summary.mutable_committed() = summary.last();
    summary.set_live_bytes(kGiB);
    summary.set_address_version_sum(3);
  }
  return page;
}

// Every log reads like the ownership log of a VM whose lease on its first host has expired.
wire::LogResponse describe_replica(const FleetModel& model, uint64_t log_id) {
  wire::OwnershipRecord record;
  record.set_state(wire::OWNERSHIP_STATE_OWNED);
  record.set_host_name(
      fmt::format("host-{}", FleetModel::get_index(log_id) / FleetModel::kLogsPerVm % model.host_count));
  record.set_epoch(3);
  wire::LogResponse response;
  response.set_status(wire::LOG_STATUS_OK);
  response.mutable_stamp()->set_platform(wire::PLATFORM_PHYSICAL);
  wire::ReplicaState& state = *response.mutable_state();
  state.set_promised_epoch(record.epoch());
  state.mutable_last()->set_epoch(record.epoch());
  state.mutable_last()->set_sequence(1);
  *state.mutable_committed() = state.last();
  state.set_metadata(record.SerializeAsString());
  return response;
}

}  // namespace

StubShard::StubShard(Runtime& runtime, const FleetModel& model, size_t server_index,
                     std::vector<uint64_t> log_ids)
    : log_ids_(std::move(log_ids)), server_(runtime) {
  const wire::StorageServer server = model.describe_server(server_index).server();
  using ProbeReply = rpc::Reply<wire::LogResponse>;
  server_.register_handler(
      wire::kProbe, [&model, server_index](rpc::Call<wire::ProbeRequest> call) -> Task<Result<ProbeReply>> {
        co_await model.wait_if_lost(server_index);
        co_return ProbeReply{describe_replica(model, call.message.log_id())};
      });
  using IdentifyReply = rpc::Reply<wire::IdentifyResponse>;
  server_.register_handler(wire::kIdentify,
                           [server_id = server.server_id()](auto /*call*/) -> Task<Result<IdentifyReply>> {
                             IdentifyReply reply;
                             reply.message.set_server_id(server_id);
                             reply.message.set_incarnation(1);
                             co_return reply;
                           });
  using ListReply = rpc::Reply<wire::ListLogsResponse>;
  server_.register_handler(wire::kListLogs,
                           [this](rpc::Call<wire::ListLogsRequest> call) -> Task<Result<ListReply>> {
                             co_return ListReply{list_page(log_ids_, call.message.after_log_id())};
                           });
  test::require_success(server_.listen(server.address()));
}

Task<> send_server_reports(Runtime& runtime, const FleetModel& model, size_t server_index) {
  wire::ControllerClient controller(runtime, model.controller_addresses);
  wire::CatalogWitness catalog;
  co_await sleep_for(Duration(runtime.generate_random() % wire::kReportInterval.count()));
  while (!model.is_lost(server_index)) {
    const TimePoint start_time = get_time();
    wire::StorageStatus status = model.describe_server(server_index);
    *status.mutable_catalog() = catalog;
    const auto response = co_await controller.call(wire::kReportStorage, status, kServerReportTimeout);
    if (response) {
      catalog = response->catalog();
    }
    co_await sleep_until(start_time + (response ? wire::kReportInterval : wire::kReportRetryInterval));
  }
}

}  // namespace handoff::stub

#include "benchmarks/stub_fleet/stub_server.h"

#include "protocol/limits.h"
#include "protocol/methods/controller_client.h"
#include "protocol/methods/storage_methods.h"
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

}  // namespace

StubShard::StubShard(Runtime& runtime, const wire::StorageServer& server, std::vector<uint64_t> log_ids)
    : log_ids_(std::move(log_ids)), server_(runtime) {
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
  while (true) {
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

// Adds a fleet to the catalog of a new cluster whose controllers are stopped, and then runs stubs of its
// hosts and storage servers. It prints "ready", and answers each line of its input with a line of JSON: the
// hosts' statistics since the previous one, and the host of each VM. The line "lose-zone" first makes zone 0
// silent. It ends with its input.

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "api/channel.h"
#include "base/daemon/process_setup.h"
#include "base/io/race.h"
#include "base/runtime/shard_group.h"
#include "benchmarks/stub_fleet/stub_host.h"
#include "benchmarks/stub_fleet/stub_server.h"
#include "controller/catalog/catalog.h"
#include "controller/etcd/etcd_store.h"
#include "controller/state/inventory.h"
#include "tests/support/require_success.h"

namespace handoff::stub {
namespace {

using test::require_success;

// Sets model.cluster_id.
Task<Result<>> commit_records(Runtime& runtime, std::string etcd_endpoint, FleetModel& model) {
  CO_ASSIGN_OR_RETURN(const auto store, controller::connect_to_etcd(runtime, {etcd_endpoint}, std::nullopt));
  const std::string cluster_key = controller::format_key(stored::Cluster());
  CO_ASSIGN_OR_RETURN(const auto entries, co_await store->read_page(cluster_key, cluster_key + '\0'));
  stored::Cluster cluster;
  if (entries.empty() || !cluster.ParseFromString(entries.front().value)) {
    co_return make_error(ErrorCode::kNotFound, "etcd has no cluster: endpoint={}", etcd_endpoint);
  }
  model.cluster_id = cluster.cluster_id();
  const std::vector<controller::Mutation> records = model.list_records();
  controller::LeaderElection election(*store, "stub-fleet", "");
  CO_RETURN_IF_ERROR(co_await election.acquire_leadership(false));
  const auto accept_records = [](const controller::RecordMap&) -> Task<Result<>> { co_return {}; };
  controller::Catalog catalog(runtime, "stub-fleet", election,
                              {controller::Inventory::list_key_prefixes(), accept_records});
  CO_RETURN_IF_ERROR(co_await catalog.load_cache(*store));
  for (bool is_committed = false; !is_committed;) {
    controller::MetadataWriter writer;
    std::ranges::for_each(records, std::bind_front(&controller::MetadataWriter::write, &writer));
    const auto sync_writer = [&]() -> Task<Result<>> {
      co_await writer.sync();
      is_committed = true;
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await race_tasks(catalog.run(writer), sync_writer()));
  }
  co_await election.release_lease();
  co_return {};
}

// Returns the sorted IDs of the logs, by shard index and server index.
std::vector<std::vector<std::vector<uint64_t>>> list_replicas(const FleetModel& model) {
  std::vector log_ids(model.shard_count, std::vector<std::vector<uint64_t>>(model.server_count));
  for (size_t log_index = 0; log_index < model.get_log_count(); ++log_index) {
    const uint64_t log_id = FleetModel::make_id(log_index);
    for (const size_t server_index : model.list_member_indexes(log_index)) {
      log_ids[log_id % model.shard_count][server_index].push_back(log_id);
    }
  }
  for (auto& servers : log_ids) {
    std::ranges::for_each(servers, std::ranges::sort);
  }
  return log_ids;
}

// The stubs of one event loop would otherwise be slower than the controller.
constexpr size_t kHostLoopCount = 4;

using EventLoops = std::vector<std::unique_ptr<ShardGroup>>;

// Calls visit_host(host_index, runtime) on the event loop of each host, one at a time.
void visit_hosts(const FleetModel& model, const EventLoops& loops,
                 const std::function<void(size_t, Runtime&)>& visit_host) {
  for (size_t loop_index = 0; loop_index < loops.size(); ++loop_index) {
    loops[loop_index]->run_and_wait(0, [&]() -> Task<> {
      // Adjacent hosts are drained together.
      for (size_t host_index = loop_index; host_index < model.host_count; host_index += loops.size()) {
        visit_host(host_index, loops[loop_index]->get_runtime(0));
      }
      co_return;
    });
  }
}

nlohmann::json take_description(const FleetModel& model, const EventLoops& loops, StubHost::List& hosts) {
  std::vector<size_t> host_indexes(model.get_vm_count(), SIZE_MAX);
  StubHost::Statistics total;
  visit_hosts(model, loops, [&](size_t host_index, Runtime& /*runtime*/) {
    for (const size_t vm_index : hosts[host_index]->list_running_vm_indexes()) {
      host_indexes[vm_index] = host_index;
    }
    const StubHost::Statistics statistics = hosts[host_index]->take_statistics();
    total.completed_migration_count += statistics.completed_migration_count;
    total.layout_update_count += statistics.layout_update_count;
    total.failed_report_count += statistics.failed_report_count;
    total.max_lease_gap = std::max(total.max_lease_gap, statistics.max_lease_gap);
    total.restart_count += statistics.restart_count;
    total.max_restart_delay = std::max(total.max_restart_delay, statistics.max_restart_delay);
  });
  return {{"completed_migration_count", total.completed_migration_count},
          {"layout_update_count", total.layout_update_count},
          {"failed_report_count", total.failed_report_count},
          {"max_lease_gap_seconds", to_seconds(total.max_lease_gap)},
          {"restart_count", total.restart_count},
          {"max_restart_delay_seconds", to_seconds(total.max_restart_delay)},
          {"host_indexes", host_indexes}};
}

[[noreturn]] void run_fleet(FleetModel& model, const std::string& etcd_endpoint) {
  EventLoops host_loops(kHostLoopCount);
  std::ranges::generate(host_loops, [] { return require_success(ShardGroup::start({})); });
  const auto server_loops = require_success(ShardGroup::start({.shard_count = model.shard_count}));
  require_success(server_loops->run_and_wait(
      0, [&] { return commit_records(server_loops->get_runtime(0), etcd_endpoint, model); }));

  auto log_ids = list_replicas(model);
  std::deque<StubShard> shards;
  for (size_t shard_index = 0; shard_index < model.shard_count; ++shard_index) {
    server_loops->run_and_wait(shard_index, [&]() -> Task<> {
      for (size_t index = 0; index < model.server_count; ++index) {
        shards.emplace_back(server_loops->get_runtime(shard_index), model, index,
                            std::move(log_ids[shard_index][index]));
      }
      co_return;
    });
  }
  TaskScope server_reports;
  server_loops->run_and_wait(0, [&]() -> Task<> {
    for (size_t index = 0; index < model.server_count; ++index) {
      server_reports.spawn(send_server_reports(server_loops->get_runtime(0), model, index));
    }
    co_return;
  });
  StubHost::List hosts(model.host_count);
  visit_hosts(model, host_loops, [&](size_t host_index, Runtime& runtime) {
    hosts[host_index] = std::make_unique<StubHost>(runtime, model, host_index, hosts);
  });
  std::cout << "ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    if (line == "lose-zone") {
      model.zone_loss_time = server_loops->run_and_wait(0, []() -> Task<TimePoint> { co_return get_time(); });
    }
    std::cout << take_description(model, host_loops, hosts) << '\n' << std::flush;
  }
  // Each stub would have to be destroyed on its own event loop.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace handoff::stub

int main(int argc, char** argv) {
  using namespace handoff;
  stub::FleetModel model;
  std::string etcd_endpoint;
  CLI::App app;
  app.add_option("--hosts", model.host_count)->required()->check(CLI::Range(1, 20'000));
  app.add_option("--servers", model.server_count)->required()->check(CLI::Range(3, 20'000));
  app.add_option("--host-memory-gib", model.host_memory_gib);
  app.add_flag("--zones", model.has_zones);
  app.add_flag("--aged-witnesses", model.has_aged_witnesses);
  app.add_option("--etcd-endpoint", etcd_endpoint)->required();
  app.add_option("--controllers", model.controller_addresses)->required();
  CLI11_PARSE(app, argc, argv);
  api::select_system_resolver();
  set_log_level(LogLevel::kError);
  test::require_success(daemon::prepare_process());
  stub::run_fleet(model, etcd_endpoint);
}

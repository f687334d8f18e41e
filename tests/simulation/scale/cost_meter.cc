#include "tests/simulation/scale/cost_meter.h"

#include "base/common/units.h"
#include "tests/simulation/scale/heap.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {
namespace {

double get_metric(const MetricsSnapshot& metrics, const std::string& name) {
  return metrics.get_families().at(name).samples.at({}).value;
}

struct Counters {
  double heartbeat_count = 0;
  double etcd_transaction_count = 0;
  uint64_t etcd_written_bytes = 0;
  Duration time{};
};

Counters read_counters(Fleet& fleet) {
  Counters counters{
      .etcd_transaction_count = get_metric(fleet.controllers.get_controller(0).collect_metrics(),
                                           "handoff_controller_etcd_transactions_total"),
      .etcd_written_bytes = fleet.controllers.get_store().get_written_bytes(),
      .time = fleet.simulation.get_elapsed_time()};
  for (size_t index = 0; index < fleet.storage.get_server_count(); ++index) {
    counters.heartbeat_count +=
        get_metric(fleet.storage.collect_metrics(index), "handoff_storage_heartbeats_total");
  }
  return counters;
}

size_t count_sockets(const std::vector<Node*>& nodes) {
  size_t socket_count = 0;
  for (Node* node : nodes) {
    socket_count += node->get_sockets().get_socket_count();
  }
  return socket_count;
}

std::string kill_and_format_freed_size(const std::vector<Node*>& nodes) {
  const int64_t initial_size = get_heap_size();
  std::ranges::for_each(nodes, &Node::kill);
  return format_size(std::max<int64_t>(0, initial_size - get_heap_size()) / nodes.size());
}

}  // namespace

// The compiler calls this in each basic block of a build with -fsanitize-coverage=trace-pc.
[[clang::no_sanitize("coverage")]] void count_block() __asm__("__sanitizer_cov_trace_pc");
void count_block() { ++executed_block_count; }

void measure_step(Fleet& fleet, std::string_view step_name, const std::function<void()>& step) {
  const Counters before = read_counters(fleet);
  const std::map<std::string, const CpuUsage*> usage_by_role{
      {"controller", &fleet.controllers.get_node(0).cpu_usage.emplace()},
      {"server", &fleet.storage.get_node(0).cpu_usage.emplace()},
      {"host", &fleet.hosts.back().get_node().cpu_usage.emplace()}};
  step();
  const Counters after = read_counters(fleet);
  const double seconds = to_seconds(after.time - before.time);
  fmt::print(
      "{}: simulated_seconds={:.2f} etcd_transactions={} etcd_written={} heartbeats_per_second={:.0f} "
      "storage_sockets={} controller_sockets={}",
      step_name, seconds, after.etcd_transaction_count - before.etcd_transaction_count,
      format_size(after.etcd_written_bytes - before.etcd_written_bytes),
      (after.heartbeat_count - before.heartbeat_count) / seconds, count_sockets(fleet.storage.get_nodes()),
      count_sockets(fleet.controllers.get_nodes()));
  for (const auto& [role, usage] : usage_by_role) {
    fmt::print(" {0}_cpu_ms={1:.0f} {0}_max_iteration_ms={2:.1f}", role, to_milliseconds(usage->total_time),
               to_milliseconds(usage->max_iteration_time));
    if (usage->block_count > 0) {
      fmt::print(" {}_blocks={}", role, usage->block_count);
    }
  }
  fmt::print("\n");
  std::fflush(stdout);
}

void measure_memory(Fleet& fleet) {
  uint64_t etcd_size = 0;
  for (const auto& [key, value] : fleet.controllers.get_store().create_backup()) {
    etcd_size += key.size() + value.size();
  }
  fmt::print("memory: etcd_records={}", format_size(etcd_size));
  fmt::print(" controller={}", kill_and_format_freed_size(fleet.controllers.get_nodes()));
  fmt::print(" server={}", kill_and_format_freed_size(fleet.storage.get_nodes()));
  fmt::print(" host={}\n", kill_and_format_freed_size(fleet.get_host_nodes()));
}

}  // namespace handoff::sim

// Measures RPC over one loopback connection between two shards, and the accuracy of link emulation.

#include <google/protobuf/wrappers.pb.h>

#include "base/common/units.h"
#include "base/emulation/shaped_network.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "base/metrics/histogram.h"
#include "base/rpc/client_pool.h"
#include "base/rpc/server.h"
#include "base/runtime/shard_group.h"
#include "tests/support/require_success.h"

namespace handoff::test {
namespace {

using Checksum = google::protobuf::UInt32Value;

// Returns the CRC32C of the payload, continued from the request's value.
constexpr rpc::Method<Checksum, Checksum> kComputeChecksum{1, "benchmark.checksum", {Role::kHost}};
constexpr Duration kMeasurementDuration = 1s;

struct Workload {
  size_t payload_size = 0;
  size_t concurrency = 1;
  size_t connection_count = 1;
};

// The workloads run at the same time, on separate connections.
struct Scenario {
  std::vector<Workload> workloads;
  uint64_t link_bandwidth = 0;
  Duration link_delay = 0s;
};

Task<Result<rpc::Reply<Checksum>>> handle_checksum(rpc::Call<Checksum> call) {
  call.message.set_value(compute_crc32c(call.payload.as_span(), call.message.value()));
  co_return rpc::Reply<Checksum>{std::move(call.message)};
}

Task<Result<>> send_calls(Runtime& runtime, rpc::Client& client, size_t payload_size, Histogram& latencies) {
  const Buffer payload = Buffer::allocate_zeroed(payload_size);
  Checksum request;
  request.set_value(runtime.generate_random());
  const uint32_t expected_crc = compute_crc32c(payload.as_span(), request.value());
  for (TimePoint now = get_time(), deadline = now + kMeasurementDuration; now < deadline;) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call(kComputeChecksum, request, 10s, {payload}));
    HANDOFF_CHECK(reply.message.value() == expected_crc, "payload_size={}", payload_size);
    const TimePoint start_time = std::exchange(now, get_time());
    latencies.record(now - start_time);
  }
  co_return {};
}

Task<Result<>> measure_workload(Runtime& runtime, Endpoint endpoint, Workload workload) {
  rpc::ClientPool pool(runtime);
  Histogram latencies;
  std::vector<Task<Result<>>> senders;
  for (size_t index = 0; index < workload.concurrency; ++index) {
    rpc::Client& client = pool.get_client(endpoint, index % workload.connection_count);
    senders.push_back(send_calls(runtime, client, workload.payload_size, latencies));
  }
  const TimePoint start_time = get_time();
  CO_RETURN_IF_ERROR(co_await run_all(std::move(senders)));
  const double call_rate = latencies.get_count() / to_seconds(get_time() - start_time);
  fmt::print("  payload={} concurrency={} connections={} calls_per_s={:.0f} throughput={} p50={} p99={}\n",
             format_size(workload.payload_size), workload.concurrency, workload.connection_count, call_rate,
             format_bandwidth(call_rate * workload.payload_size),
             format_duration(latencies.get_duration_quantile(0.5)),
             format_duration(latencies.get_duration_quantile(0.99)));
  co_return {};
}

void run_scenario(const Scenario& scenario) {
  fmt::print("link_bandwidth={} link_delay={}\n", format_bandwidth(scenario.link_bandwidth),
             format_duration(scenario.link_delay));
  const auto group = require_success(ShardGroup::start({.shard_count = 2}));
  daemon::ShapedLink link(scenario.link_bandwidth, scenario.link_delay);
  daemon::ShapedRuntime shaped_runtimes[] = {{group->get_runtime(0), link}, {group->get_runtime(1), link}};
  const auto get_runtime = [&](size_t index) -> Runtime& {
    return scenario.link_bandwidth > 0 ? shaped_runtimes[index] : group->get_runtime(index);
  };

  std::optional<rpc::Server> server;
  const std::string address = group->run_and_wait(1, [&]() -> Task<std::string> {
    server.emplace(get_runtime(1)).register_handler(kComputeChecksum, handle_checksum);
    co_return require_success(server->listen("127.0.0.1:0"));
  });
  require_success(group->run_and_wait(0, [&] {
    std::vector<Task<Result<>>> measurements;
    measurements.reserve(scenario.workloads.size());
    for (const Workload& workload : scenario.workloads) {
      measurements.push_back(measure_workload(get_runtime(0), {address, 1}, workload));
    }
    return run_all(std::move(measurements));
  }));
  group->run_and_wait(1, [&]() -> Task<> { co_return server.reset(); });
}

void run_benchmark() {
  for (const Workload workload : {Workload{0, 1}, {0, 128}, {4 * kKiB, 1}, {4 * kKiB, 128}, {kMiB, 8}}) {
    run_scenario({.workloads = {workload}});
  }
  for (const uint64_t bandwidth : {40 * kMiB, 200 * kMiB, 1 * kGiB}) {
    run_scenario({{Workload{kMiB, 32, 16}, Workload{}}, bandwidth, 250us});
  }
}

}  // namespace
}  // namespace handoff::test

int main() { handoff::test::run_benchmark(); }

// Measures timers, connection setup, and a loopback peer connection between two shards with and without TLS.

#include <cstring>
#include <ctime>

#include "base/common/sizes.h"
#include "base/io/stream_reader.h"
#include "base/metrics/histogram.h"
#include "base/runtime/shard_group.h"
#include "tests/support/test_authority.h"

namespace handoff::test {
namespace {

constexpr Duration kMeasurementDuration = 1s;
constexpr size_t kReplySize = 64;

// One round is `write_count` writes of `write_size` bytes. The reply repeats the round's last bytes.
struct Workload {
  size_t write_size;
  size_t write_count;
};

Task<> serve_rounds(std::unique_ptr<Listener> listener, Workload workload) {
  const auto stream = require_success(co_await listener->accept());
  const Buffer request = Buffer::allocate(workload.write_size);
  for (size_t count = 1; co_await fill_buffer(*stream, request); ++count) {
    if (count % workload.write_count == 0) {
      require_success(co_await stream->write_all({request.slice(request.size() - kReplySize, kReplySize)}));
    }
  }
}

Task<Histogram> measure_rounds(Network& network, std::string address, Workload workload) {
  const auto stream = require_success(co_await network.connect_to_peer({address, 1, {Role::kHost, ""}}));
  const Buffer request = Buffer::allocate_zeroed(workload.write_size);
  const Buffer expected_reply = request.slice(request.size() - kReplySize, kReplySize);
  const Buffer reply = Buffer::allocate(kReplySize);
  Histogram durations;
  const TimePoint deadline = get_time() + kMeasurementDuration;
  for (uint64_t round = 0; get_time() < deadline; ++round) {
    std::memcpy(expected_reply.data(), &round, sizeof(round));
    const TimePoint start = get_time();
    for (size_t index = 0; index < workload.write_count; ++index) {
      require_success(co_await stream->write_all({request}));
    }
    require_success(co_await fill_buffer(*stream, reply));
    durations.record(get_time() - start);
    HANDOFF_CHECK(reply.as_string_view() == expected_reply.as_string_view(), "round={}", round);
  }
  co_return durations;
}

Task<Histogram> measure_timer_lateness() {
  Histogram lateness;
  for (const TimePoint end = get_time() + kMeasurementDuration; get_time() < end;) {
    const TimePoint deadline = get_time() + 200us;
    co_await sleep_until(deadline);
    lateness.record(get_time() - deadline);
  }
  co_return lateness;
}

std::string format_quantiles(const Histogram& durations) {
  return fmt::format("p50_us={:.1f} p99_us={:.1f}", durations.get_quantile(0.5) / 1e3,
                     durations.get_quantile(0.99) / 1e3);
}

void run_workload(const std::optional<security::TlsFiles>& tls, Workload workload) {
  const auto group = require_success(ShardGroup::start({.shard_count = 2, .tls = tls}));
  TaskScope server_scope;
  const std::string address = group->run_and_wait(1, [&]() -> Task<std::string> {
    auto listener = require_success(group->get_runtime(1).get_network().listen_for_peers("127.0.0.1:0"));
    std::string bound_address = listener->get_address();
    server_scope.spawn(serve_rounds(std::move(listener), workload));
    co_return bound_address;
  });
  const Histogram durations = group->run_and_wait(
      0, [&] { return measure_rounds(group->get_runtime(0).get_network(), address, workload); });
  group->run_and_wait(1, [&]() -> Task<> { co_return server_scope.cancel_all(); });
  const double byte_count = durations.get_count() * workload.write_count * workload.write_size;
  fmt::print("tls={} write_size={} write_count={} {} gb_per_s={:.2f}\n", tls.has_value(), workload.write_size,
             workload.write_count, format_quantiles(durations), byte_count / durations.get_sum());
}

Task<Histogram> measure_connections(Network& network, bool should_resume) {
  const auto listener = require_success(network.listen_for_peers("127.0.0.1:0"));
  Histogram durations;
  for (const TimePoint end = get_time() + kMeasurementDuration; get_time() < end;) {
    const TimePoint start = get_time();
    const auto client =
        require_success(co_await network.connect_to_peer({listener->get_address(), 0, {Role::kHost, ""}}));
    const auto server = require_success(co_await listener->accept());
    durations.record(get_time() - start);
    if (should_resume) {
      // The client gets its ticket with the first read.
      require_success(co_await server->write_all({Buffer::allocate_zeroed(1)}));
      require_success(co_await client->read_some(Buffer::allocate(1)));
    }
  }
  co_return durations;
}

// The CPU time is that of both sides.
void run_connections(const std::optional<security::TlsFiles>& tls, bool should_resume) {
  const auto group = require_success(ShardGroup::start({.tls = tls}));
  const std::clock_t start = std::clock();
  const Histogram durations = group->run_and_wait(
      0, [&] { return measure_connections(group->get_runtime(0).get_network(), should_resume); });
  fmt::print("tls={} resumed={} connect {} cpu_us={:.0f}\n", tls.has_value(), should_resume,
             format_quantiles(durations),
             1e6 * (std::clock() - start) / CLOCKS_PER_SEC / durations.get_count());
}

void run_benchmark() {
  const TestAuthority authority;
  const security::TlsFiles tls = authority.issue_files({Role::kHost, "host-0"});
  run_connections(std::nullopt, false);
  run_connections(tls, false);
  run_connections(tls, true);
  for (const Workload workload : {Workload{64, 1}, Workload{4 * kKiB, 1}, Workload{kMiB, 64}}) {
    run_workload(std::nullopt, workload);
    run_workload(tls, workload);
  }
  const auto group = require_success(ShardGroup::start({}));
  fmt::print("timer lateness: {}\n", format_quantiles(group->run_and_wait(0, measure_timer_lateness)));
}

}  // namespace
}  // namespace handoff::test

int main() { handoff::test::run_benchmark(); }

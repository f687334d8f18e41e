#include "hypervisor/qemu/memory_transfer.h"

#include "common/sizes.h"
#include "hypervisor/qemu/memory_convergence.h"

namespace handoff::qemu {
namespace {

constexpr Duration kProgressInterval = 100ms;
// QEMU answers no command while it waits for the disk requests of a stopped guest, and it may do so before
// it reports the stop.
constexpr Duration kMinProgressTimeout = 1s;
// Nor does it answer while it starts to log dirty pages, which takes longer with more RAM.
constexpr Duration kSetupTimeout = 30s;
// QEMU's default is 128 MiB/s.
constexpr uint64_t kUnlimitedBytesPerSecond = 1 * kTiB;
constexpr Duration kMaxEventAge = 1min;
constexpr size_t kRelayBufferSize = 256 * kKiB;

MemoryProgress parse_progress(const Json& status) {
  return {.pass_number = get_integer(status, "/ram/dirty-sync-count"),
          .transferred_bytes = get_integer(status, "/ram/transferred"),
          .dirty_bytes_per_second =
              get_integer(status, "/ram/dirty-pages-rate") * get_integer(status, "/ram/page-size"),
          .throttle_percentage = get_integer(status, "/cpu-throttle-percentage")};
}

// QEMU stamps events with the wall clock, which may step.
TimePoint get_event_time(const Json& event) {
  const Duration wall_time =
      get_integer(event, "/timestamp/seconds") * 1s + get_integer(event, "/timestamp/microseconds") * 1us;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - wall_time;
  return get_time() - std::clamp<Duration>(age, 0s, kMaxEventAge);
}

// Returns only with an error, which may be the end of `input`.
Task<Result<>> copy_stream(Stream& input, Stream& output) {
  Buffer buffer;
  while (true) {
    if (buffer.size() < kRelayBufferSize / 2) {
      buffer = Buffer::allocate(kRelayBufferSize);
    }
    CO_ASSIGN_OR_RETURN(const size_t size, co_await input.read_some(buffer));
    CO_RETURN_IF_ERROR(co_await output.write_all(BufferList(1, buffer.slice(0, size))));
    buffer = buffer.slice(size, buffer.size() - size);
  }
}

}  // namespace

Task<Result<>> enable_capabilities(QmpClient& monitor, std::vector<std::string> names) {
  // Without return-path, the source reports success even if the destination rejects the device state.
  names.insert(names.end(), {"events", "return-path"});
  Json arguments;
  for (const std::string& name : names) {
    arguments["capabilities"].push_back({{"capability", name}, {"state", true}});
  }
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("migrate-set-capabilities", std::move(arguments)));
  co_return {};
}

Task<Result<>> MemoryTransfer::copy_until_switchover(Future<TimePoint> stop_time) {
  stop_time_ = std::move(stop_time);
  MemoryConvergence convergence(options_.pause_deadline, options_.converge_timeout, get_time());
  CO_RETURN_IF_ERROR(co_await start_migration(convergence.get_downtime_limit()));
  while (!co_await switchover_reached_.wait_until(get_time() + kProgressInterval)) {
    const Duration progress_timeout =
        is_active_ ? std::max(kMinProgressTimeout, options_.pause_deadline) : kSetupTimeout;
    CO_ASSIGN_OR_RETURN(const Json status,
                        co_await monitor_.execute_command("query-migrate", Json::object(), progress_timeout));
    if (stop_time_.is_ready()) {
      break;
    }
    const Duration previous_limit = convergence.get_downtime_limit();
    CO_RETURN_IF_ERROR(convergence.record_progress(parse_progress(status), get_time()));
    if (convergence.get_downtime_limit() != previous_limit) {
      CO_RETURN_IF_ERROR(co_await set_downtime_limit(convergence.get_downtime_limit()));
    }
  }
  co_return co_await switchover_reached_.wait();
}

Task<Result<>> MemoryTransfer::send_final_pass() {
  if (!completed_.is_ready()) {
    has_started_final_pass_ = true;
    CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-continue", {{"state", "pre-switchover"}}));
  }
  co_return co_await completed_.wait();
}

void MemoryTransfer::handle_event(const Json& event) {
  const std::string name = get_string(event, "/event");
  const std::string status = name == "MIGRATION" ? get_string(event, "/data/status") : "";
  // A guest that a disk error had already stopped gets no STOP event.
  if (name == "STOP" || status == "pre-switchover") {
    stop_time_.set_value(get_event_time(event));
  }
  if (status == "active") {
    is_active_ = true;
  } else if (status == "pre-switchover") {
    switchover_reached_.set_value({});
  } else if (status == "completed") {
    completed_.set_value({});
  } else if (status == "failed" || status == "cancelled") {
    const std::string cause = relay_error_ ? ": " + relay_error_->message : "";
    report_failure({ErrorCode::kUnavailable, "QEMU's memory transfer ended as " + status + cause});
  }
}

Task<Result<>> MemoryTransfer::start_migration(Duration downtime_limit) {
  CO_RETURN_IF_ERROR(co_await enable_capabilities(
      monitor_, std::vector<std::string>{"pause-before-switchover", "auto-converge"}));
  const uint64_t limit = options_.max_bytes_per_second;
  const Json parameters{
      {"max-bandwidth", limit == 0 ? kUnlimitedBytesPerSecond : std::min(limit, kUnlimitedBytesPerSecond)},
      {"cpu-throttle-increment", 20}};
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", parameters));
  CO_RETURN_IF_ERROR(co_await set_downtime_limit(downtime_limit));
  relays_.spawn(relay_connection());
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate", {{"uri", listener_->get_address()}}));
  co_return {};
}

Task<Result<>> MemoryTransfer::set_downtime_limit(Duration downtime_limit) {
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters",
                                                       {{"downtime-limit", downtime_limit / 1ms}}));
  co_return {};
}

Task<> MemoryTransfer::relay_connection() {
  Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
  if (!stream) {
    co_return report_failure(stream.error());
  }
  local_stream_ = std::move(*stream);
  relays_.spawn(relay_bytes(*local_stream_, *options_.memory_stream));
  relays_.spawn(relay_bytes(*options_.memory_stream, *local_stream_));
}

// QEMU decides whether the end of the stream is a failure.
Task<> MemoryTransfer::relay_bytes(Stream& input, Stream& output) {
  const Result<> result = co_await copy_stream(input, output);
  relay_error_ = relay_error_.value_or(result.error());
  local_stream_->close();
}

void MemoryTransfer::report_failure(const Error& error) {
  switchover_reached_.set_value(Failure(error));
  completed_.set_value(Failure(error));
}

}  // namespace handoff::qemu

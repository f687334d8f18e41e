#include "hypervisor/qemu/memory_transfer.h"

#include "common/sizes.h"

namespace handoff::qemu {
namespace {

constexpr Duration kProgressInterval = 100ms;
// QEMU's default is 128 MiB/s.
constexpr uint64_t kUnlimitedBytesPerSecond = 1 * kTiB;
constexpr Duration kMaxEventAge = 1min;
// A freeze is reported at most this much too short.
constexpr Duration kFreezeProbeInterval = 10ms;
// If QEMU sends nothing for longer, it is synchronizing its dirty bitmap or waiting for its bandwidth limit.
constexpr Duration kMaxSendGap = 1ms;
constexpr size_t kRelayBufferSize = 256 * kKiB;
constexpr Duration kReadAheadInterval = 5ms;
constexpr size_t kMaxReadAheadSize = 16 * kMiB;
// QEMU's timer needs 5 s without a synchronization.
constexpr Duration kMinTimerSynchronizationAge = 4s;
constexpr Duration kMinBlockedFreezeDuration = 30ms;

MemoryProgress parse_progress(const Json& status, Duration send_duration) {
  const uint64_t page_size = get_integer(status, "/ram/page-size");
  return {.sync_count = get_integer(status, "/ram/dirty-sync-count"),
          .copied_bytes =
              (get_integer(status, "/ram/normal") + get_integer(status, "/ram/duplicate")) * page_size,
          .remaining_bytes = get_integer(status, "/ram/remaining"),
          .send_duration = send_duration,
          .dirty_bytes_per_second = get_integer(status, "/ram/dirty-pages-rate") * page_size,
          .throttle_percentage = get_integer(status, "/cpu-throttle-percentage")};
}

// QEMU stamps events with the wall clock, which may step.
TimePoint get_event_time(const Json& event) {
  const Duration wall_time =
      get_integer(event, "/timestamp/seconds") * 1s + get_integer(event, "/timestamp/microseconds") * 1us;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - wall_time;
  return get_time() - std::clamp<Duration>(age, 0s, kMaxEventAge);
}

}  // namespace

Task<Result<>> copy_stream(Stream& input, Stream& output, Duration& busy_duration,
                           std::function<bool()> should_read_ahead) {
  Buffer buffer;
  BufferList unwritten;
  const auto read_chunk = [&]() -> Task<Result<>> {
    if (buffer.size() < kRelayBufferSize / 2) {
      buffer = Buffer::allocate(kRelayBufferSize);
    }
    CO_ASSIGN_OR_RETURN(const size_t size, co_await input.read_some(buffer));
    unwritten.push_back(buffer.slice(0, size));
    buffer = buffer.slice(size, buffer.size() - size);
    co_return {};
  };
  while (true) {
    const TimePoint read_time = get_time();
    if (unwritten.empty()) {
      CO_RETURN_IF_ERROR(co_await read_chunk());
    }
    const TimePoint start_time = std::max(read_time, get_time() - kMaxSendGap);
    const Future<Result<>> written;
    TaskScope scope;
    scope.spawn([&output, written, chunks = std::exchange(unwritten, {})]() mutable -> Task<> {
      written.set_value(co_await output.write_all(std::move(chunks)));
    });
    while (!co_await written.wait_until(get_time() + kReadAheadInterval)) {
      if (!should_read_ahead()) {
        continue;
      }
      if (get_total_size(unwritten) >= kMaxReadAheadSize) {
        co_return make_error(ErrorCode::kTimeout, "QEMU does not answer while its memory stream is blocked");
      }
      CO_RETURN_IF_ERROR(co_await read_chunk());
    }
    CO_RETURN_IF_ERROR(co_await written.wait());
    busy_duration += get_time() - start_time;
  }
}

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

Task<Result<>> MemoryTransfer::copy_until_switchover(Future<TimePoint> stop_time, Duration freeze_timeout) {
  stop_time_ = std::move(stop_time);
  has_started_ = true;
  MemoryConvergence convergence(options_.pause_deadline, options_.converge_timeout,
                                options_.max_bytes_per_second, get_time());
  CO_RETURN_IF_ERROR(co_await start_migration(convergence));
  freeze_probe_.spawn(measure_freezes());
  while (!co_await switchover_reached_.wait_until(get_time() + kProgressInterval)) {
    CO_ASSIGN_OR_RETURN(const Json status,
                        co_await monitor_.execute_command("query-migrate", Json::object(), freeze_timeout));
    if (stop_time_.is_ready()) {
      break;
    }
    const Duration previous_limit = convergence.get_downtime_limit();
    const MemoryProgress progress = parse_progress(status, send_duration_);
    throttle_duration_ = get_throttle_duration(progress.throttle_percentage);
    record_interruption(throttle_duration_);
    CO_RETURN_IF_ERROR(convergence.record_progress(progress, get_time()));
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
  if (!has_started_) {
    return;
  }
  const std::string name = get_string(event, "/event");
  const std::string status = name == "MIGRATION" ? get_string(event, "/data/status") : "";
  // A guest that a disk error had already stopped gets no STOP event.
  if ((name == "STOP" || status == "pre-switchover") && !stop_time_.is_ready()) {
    record_stop(get_event_time(event));
  }
  const bool is_later_pass = name == "MIGRATION_PASS" && get_integer(event, "/data/pass") > 1;
  if (is_later_pass) {
    synchronization_time_ = get_event_time(event);
  }
  if (is_single_pass_ && is_later_pass && !has_started_final_pass_) {
    report_failure(
        {ErrorCode::kFailedPrecondition,
         "QEMU did not stop the guest after one pass, so its copy of the RAM may lack writes; boot "
         "the guest under QEMU 9.0 or later, or with accelerator kvm"});
  } else if (name == "SUSPEND") {
    // After a final pass, QEMU 10 crashes if it resumes such a guest, and QEMU 7.2 never starts it.
    report_failure({ErrorCode::kFailedPrecondition, "the guest suspended itself during the memory copy"});
  } else if (status == "active") {
    activated_.set_value(true);
  } else if (status == "pre-switchover") {
    switchover_reached_.set_value({});
  } else if (status == "completed") {
    completed_.set_value({});
  } else if (status == "failed" || status == "cancelled") {
    const std::string cause = relay_error_ ? ": " + relay_error_->message : "";
    report_failure({ErrorCode::kUnavailable, "QEMU's memory transfer ended as " + status + cause});
  }
}

// QEMU's global lock, which its monitor needs, also blocks the guest's timers, interrupts and devices.
Task<> MemoryTransfer::measure_freezes() {
  while (!stop_time_.is_ready()) {
    const TimePoint start_time = options_.interruptions->start_time.emplace(get_time());
    std::ignore = co_await monitor_.execute_command("query-status", Json::object(), kNoCommandTimeout);
    options_.interruptions->start_time.reset();
    if (get_time() - start_time > kFreezeProbeInterval) {
      record_interruption(get_time() - start_time + throttle_duration_);
    }
    co_await sleep_for(kFreezeProbeInterval);
  }
}

// After the first pass, a timer of QEMU 10 synchronizes the dirty bitmap with the global lock held. It waits
// for the migration thread, which may be blocked in a write to the stream.
bool MemoryTransfer::may_stream_freeze_guest() const {
  return !stop_time_.is_ready() && synchronization_time_ <= get_time() - kMinTimerSynchronizationAge &&
         monitor_.get_response_delay() >= kMinBlockedFreezeDuration;
}

void MemoryTransfer::record_interruption(Duration duration) const {
  options_.interruptions->longest_duration = std::max(options_.interruptions->longest_duration, duration);
}

// The pause and its deadline start when QEMU ceased to answer: it reports the stop only after it has stopped
// its devices, and its last synchronization also waits for a throttled vCPU.
void MemoryTransfer::record_stop(TimePoint event_time) {
  freeze_probe_.cancel_all();
  std::optional<TimePoint>& start_time = options_.interruptions->start_time;
  const TimePoint freeze_time = std::min(start_time.value_or(event_time), event_time);
  start_time = freeze_time - throttle_duration_;
  stop_time_.set_value(freeze_time);
}

Task<Result<>> MemoryTransfer::start_migration(const MemoryConvergence& convergence) {
  CO_RETURN_IF_ERROR(co_await enable_capabilities(
      monitor_, std::vector<std::string>{"pause-before-switchover", "auto-converge"}));
  const uint64_t limit = options_.max_bytes_per_second;
  const Json parameters{
      {"max-bandwidth", limit == 0 ? kUnlimitedBytesPerSecond : std::min(limit, kUnlimitedBytesPerSecond)},
      {"cpu-throttle-increment", 20},
      {"max-cpu-throttle", convergence.get_max_throttle_percentage()}};
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", parameters));
  CO_RETURN_IF_ERROR(co_await set_downtime_limit(convergence.get_downtime_limit()));
  CO_ASSIGN_OR_RETURN(local_stream_, co_await monitor_.open_stream("memory"));
  relays_.spawn(relay_bytes(*local_stream_, *options_.memory_stream, send_duration_));
  relays_.spawn(relay_bytes(*options_.memory_stream, *local_stream_, receive_duration_));
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate", {{"uri", "fd:memory"}}));
  co_return {};
}

// With a limit of 0, QEMU stops the guest when the first pass ends.
Task<Result<>> MemoryTransfer::set_downtime_limit(Duration downtime_limit) {
  const Json parameters{{"downtime-limit", is_single_pass_ ? 0 : downtime_limit / 1ms}};
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", parameters));
  co_return {};
}

// QEMU decides whether the end of the stream is a failure.
Task<> MemoryTransfer::relay_bytes(Stream& input, Stream& output, Duration& busy_duration) {
  const Result<> result = co_await copy_stream(input, output, busy_duration, [&] {
    return &input == local_stream_.get() && may_stream_freeze_guest();
  });
  relay_error_ = relay_error_.value_or(result.error());
  local_stream_->close();
}

void MemoryTransfer::report_failure(const Error& error) {
  switchover_reached_.set_value(Failure(error));
  completed_.set_value(Failure(error));
}

}  // namespace handoff::qemu

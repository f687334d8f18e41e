#include "host/hypervisor/qemu/transfer/memory_transfer.h"

#include "base/common/units.h"

namespace handoff::qemu {
namespace {

constexpr Duration kProgressInterval = 100ms;
constexpr Duration kCopyMeasurementInterval = 1s;
// QEMU's lowest value. It stops a vCPU for 0.1 ms at a time.
constexpr uint64_t kIdleThrottlePercentage = 1;
constexpr Duration kMaxEventAge = 1min;
// A freeze is reported at most this much too short.
constexpr Duration kFreezeProbeInterval = 10ms;
constexpr Duration kReadAheadPollInterval = 5ms;
// QEMU's timer needs 5 s without a synchronization.
constexpr Duration kMinTimerSynchronizationAge = 4s;
constexpr Duration kMinBlockedFreezeDuration = 30ms;
// QEMU cannot pause a copy, and 0 is unlimited.
constexpr uint64_t kHeldBytesPerSecond = 64 * kKiB;
// A migration that libvirt has silently given up blocks the VM's other operations until then.
constexpr Duration kMaxExternalStartTimeout = 2min;
// QEMU's default.
constexpr uint64_t kDefaultMultifdChannelCount = 2;
// From this version on, `cont` restores the run state suspended.
constexpr uint64_t kSuspendedMigrationMajorVersion = 9;

Failure make_suspension_error() {
  return make_error(ErrorCode::kFailedPrecondition, "the guest suspended itself during the memory copy");
}

hypervisor::MemorySample parse_sample(const Json& status, const wire::MemoryUsage& usage) {
  const uint64_t page_size = get_integer(status, "/ram/page-size");
  const uint64_t copied_bytes =
      (get_integer(status, "/ram/normal") + get_integer(status, "/ram/duplicate")) * page_size;
  const uint64_t dirty_rate = get_integer(status, "/ram/dirty-pages-rate") * page_size;
  const bool is_first_pass = copied_bytes < get_integer(status, "/ram/total");
  const uint64_t throttle_percentage = get_integer(status, "/cpu-throttle-percentage");
  return {.sync_count = get_integer(status, "/ram/dirty-sync-count"),
          .copied_bytes = copied_bytes,
          .remaining_bytes = get_integer(status, "/ram/remaining"),
          .dirty_bytes_per_second =
              is_first_pass || dirty_rate == 0 ? usage.dirty_bytes_per_second() : dirty_rate,
          .throttle_percentage = throttle_percentage > kIdleThrottlePercentage ? throttle_percentage : 0};
}

// QEMU decides when to throttle: after two periods of at least 1 s in which the guest dirtied more than half
// of what was sent. These parameters make each such decision apply the policy's value. With a downtime limit
// of 0, QEMU stops the guest when the first pass ends.
Json make_limits(const hypervisor::MemoryConvergence& convergence, CopyMode mode) {
  const uint64_t percentage = std::max(convergence.get_throttle_percentage(), kIdleThrottlePercentage);
  return {{"downtime-limit", mode == CopyMode::kSinglePass ? 0 : convergence.get_downtime_limit() / 1ms},
          {"cpu-throttle-initial", percentage},
          {"max-cpu-throttle", percentage},
          {"cpu-throttle-increment", 99}};
}

// QEMU stamps events with the wall clock, which may step.
TimePoint get_event_time(const Json& event) {
  const Duration wall_time =
      get_integer(event, "/timestamp/seconds") * 1s + get_integer(event, "/timestamp/microseconds") * 1us;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - wall_time;
  return get_time() - std::clamp<Duration>(age, 0s, kMaxEventAge);
}

}  // namespace

Task<Result<>> configure_channels(QmpClient& monitor, uint32_t channel_count, bool may_throttle) {
  // A destination must read a qcow2 image's metadata only after the commit, when its cache is current.
  // The commit confirms the load instead of the return path, which version 0.2.0 of handoff-host enabled.
  // See start_final_pass for the pause.
  const std::map<std::string, bool> capabilities{{"events", true},
                                                 {"auto-converge", may_throttle},
                                                 {"late-block-activate", true},
                                                 {"multifd", channel_count > 1},
                                                 {"pause-before-switchover", true},
                                                 {"return-path", false}};
  Json arguments;
  for (const auto& [name, is_enabled] : capabilities) {
    arguments["capabilities"].push_back({{"capability", name}, {"state", is_enabled}});
  }
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("migrate-set-capabilities", std::move(arguments)));
  if (channel_count > 1) {
    // Older machine types default to detection by the main thread.
    const Json parameters{{"multifd-channels", channel_count - 1}, {"zero-page-detection", "multifd"}};
    CO_RETURN_IF_ERROR(co_await monitor.execute_command("migrate-set-parameters", parameters));
  }
  co_return {};
}

Task<Result<bool>> query_capability(QmpClient& monitor, std::string name) {
  CO_ASSIGN_OR_RETURN(
      const Json capabilities,
      co_await monitor.execute_command("query-migrate-capabilities", Json::object(), kNoCommandTimeout));
  co_return std::ranges::count(get_array(capabilities), Json({{"capability", name}, {"state", true}})) != 0;
}

MemoryTransfer::MemoryTransfer(QmpClient& monitor, MemoryMeter& meter, std::unique_ptr<Listener> listener,
                               hypervisor::PrecopyOptions options, CopyMode mode, uint64_t qemu_major_version)
    : monitor_(monitor),
      meter_(meter),
      listener_(std::move(listener)),
      options_(std::move(options)),
      mode_(mode),
      qemu_major_version_(qemu_major_version) {
  measurements_.spawn(meter_.measure_periodically(kCopyMeasurementInterval));
}

Task<Result<>> MemoryTransfer::copy_memory(Future<TimePoint> stop_time, Duration freeze_timeout) {
  stop_time_ = std::move(stop_time);
  has_started_ = true;
  convergence_.emplace(options_, meter_.get_total_bytes(), meter_.get_usage(), get_time());
  Json limits = make_limits(*convergence_, mode_);
  if (is_external()) {
    CO_RETURN_IF_ERROR(co_await wait_for_external_start(limits));
    convergence_.emplace(options_, meter_.get_total_bytes(), meter_.get_usage(), get_time());
  } else {
    CO_RETURN_IF_ERROR(co_await start_migration(limits));
  }
  freeze_probe_.spawn(measure_freezes());
  freeze_probe_.spawn(control_read_ahead());
  while (!co_await completed_.wait_until(get_time() + kProgressInterval) && !stop_time_.is_ready()) {
    CO_ASSIGN_OR_RETURN(const Json status,
                        co_await monitor_.execute_command("query-migrate", Json::object(), freeze_timeout));
    if (stop_time_.is_ready()) {
      break;
    }
    if (const std::optional<Error> error = options_.memory_link->get_error()) {
      co_return make_error(ErrorCode::kUnavailable, "QEMU's memory transfer failed: {}", error->message);
    }
    if (is_external()) {
      CO_RETURN_IF_ERROR(co_await set_external_hold(
          options_.memory_link->report_external_copy(get_integer(status, "/ram/transferred"))));
    }
    const hypervisor::MemorySample sample = parse_sample(status, meter_.get_usage());
    throttle_duration_ = hypervisor::get_throttle_duration(sample.throttle_percentage);
    record_interruption(throttle_duration_);
    CO_RETURN_IF_ERROR(record_sample(sample));
    if (convergence_->get_progress().pass_count() > 1) {
      measurements_.cancel_all();
    }
    // A client of libvirt, such as Nova, may have raised the downtime limit above the pause deadline.
    if (Json new_limits = make_limits(*convergence_, mode_); new_limits != limits || is_external()) {
      limits = std::move(new_limits);
      CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", limits, freeze_timeout));
    }
  }
  co_return co_await completed_.wait();
}

Result<> MemoryTransfer::record_sample(const hypervisor::MemorySample& sample) {
  Result<> result = convergence_->record_sample(sample, get_time());
  if (!result && convergence_->get_progress().has_diverged() && mode_ == CopyMode::kEmulatedWithoutThrottle &&
      !is_external()) {
    result.error().message += "; only the next attempt throttles this emulated guest";
  }
  return result;
}

Result<> MemoryTransfer::check_guest_stopped() const {
  if (has_guest_resumed_) {
    return make_error(ErrorCode::kUnavailable, "QEMU resumed the guest during the switchover");
  }
  return {};
}

wire::MemoryProgress MemoryTransfer::get_progress() const {
  wire::MemoryProgress progress = convergence_ ? convergence_->get_progress() : wire::MemoryProgress();
  progress.set_total_bytes(meter_.get_total_bytes());
  progress.set_sent_bytes(options_.memory_link->get_statistics().sent_bytes);
  if (!convergence_) {
    progress.set_remaining_bytes(meter_.get_usage().populated_bytes());
    progress.set_dirty_bytes_per_second(meter_.get_usage().dirty_bytes_per_second());
  } else if (completed_.is_ready()) {
    progress.set_remaining_bytes(0);
  }
  return progress;
}

void MemoryTransfer::handle_event(const Json& event) {
  if (!has_started_) {
    return;
  }
  const std::string name = get_string(event, "/event");
  const std::string status = name == "MIGRATION" ? get_string(event, "/data/status") : "";
  if (name == "STOP" && is_client_pause_allowed_ && !stop_time_.is_ready()) {
    const TimePoint event_time = get_event_time(event);
    unclassified_stop_time_ = std::min(options_.interruptions->start_time.value_or(event_time), event_time);
    tasks_.spawn(classify_stop());
  } else if ((name == "STOP" || status == "pre-switchover") && !stop_time_.is_ready()) {
    // A guest that a disk error or a client had already stopped gets no STOP event.
    record_stop(unclassified_stop_time_.value_or(get_event_time(event)));
  } else if (name == "RESUME" && client_pause_time_ && !stop_time_.is_ready()) {
    record_interruption(get_time() - *std::exchange(client_pause_time_, std::nullopt));
  }
  const bool is_later_pass = name == "MIGRATION_PASS" && get_integer(event, "/data/pass") > 1;
  if (is_later_pass) {
    if (has_unsafe_timer_ && synchronization_time_ <= get_time() - kMinTimerSynchronizationAge &&
        !has_started_final_pass()) {
      completed_.set_value(make_error(ErrorCode::kFailedPrecondition,
                                      "a later pass took over {}, so the emulator's copy of the RAM may lack "
                                      "writes; repeat the migration{}",
                                      format_duration(kMinTimerSynchronizationAge),
                                      is_external() ? " without --auto-converge" : ""));
    }
    synchronization_time_ = get_event_time(event);
    // Unless the guest is busy, the remaining passes take milliseconds.
    options_.memory_link->request_switchover();
  }
  if (status == "device" || status == "completed") {
    final_pass_started_.set_value(true);
  }
  has_guest_resumed_ |= name == "RESUME" && stop_time_.is_ready();
  // A single pass synchronizes at its start and in the final pass. QEMU 8 and 11.1 start another pass
  // instead.
  if (mode_ == CopyMode::kSinglePass && is_later_pass && !has_started_final_pass()) {
    completed_.set_value(
        make_error(ErrorCode::kFailedPrecondition,
                   "QEMU did not stop the guest after one pass, so its copy of the RAM may lack writes; boot "
                   "the guest under QEMU 9.0 or later, or with accelerator kvm"));
  } else if (name == "SUSPEND") {
    handle_suspension();
  } else if (status == "pre-switchover") {
    switchover_reached_.set_value(true);
  } else if (status == "setup") {
    set_up_.set_value(true);
  } else if (status == "active") {
    activated_.set_value(true);
  } else if (status == "completed") {
    completed_.set_value({});
  } else if (status == "failed" && has_guest_suspended_) {
    completed_.set_value(make_suspension_error());
  } else if (status == "failed" || status == "cancelled") {
    const std::optional<Error> error = options_.memory_link->get_error();
    completed_.set_value(make_error(ErrorCode::kUnavailable, "QEMU's memory transfer ended as {}{}", status,
                                    error ? ": " + error->message : ""));
  }
}

// Only the run state shows who has stopped the guest. QEMU answers once it has flushed the disks.
Task<> MemoryTransfer::classify_stop() {
  const TimePoint stop_time = unclassified_stop_time_.value_or(get_time());
  const Result<Json> status = co_await monitor_.execute_command(
      "query-status", Json::object(),
      std::max<Duration>(stop_time + options_.pause_deadline / 2 - get_time(), 1ms));
  unclassified_stop_time_.reset();
  if (stop_time_.is_ready()) {
    co_return;
  }
  if (status && get_string(*status, "/status") == "paused") {
    client_pause_time_ = stop_time;
  } else {
    record_stop(stop_time);
  }
}

void MemoryTransfer::yank_channels() {
  monitor_.send_out_of_band("yank", {{"instances", Json::array({{{"type", "migration"}}})}});
}

// After a final pass, QEMU 10 crashes if it resumes a suspended guest, and QEMU 7.2 never starts it.
// libvirt starts that pass by itself. If it completes under QEMU 10, only the destination can run the guest.
void MemoryTransfer::handle_suspension() {
  has_guest_suspended_ = true;
  if (!is_external() || qemu_major_version_ < kSuspendedMigrationMajorVersion) {
    completed_.set_value(make_suspension_error());
    return;
  }
  yank_channels();
  tasks_.spawn([this]() -> Task<> {
    // The events that QEMU has sent so far precede the response.
    std::ignore = co_await monitor_.execute_command("query-status", Json::object(), kNoCommandTimeout);
    if (!stop_time_.is_ready()) {
      completed_.set_value(make_suspension_error());
    }
  });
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
  return synchronization_time_ <= get_time() - kMinTimerSynchronizationAge &&
         monitor_.get_response_delay() >= kMinBlockedFreezeDuration;
}

Task<> MemoryTransfer::control_read_ahead() {
  while (!stop_time_.is_ready()) {
    options_.memory_link->set_read_ahead(may_stream_freeze_guest());
    co_await sleep_for(kReadAheadPollInterval);
  }
}

void MemoryTransfer::record_interruption(Duration duration) const {
  options_.interruptions->longest_duration = std::max(options_.interruptions->longest_duration, duration);
}

// The pause and its deadline start when QEMU ceased to answer: it reports the stop only after it has stopped
// its devices, and its last synchronization also waits for a throttled vCPU.
void MemoryTransfer::record_stop(TimePoint event_time) {
  options_.memory_link->set_priority(hypervisor::MemoryPriority::kFinalPass);
  options_.memory_link->set_read_ahead(false);
  freeze_probe_.cancel_all();
  measurements_.cancel_all();
  std::optional<TimePoint>& start_time = options_.interruptions->start_time;
  const TimePoint freeze_time = std::min(start_time.value_or(event_time), event_time);
  start_time = client_pause_time_.value_or(freeze_time - throttle_duration_);
  stop_time_.set_value(freeze_time);
}

Task<Result<>> MemoryTransfer::start_migration(Json parameters) {
  if (options_.memory_link->get_channel_count() == 0) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the destination's handoff-host is too old to accept memory channels");
  }
  CO_RETURN_IF_ERROR(co_await configure_channels(monitor_, options_.memory_link->get_channel_count(),
                                                 mode_ != CopyMode::kEmulatedWithoutThrottle));
  has_unsafe_timer_ = mode_ == CopyMode::kEmulatedWithThrottle;
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", std::move(parameters)));
  if (listener_) {
    tasks_.spawn(accept_channels());
  } else {
    CO_ASSIGN_OR_RETURN(auto stream, co_await monitor_.open_stream("memory"));
    options_.memory_link->add_channel(std::move(stream));
  }
  tasks_.spawn(start_final_pass());
  const Json arguments{{"uri", listener_ ? listener_->get_address() : "fd:memory"}};
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate", arguments));
  co_return {};
}

// QEMU waits after the stop, so every event that must prevent the final pass has arrived by then.
Task<> MemoryTransfer::start_final_pass() {
  co_await switchover_reached_.wait();
  if (const Result<> check = options_.check_final_pass(); !check) {
    completed_.set_value(check);
  }
  if (!completed_.is_ready()) {
    final_pass_started_.set_value(true);
    // It fails only if the migration has ended, which an event reports.
    std::ignore = co_await monitor_.execute_command("migrate-continue", {{"state", "pre-switchover"}});
  }
}

Task<Result<>> MemoryTransfer::wait_for_external_start(Json parameters) {
  // An earlier handoff may have changed it. Unless its client gives a number, libvirt sets it on neither
  // side.
  parameters["multifd-channels"] = kDefaultMultifdChannelCount;
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", std::move(parameters)));
  options_.external_copy_allowed.value_or(Future<bool>()).set_value(true);
  if (const Duration timeout = std::min(options_.converge_timeout, kMaxExternalStartTimeout);
      !co_await set_up_.wait_until(get_time() + timeout)) {
    co_return make_error(ErrorCode::kTimeout, "libvirt did not start to copy the memory within {}",
                         format_duration(timeout));
  }
  CO_RETURN_IF_ERROR(co_await set_external_hold(options_.memory_link->report_external_copy(0)));
  if (mode_ == CopyMode::kEmulatedWithoutThrottle || mode_ == CopyMode::kEmulatedWithThrottle) {
    // The events that QEMU sends before its response may already show a long pass.
    has_unsafe_timer_ = true;
    CO_ASSIGN_OR_RETURN(has_unsafe_timer_, co_await query_capability(monitor_, "auto-converge"));
  }
  co_return {};
}

// The final pass has no bandwidth limit.
Task<Result<>> MemoryTransfer::set_external_hold(bool should_hold) {
  if (should_hold == saved_bandwidth_.has_value()) {
    co_return {};
  }
  const Json limit{
      {"max-bandwidth", std::exchange(saved_bandwidth_, std::nullopt).value_or(kHeldBytesPerSecond)}};
  if (should_hold) {
    CO_ASSIGN_OR_RETURN(const Json parameters, co_await monitor_.execute_command("query-migrate-parameters"));
    saved_bandwidth_ = get_integer(parameters, "/max-bandwidth");
  }
  CO_RETURN_IF_ERROR(co_await monitor_.execute_command("migrate-set-parameters", limit));
  co_return {};
}

Task<> MemoryTransfer::accept_channels() {
  for (uint32_t index = 0; index < options_.memory_link->get_channel_count(); ++index) {
    Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
    if (!stream) {
      co_return completed_.set_value(Failure(stream.error()));
    }
    options_.memory_link->add_channel(std::move(*stream));
  }
}

}  // namespace handoff::qemu

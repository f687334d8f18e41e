#include "tools/guest/guest.h"

#include <cmath>

#include "base/common/log.h"
#include "base/memory/checksum.h"

namespace handoff::guest {
namespace {

using checker::EventKind;
using checker::hash_words;
using checker::Operation;
using checker::Purpose;
using checker::Request;

constexpr double kMaxBacklogCount = 4096;
// The oldest arrivals are dropped in batches, to keep the history of an overloaded guest small.
constexpr double kDropBatchCount = 256;
constexpr uint32_t kMaxInitialDirtyQueueDepth = 8;
constexpr Duration kMaxGuestTime = std::chrono::years(30);
constexpr Duration kMemoryStatusInterval = 100ms;

int64_t get_nanoseconds() { return get_time().time_since_epoch().count(); }

uint32_t hash_name(const std::string& name) { return compute_crc32c(std::as_bytes(std::span(name))); }

bool have_write_conflict(const Request& first, const Request& second) {
  return first.is_mutation() && second.is_mutation() && first.disk_index == second.disk_index &&
         first.first_sector < second.get_end_sector() && second.first_sector < first.get_end_sector();
}

bool is_state_valid(const wire::GuestState& state, const wire::CreateGuestRequest& config) {
  return state.boot_id() != checker::kImageBootId && state.next_arrival_load() >= 0 &&
         state.memory_page_write_count() >= 0 && state.memory_page_write_count() < 0x1p63 &&
         state.guest_time_ns() >= 0 && Duration(state.guest_time_ns()) < kMaxGuestTime &&
         state.next_flush_time_ns() >= 0 && Duration(state.next_flush_time_ns()) < kMaxGuestTime &&
         std::cmp_less(std::max(state.sequential_disk_index(), state.last_write_disk_index()),
                       config.disks_size()) &&
         state.last_write_offset() % kSectorSize == 0 &&
         state.last_write_offset() < config.disks(static_cast<int>(state.last_write_disk_index())).size();
}

}  // namespace

Guest::Guest(const GuestEnvironment& environment, wire::CreateGuestRequest config)
    : environment_(environment),
      config_(std::move(config)),
      generator_(config_),
      load_curve_(config_.spec()),
      memory_(config_.spec()) {}

Task<Result<>> Guest::start() {
  for (const wire::GuestDisk& disk : config_.disks()) {
    CO_RETURN_IF_ERROR(co_await disks_.connect_disk(environment_.runtime.get_network(), disk, [this, &disk] {
      terminate(fmt::format("the NBD connection of disk {} closed", disk.name()));
    }));
  }
  CO_RETURN_IF_ERROR(check_phase(Phase::kConnecting, "start"));
  phase_ = Phase::kIncoming;
  if (config_.has_boot_epoch()) {
    initialize_state();
    start_running();
  }
  co_return {};
}

Result<> Guest::listen_for_memory(const std::string& address, size_t channel_count) {
  RETURN_IF_ERROR(check_phase(Phase::kIncoming, "receive the RAM of"));
  if (memory_receiver_) {
    return make_error(ErrorCode::kAlreadyExists, "the guest already receives RAM: vm={}", config_.vm_name());
  }
  ASSIGN_OR_RETURN(auto listener, listen_for_channels(address, channel_count));
  memory_receiver_.emplace(memory_, std::move(listener), channel_count);
  return {};
}

Result<> Guest::start_memory_copy(const std::string& address, size_t channel_count) {
  RETURN_IF_ERROR(check_phase(Phase::kRunning, "send the RAM of"));
  cancel_memory_copy();
  ASSIGN_OR_RETURN(auto listener, listen_for_channels(address, channel_count));
  memory_sender_ = std::make_shared<MemorySender>(
      memory_, state_.boot_id(), [this] { return static_cast<uint64_t>(get_page_write_count()); },
      std::move(listener), channel_count);
  return {};
}

Task<Result<wire::MemoryCopyStatus>> Guest::wait_for_memory_copy(Duration downtime_limit,
                                                                 uint32_t throttle_percentage) {
  const std::shared_ptr<MemorySender> sender = memory_sender_;
  if (!sender) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the guest sends no RAM: vm={}", config_.vm_name());
  }
  set_memory_throttle(std::min(throttle_percentage, 100U));
  co_return co_await sender->wait_until_converged(downtime_limit, get_time() + kMemoryStatusInterval);
}

Result<Duration> Guest::stop() {
  RETURN_IF_ERROR(check_phase(Phase::kRunning, "stop"));
  state_.set_memory_page_write_count(get_page_write_count() +
                                     memory_.count_page_writes(config_.spec().final_pass_bytes()));
  phase_ = Phase::kStopped;
  if (memory_sender_) {
    memory_sender_->start_final_pass();
  }
  dispatcher_.cancel_all();
  state_.set_guest_time_ns(get_guest_time().count());
  const int64_t stall_ns = stalls_.get_stall_duration(get_nanoseconds());
  record_event({.kind = EventKind::kStop, .stall_ns = stall_ns});
  return Duration(stall_ns);
}

Task<Result<wire::GuestState>> Guest::save_state() {
  if (memory_sender_) {
    CO_RETURN_IF_ERROR(co_await memory_sender_->wait_until_finished());
  }
  while (phase_ == Phase::kStopped && !in_flight_requests_.empty()) {
    co_await changed_.wait();
  }
  CO_RETURN_IF_ERROR(check_phase(Phase::kStopped, "save"));
  co_return state_;
}

Task<Result<>> Guest::load_state(wire::GuestState state) {
  if (!is_state_valid(state, config_)) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid guest state: vm={} state={{{}}}",
                         config_.vm_name(), state.ShortDebugString());
  }
  if (memory_receiver_) {
    CO_RETURN_IF_ERROR(co_await memory_receiver_->wait_until_loaded(
        state.boot_id(), static_cast<uint64_t>(state.memory_page_write_count())));
  }
  CO_RETURN_IF_ERROR(check_phase(Phase::kIncoming, "load"));
  state_ = std::move(state);
  phase_ = Phase::kStopped;
  co_return {};
}

Task<Result<>> Guest::resume() {
  cancel_memory_copy();
  if (phase_ == Phase::kStopped) {
    if (incomplete_probe_count_ == 0) {
      unsent_probes_ = generator_.generate_resume_probes(state_);
      incomplete_probe_count_ = unsent_probes_.size();
    }
    start_running();
  }
  while (phase_ == Phase::kRunning && incomplete_probe_count_ > 0) {
    co_await changed_.wait();
  }
  co_return check_phase(Phase::kRunning, "resume");
}

void Guest::terminate(std::string reason) {
  if (phase_ == Phase::kRunning && is_initial_dirty_done()) {
    drop_arrivals(get_backlog_count());
  }
  if (std::exchange(phase_, Phase::kExited) == Phase::kExited) {
    return;
  }
  dispatcher_.cancel_all();
  requests_.cancel_all();
  cancel_memory_copy();
  if (memory_receiver_) {
    memory_receiver_->cancel();
  }
  record_event({.kind = EventKind::kExit});
  exit_reason_.set_value(std::move(reason));
  changed_.notify_all();
}

std::string Guest::format_status() const {
  return fmt::format(
      "vm={} host={} state={} boot_id={:016x} requests={} in_flight={} errors={} initial_dirty={}\n",
      config_.vm_name(), environment_.host_name, get_phase_name(), state_.boot_id(), state_.next_counter(),
      in_flight_requests_.size(), error_count_, is_initial_dirty_done() ? "done" : "writing");
}

std::string_view Guest::get_phase_name() const {
  constexpr std::string_view kNames[] = {"connecting", "incoming", "stopped", "running", "exited"};
  return kNames[static_cast<size_t>(phase_)];
}

Result<> Guest::check_phase(Phase expected_phase, std::string_view operation) const {
  if (phase_ != expected_phase) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot {} the guest: vm={} state={}", operation,
                      config_.vm_name(), get_phase_name());
  }
  return {};
}

void Guest::initialize_state() {
  Runtime& runtime = environment_.runtime;
  state_.set_boot_id(runtime.generate_random() | 1);
  state_.set_boot_epoch(config_.boot_epoch());
  const uint64_t seed = config_.spec().has_seed() ? config_.spec().seed() : runtime.generate_random();
  state_.set_seed(hash_words(seed, hash_name(config_.vm_name())));
  // The bursts of different VMs are out of phase.
  const Duration guest_time(state_.seed() % load_curve_.get_period().count());
  state_.set_guest_time_ns(guest_time.count());
  state_.set_next_arrival_load(load_curve_.get_load(guest_time));
  advance_arrival();
}

void Guest::start_running() {
  if (environment_.history != nullptr && !recorder_) {
    checker::CopyInfo copy{.vm_name = config_.vm_name(),
                           .host_name = environment_.host_name,
                           .boot_id = state_.boot_id(),
                           .boot_epoch = state_.boot_epoch(),
                           .first_counter = state_.next_counter()};
    for (const wire::GuestDisk& disk : config_.disks()) {
      copy.disks.push_back({disk.name(), disk.volume_id(), disk.base_size()});
    }
    recorder_.emplace(*environment_.history, std::move(copy));
  }
  phase_ = Phase::kRunning;
  page_write_count_time_ = get_time();
  guest_time_origin_ = get_time() - Duration(state_.guest_time_ns());
  dispatcher_.spawn(dispatch_requests());
  changed_.notify_all();
}

bool Guest::is_initial_dirty_done() const {
  return state_.initial_dirty_index() >= generator_.get_initial_dirty_request_count() &&
         in_flight_initial_dirty_count_ == 0;
}

Result<std::unique_ptr<Listener>> Guest::listen_for_channels(const std::string& address,
                                                             size_t channel_count) const {
  if (channel_count == 0 || memory_.get_page_count() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a memory copy needs channels and RAM: channel_count={} page_count={}", channel_count,
                      memory_.get_page_count());
  }
  return environment_.runtime.get_network().listen(address);
}

double Guest::get_page_write_count() const {
  const double seconds = phase_ == Phase::kRunning ? to_seconds(get_time() - page_write_count_time_) : 0;
  return state_.memory_page_write_count() + memory_.count_page_writes(config_.spec().memory_dirty_rate()) *
                                                seconds * (100 - throttle_percentage_) / 100;
}

void Guest::set_memory_throttle(uint32_t percentage) {
  state_.set_memory_page_write_count(get_page_write_count());
  page_write_count_time_ = get_time();
  throttle_percentage_ = percentage;
}

void Guest::cancel_memory_copy() {
  if (const auto sender = std::exchange(memory_sender_, nullptr)) {
    sender->cancel();
    set_memory_throttle(0);
  }
}

Task<> Guest::dispatch_requests() {
  while (!is_initial_dirty_done()) {
    submit_resume_probes();
    submit_initial_dirty_writes();
    co_await changed_.wait();
    state_.set_next_arrival_load(load_curve_.get_load(get_guest_time()));
  }
  while (true) {
    submit_resume_probes();
    const TimePoint flush_time = submit_flushes();
    const TimePoint arrival_time = submit_arrivals();
    co_await changed_.wait_until(std::min(flush_time, arrival_time));
  }
}

void Guest::submit_resume_probes() {
  std::erase_if(unsent_probes_, [this](const Request& request) { return try_submit_request(request); });
}

void Guest::submit_initial_dirty_writes() {
  while (state_.initial_dirty_index() < generator_.get_initial_dirty_request_count() &&
         in_flight_requests_.size() < std::min(config_.spec().queue_depth(), kMaxInitialDirtyQueueDepth) &&
         try_submit_request(generator_.generate_initial_dirty_write(state_.initial_dirty_index()))) {
    state_.set_initial_dirty_index(state_.initial_dirty_index() + 1);
    ++in_flight_initial_dirty_count_;
  }
}

// Flushes all disks together, regardless of the queue depth.
TimePoint Guest::submit_flushes() {
  if (!state_.has_next_flush_time_ns() || in_flight_flush_count_ > 0) {
    return kNoDeadline;
  }
  const TimePoint scheduled_time = guest_time_origin_ + Duration(state_.next_flush_time_ns());
  const Duration delay = get_time() - scheduled_time;
  if (delay < 0s) {
    return scheduled_time;
  }
  state_.clear_next_flush_time_ns();
  in_flight_flush_count_ = config_.disks_size();
  for (int index = 0; index < config_.disks_size(); ++index) {
    try_submit_request({.operation = Operation::kFlush,
                        .disk_index = static_cast<uint16_t>(index),
                        .queue_delay_ns = delay.count()});
  }
  return kNoDeadline;
}

// The backlog is implicit: it is the arrivals between next_arrival_load and the current time.
TimePoint Guest::submit_arrivals() {
  if (const double excess_count = get_backlog_count() - kMaxBacklogCount; excess_count > 0) {
    drop_arrivals(excess_count + kDropBatchCount);
  }
  while (config_.spec().requests_per_second() > 0 &&
         in_flight_requests_.size() < config_.spec().queue_depth()) {
    const TimePoint scheduled_time = get_next_arrival_time();
    const Duration delay = get_time() - scheduled_time;
    if (delay < 0s) {
      return scheduled_time;
    }
    auto [request, sequential_offset] = generator_.generate_arrival(state_);
    request.queue_delay_ns = delay.count();
    if (!try_submit_request(request)) {
      break;
    }
    if (sequential_offset) {
      state_.set_sequential_disk_index(request.disk_index);
      state_.set_sequential_offset(*sequential_offset);
    }
    advance_arrival();
  }
  return kNoDeadline;
}

TimePoint Guest::get_next_arrival_time() const {
  const TimePoint time = guest_time_origin_ + load_curve_.get_guest_time(state_.next_arrival_load());
  if (config_.spec().arrival_tick_ns() == 0) {
    return time;
  }
  // The ticks of different hosts are out of phase.
  const uint64_t shifted_ns = time.time_since_epoch().count() + hash_name(environment_.host_name);
  return time + Duration(align_up(shifted_ns, config_.spec().arrival_tick_ns()) - shifted_ns);
}

double Guest::get_backlog_count() const {
  return std::ceil(load_curve_.get_load(get_guest_time()) - state_.next_arrival_load());
}

void Guest::drop_arrivals(double count) {
  if (count > 0) {
    state_.set_next_arrival_load(state_.next_arrival_load() + count);
    record_event({.kind = EventKind::kDrop, .dropped_count = static_cast<uint64_t>(count)});
  }
}

void Guest::advance_arrival() {
  state_.set_arrival_index(state_.arrival_index() + 1);
  const double fraction = Random(~state_.seed(), state_.arrival_index()).generate_fraction();
  state_.set_next_arrival_load(state_.next_arrival_load() - std::log1p(-fraction));
}

bool Guest::try_submit_request(const Request& request) {
  if (request.is_mutation() && std::ranges::any_of(in_flight_requests_, [&](const auto& entry) {
        return have_write_conflict(entry.second, request);
      })) {
    return false;
  }
  const uint64_t counter = state_.next_counter();
  state_.set_next_counter(counter + 1);
  in_flight_requests_.emplace(counter, request);
  stalls_.record_submission(request.operation, get_nanoseconds());
  record_event({.kind = EventKind::kSubmit, .request = request});
  requests_.spawn(run_request(request, counter));
  return true;
}

Task<> Guest::run_request(Request request, uint64_t counter) {
  auto runs = co_await disks_.execute_request(request, state_.boot_id(), counter);
  if (runs) {
    record_event({.kind = EventKind::kComplete, .counter = counter, .runs = std::move(*runs)});
  } else {
    record_event({.kind = EventKind::kFail, .counter = counter});
    if (error_count_++ == 0) {
      log_warning("first failed guest request: vm={} counter={} error={}", config_.vm_name(), counter,
                  runs.error().message);
    }
  }
  in_flight_requests_.erase(counter);
  stalls_.record_completion(request.operation, get_nanoseconds());
  if (runs && request.is_mutation()) {
    handle_acknowledged_write(request);
  }
  if (request.operation == Operation::kFlush) {
    --in_flight_flush_count_;
  } else if (request.purpose == Purpose::kInitialDirty) {
    --in_flight_initial_dirty_count_;
  } else if (request.purpose == Purpose::kResumeProbe && --incomplete_probe_count_ == 0 &&
             phase_ == Phase::kRunning) {
    record_event({.kind = EventKind::kPauseEnd});
  }
  changed_.notify_all();
}

void Guest::handle_acknowledged_write(const Request& request) {
  if (request.operation == Operation::kWrite) {
    state_.set_last_write_disk_index(request.disk_index);
    state_.set_last_write_offset(request.first_sector * kSectorSize);
  }
  const Duration flush_interval(config_.spec().flush_interval_ns());
  if (request.purpose == Purpose::kWorkload && flush_interval > 0s && !state_.has_next_flush_time_ns()) {
    const Duration guest_time =
        phase_ == Phase::kRunning ? get_guest_time() : Duration(state_.guest_time_ns());
    // Each VM has its own phase.
    const Duration phase(hash_words(state_.seed(), 0) % flush_interval.count());
    state_.set_next_flush_time_ns(
        (guest_time + flush_interval - (guest_time + phase) % flush_interval).count());
  }
}

void Guest::record_event(checker::Event event) {
  if (recorder_) {
    recorder_->record_event(std::move(event));
  }
}

}  // namespace handoff::guest

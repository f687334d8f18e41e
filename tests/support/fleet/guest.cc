#include "tests/support/fleet/guest.h"

#include "host/nbd/uri.h"

namespace handoff::sim {
namespace {

constexpr size_t kBurstRequestCount = 8;
constexpr Duration kMaxBurstInterval = 1500us;
constexpr Duration kMaxStoppedReadInterval = 200ms;
constexpr double kBlockStatusShareOfReads = 0.1;
constexpr double kSequentialShare = 0.3;

}  // namespace

Guest::Guest(Scheduler& scheduler, Runtime& runtime, std::string host_name, VmOracle& vm,
             const std::vector<hypervisor::DiskAttachment>& disks)
    : scheduler_(scheduler), host_name_(std::move(host_name)), vm_(vm) {
  vm.guests.push_back(this);
  vm.on_guest_created();
  for (const hypervisor::DiskAttachment& disk : disks) {
    disks_.emplace_back(runtime.get_network(), nbd::format_uri({disk.export_name, disk.socket_path}), vm,
                        disks_.size(), execution_);
  }
  for (size_t slot = 0; slot < vm.options.queue_depth; ++slot) {
    tasks_.spawn(issue_requests());
  }
  tasks_.spawn(issue_reads_while_stopped());
  if (vm.options.queue_depth > 0) {
    tasks_.spawn(repeat_cache_hit());
  }
}

Guest::~Guest() { std::erase(vm_.guests, this); }

void Guest::boot(uint64_t epoch) {
  execution_ = vm_.record_boot(epoch, host_name_);
  resume();
}

void Guest::start_burst() {
  remaining_burst_count_ = kBurstRequestCount;
  burst_started_.notify_all();
}

Task<ExecutionId> Guest::save_state() {
  if (state_ == State::kRunning) {
    state_ = State::kStopping;
    for (GuestDisk& disk : disks_) {
      disk.set_accepts_failures(vm_.options.can_repeat_requests);
    }
  }
  while (in_flight_count_ > 0 || state_ != State::kStopping) {
    co_await request_completed_.wait();
  }
  state_ = State::kSaved;
  for (GuestDisk& disk : disks_) {
    disk.set_accepts_failures(false);
  }
  tasks_.spawn(issue_reads_while_stopped());
  co_return execution_;
}

void Guest::load_state(ExecutionId saved) {
  execution_ = saved;
  vm_.on_state_loaded(host_name_);
}

void Guest::resume() {
  if (state_ == State::kIncoming || state_ == State::kSaved) {
    execution_ = vm_.record_resume(execution_);
  }
  if (state_ == State::kIncoming && execution_.resume_count > 1 && vm_.is_latest_execution(execution_)) {
    vm_.on_migrated();
  }
  if (state_ != State::kExited) {
    state_ = State::kRunning;
    if (vm_.is_latest_execution(execution_)) {
      vm_.last_host_name = host_name_;
    }
    start_burst();
    vm_.check_single_execution();
  }
}

void Guest::set_run_deadline(TimePoint deadline) {
  was_fenced_ = was_fenced();
  run_deadline_ = deadline;
  vm_.check_single_execution();
}

void Guest::exit(bool is_guest_shutdown) {
  const Executor::Activation activation(executor_);
  state_ = State::kExited;
  tasks_.cancel_all();
  exit_.set_value({is_guest_shutdown, "injected exit"});
}

Future<bool> Guest::spawn(Task<> task) {
  const Executor::Activation activation(executor_);
  Future<bool> completed;
  tasks_.spawn([completed, owned = std::move(task)]() mutable -> Task<> {
    co_await owned;
    completed.set_value(true);
  });
  return completed;
}

Task<> Guest::issue_requests() {
  while (true) {
    const bool is_burst = remaining_burst_count_ > 0;
    remaining_burst_count_ -= is_burst ? 1 : 0;
    const Duration interval =
        scheduler_.generate_duration(is_burst ? kMaxBurstInterval : vm_.options.max_request_interval);
    co_await burst_started_.wait_until(is_running() ? get_time() + interval : kNoDeadline);
    if (!is_running()) {
      continue;
    }
    const Duration start_time = scheduler_.get_elapsed_time();
    ++in_flight_count_;
    co_await issue_random_request();
    --in_flight_count_;
    request_completed_.notify_all();
    ++vm_.completed_request_count;
    vm_.max_request_latency = std::max(vm_.max_request_latency, scheduler_.get_elapsed_time() - start_time);
  }
}

Task<> Guest::issue_reads_while_stopped() {
  const State initial_state = state_;
  for (Duration max_interval = kMaxBurstInterval; vm_.options.reads_while_stopped && state_ == initial_state;
       max_interval = std::min(max_interval * 5 / 4, kMaxStoppedReadInterval)) {
    GuestDisk& disk = select_disk();
    co_await (state_ == State::kIncoming ? disk.read_unchecked(select_range(disk))
                                         : disk.read(select_range(disk)));
    co_await sleep_for(scheduler_.generate_duration(max_interval));
  }
}

// Without storage, every queue slot soon waits for a flush or a cache miss, and would not test the lease.
Task<> Guest::repeat_cache_hit() {
  while (true) {
    co_await sleep_for(scheduler_.generate_duration(vm_.options.max_cache_hit_interval));
    if (is_running()) {
      co_await disks_.front().read({0, kSectorSize});
    }
  }
}

Task<> Guest::issue_random_request() {
  const GuestOptions& options = vm_.options;
  GuestDisk& disk = select_disk();
  if (options.zeroing_size > 0) {
    return disk.write_split_zeroes({vm_.get_disk_size() - options.zeroing_size, options.zeroing_size});
  }
  const ByteRange range = select_range(disk);
  if (scheduler_.generate_bool(options.flush_share)) {
    return disk.flush();
  }
  if (scheduler_.generate_bool(options.read_share)) {
    return scheduler_.generate_bool(kBlockStatusShareOfReads) ? disk.read_block_status(range)
                                                              : disk.read(range);
  }
  const bool is_discard = scheduler_.generate_bool(options.discard_share);
  return disk.write(range, is_discard, scheduler_.generate_bool(options.fua_share));
}

Task<> Guest::scan_disks() {
  for (GuestDisk& disk : disks_) {
    co_await disk.flush();
    for (const ByteRange region : disk.list_regions()) {
      co_await disk.read(region);
    }
  }
}

ByteRange Guest::select_range(const GuestDisk& disk) {
  const std::vector<ByteRange> regions = disk.list_regions();
  const ByteRange region = regions[scheduler_.generate_below(regions.size())];
  const uint64_t alignment = scheduler_.generate_bool(0.5) ? kBlockSize : kSectorSize;
  // The nested draws favor low offsets and short requests.
  const auto generate_skewed = [&](uint64_t bound) {
    return align_down(scheduler_.generate_below(scheduler_.generate_below(bound) + 1), alignment);
  };
  const uint64_t offset = scheduler_.generate_bool(kSequentialShare) ? sequential_offset_ % region.length
                                                                     : generate_skewed(region.length);
  const uint64_t length = std::min(
      std::max(generate_skewed(vm_.options.max_request_size) + alignment, vm_.options.min_request_size),
      region.length - offset);
  sequential_offset_ = offset + length;
  return {region.offset + offset, length};
}

}  // namespace handoff::sim

#include "tests/simulation/scale/wave.h"

#include <numeric>

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/common/scope_exit.h"
#include "base/common/units.h"
#include "base/metrics/histogram.h"
#include "controller/context/work_queue.h"
#include "protocol/enum_names.h"
#include "tests/simulation/scale/checksum_wrappers.h"
#include "tests/simulation/scale/cost_meter.h"
#include "tests/simulation/scale/elided_dirty_blocks.h"
#include "tests/simulation/scale/memory_store.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/elided_bytes.h"

namespace handoff::sim {
namespace {

using test::require_success;

constexpr size_t kVmsPerHost = 30;
constexpr size_t kVmsPerClone = 4;
// Disks of 64 to 96 GiB, which is 1 PB for 12,000 VMs.
constexpr size_t kLogsPerDisk = 3;
constexpr uint64_t kServerCapacity = 100 * kTiB;
// A full buffer of 6 MB at each switch port.
constexpr Duration kSwitchQueueDelay = 2ms;
constexpr uint64_t kBystanderRegionSize = 2 * kBlockSize;
constexpr uint64_t kDrainingRegionSize = 64 * kKiB;
constexpr size_t kMaxConcurrentVmCount = 1024;
constexpr Duration kSteadyStateDuration = 2s;

FleetConfig make_fleet_config(const WaveConfig& config) {
  return {.seed = config.seed,
          .controller_count = 1,
          .host_count = config.host_count,
          .host_shard_count = config.host_shard_count,
          .host_network_bytes_per_second = config.link_bytes_per_second,
          .cache = {.capacity_bytes = 512 * kGiB,
                    .max_dirty_age = 1h,
                    .dirty_blocks_factory = create_elided_dirty_blocks},
          .max_replica_wait = config.max_replica_wait,
          .storage = {.server_count = config.server_count,
                      .shard_count = config.storage_shard_count,
                      .capacity_bytes = kServerCapacity,
                      .device_bytes_per_second = config.device_bytes_per_second,
                      .network_bytes_per_second = config.link_bytes_per_second,
                      .disk = {.capacity_bytes = 2 * kServerCapacity},
                      .open_index = open_memory_store}};
}

Task<> write_regions(Guest& guest) {
  for (size_t index = 0; index < kLogsPerDisk; ++index) {
    co_await guest.get_disk(0).write(guest.get_vm().get_region(index), /*is_discard=*/false,
                                     /*force_unit_access=*/false);
  }
}

// Each log has an equal part of the backlog, after its region.
ByteRange get_backlog_range(const VmOracle& vm, size_t log_index) {
  return {vm.get_region(log_index).end(), vm.options.trailing_size};
}

Task<> write_backlog(Guest& guest, bool is_real) {
  const std::shared_ptr<BlockDevice> device = co_await guest.get_disk(0).connect();
  for (size_t index = 0; index < kLogsPerDisk; ++index) {
    for (ByteRange range = get_backlog_range(guest.get_vm(), index); range.length > 0;) {
      const ByteRange part = take_aligned_prefix(range, is_real ? kMiB : kDiskSegmentSize);
      const Buffer data =
          is_real ? Buffer::allocate_zeroed(part.length) : create_elided_payload(part, kBlockSize);
      require_success(co_await device->write(part.offset, data, /*force_unit_access=*/false));
    }
  }
}

// Elided bytes have no contents to compare, but storage must have an extent for each of them.
Task<> check_backlog(Guest& guest) {
  const std::shared_ptr<BlockDevice> device = co_await guest.get_disk(0).connect();
  for (size_t index = 0; index < kLogsPerDisk; ++index) {
    for (ByteRange range = get_backlog_range(guest.get_vm(), index); range.length > 0;) {
      const Extent extent =
          require_success(co_await device->get_block_status(range, StatusScope::kAllExtents)).front();
      if (extent.kind != ExtentKind::kData) {
        guest.get_vm().report_violation(
            fmt::format("backlog is missing: offset={} length={}", extent.range.offset, extent.range.length));
      }
      range = make_range(extent.range.end(), range.end());
    }
  }
}

Task<> preempt_repeatedly(Scheduler& scheduler, Node& node, Duration max_duration) {
  while (max_duration > 0s) {
    co_await sleep_for(scheduler.generate_duration(9 * max_duration));
    node.freeze();
    const ScopeExit thaw_node([&] { node.thaw(); });
    co_await sleep_for(scheduler.generate_duration(max_duration));
  }
}

class Wave {
 public:
  explicit Wave(const WaveConfig& config)
      : config_(config),
        draining_host_count_(config.draining_host_count),
        draining_vm_count_(draining_host_count_ * config.vms_per_draining_host),
        fleet_(make_fleet_config(config)),
        vms_(config.host_count * kVmsPerHost) {
    LinkOptions link;
    link.delay += config.link_delay;
    link.jitter += config.link_jitter;
    if (!config.has_unbounded_queues) {
      link.max_shared_queue_delay = kSwitchQueueDelay;
    }
    fleet_.simulation.get_topology().set_default_link_options(link);
    for (size_t index = 0; index < draining_host_count_; ++index) {
      request_.add_hosts(fleet_.hosts[index].get_name());
    }
  }

  Result<> run_steps() {
    // Until now, every host has warned that no controller leads.
    set_log_level(LogLevel::kWarning);
    measure_step(fleet_, "create", [this] { run_for_vms(vms_.size(), &Wave::create_vm); });
    run_for_vms(draining_vm_count_, &Wave::write_dirty_data);
    measure_step(fleet_, "steady", [this] { fleet_.simulation.run_for(kSteadyStateDuration); });
    measure_step(fleet_, "status", [this] { call_api("GetClusterStatus"); });
    measure_step(fleet_, "replica_scan", [this] {
      require_success(fleet_.run(fleet_.call_with_name("CheckStorageReboot", "storage-0")));
    });
    measure_step(fleet_, "dry_run", [this] { call_api("PlanDrain", request_); });
    measure_step(fleet_, "drain", [this] { drain_hosts(); });
    print_drain();
    print_phases();
    print_devices();
    if (drain_.state() != v1::DRAIN_STATE_COMPLETED) {
      return make_error(ErrorCode::kFailedPrecondition, "the drain did not complete: remaining_vm_count={}",
                        drain_.remaining_vm_count());
    }
    for (size_t index = 0; index < draining_host_count_; ++index) {
      fleet_.hosts[index].get_node().restart();
    }
    RETURN_IF_ERROR(verify_data());
    measure_memory(fleet_);
    return {};
  }

 private:
  template <typename Response = wire::Empty, typename Request = wire::Empty>
  Response call_api(const std::string& method_name, const Request& request = {}) {
    return require_success(fleet_.run(fleet_.call_api<Response>(method_name, request)));
  }

  // The draining VMs have the lowest indexes. In that order, their replicas would be balanced among
  // themselves.
  void run_for_vms(size_t vm_count, Task<> (Wave::*function)(size_t vm_index)) {
    std::vector<uint64_t> indexes(vm_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, std::mt19937_64(config_.seed));
    fleet_.run(
        controller::run_for_each(std::move(indexes), kMaxConcurrentVmCount, std::bind_front(function, this)));
  }

  // A draining VM makes 12 requests a second and never flushes. The others make 2, which saves real time.
  Task<> create_vm(size_t vm_index) {
    GuestOptions options{
        .logs_per_disk = kLogsPerDisk,
        .has_base_image = fleet_.simulation.get_scheduler().generate_below(kVmsPerClone) == 0,
        .region_size = kBystanderRegionSize,
        .queue_depth = 1,
        .max_request_interval = 1s,
        .max_cache_hit_interval = 1h,
        .reads_while_stopped = false};
    size_t host_index = draining_host_count_ + vm_index % (config_.host_count - draining_host_count_);
    if (vm_index < draining_vm_count_) {
      host_index = vm_index % draining_host_count_;
      options.region_size = kDrainingRegionSize;
      options.trailing_size = align_up(config_.backlog_size / kLogsPerDisk, kBlockSize);
      options.max_request_interval = Duration(2s) / 12;
      options.flush_share = options.fua_share = 0;
    }
    vms_[vm_index] = co_await fleet_.start_vm_creation(host_index, options);
  }

  Task<> write_dirty_data(size_t vm_index) {
    Guest& guest = *vms_[vm_index]->guests.front();
    co_await guest.spawn(write_regions(guest)).wait();
    co_await guest.spawn(write_backlog(guest, config_.is_backlog_real)).wait();
  }

  void drain_hosts() {
    for (VmOracle* vm : vms_) {
      vm->max_request_latency = 0s;
    }
    for (size_t index = 0; index < config_.slow_server_count; ++index) {
      fleet_.storage.get_node(index).get_disk().get_options().bytes_per_second =
          config_.slow_bytes_per_second;
    }
    TaskScope preemptions;
    std::vector<Node*> nodes = fleet_.storage.get_nodes();
    for (const SimulatedHost& host : fleet_.hosts) {
      nodes.push_back(&host.get_node());
    }
    for (Node* node : nodes) {
      preemptions.spawn(preempt_repeatedly(fleet_.simulation.get_scheduler(), *node, config_.max_preemption));
    }
    drain_ = call_api<v1::Drain>("StartDrain", request_);
    v1::OperationRequest request;
    request.set_id(drain_.id());
    request.set_wait_ns(Duration(1s).count());
    while (drain_.state() == v1::DRAIN_STATE_RUNNING) {
      drain_ = call_api<v1::Drain>("GetDrain", request);
      fmt::print(stderr,
                 "progress: elapsed={} remaining_vms={} dirty={} pause_p50={} pause_p99={} pause_max={} "
                 "cpu_seconds={}\n",
                 format_duration(Duration(drain_.elapsed_ns())), drain_.remaining_vm_count(),
                 format_size(drain_.dirty_bytes()), format_duration(Duration(drain_.pause().p50_ns())),
                 format_duration(Duration(drain_.pause().p99_ns())),
                 format_duration(Duration(drain_.pause().max_ns())), std::clock() / CLOCKS_PER_SEC);
    }
  }

  void print_drain() const {
    const auto get_max_latency = [](std::span<VmOracle* const> vms) {
      return format_duration(std::ranges::max(vms, {}, &VmOracle::max_request_latency)->max_request_latency);
    };
    const auto format_nanoseconds = [](uint64_t count) { return format_duration(Duration(count)); };
    const int64_t first_end_time_ns =
        std::ranges::min(drain_.hosts(), {}, &v1::DrainHost::end_time_ns).end_time_ns();
    fmt::print(
        "wave: vms={} dirty={} first_host_duration={} duration={} floor={} floor_ratio={:.2f} "
        "pause_p50={} pause_p99={} pause_max={} "
        "migrating_max_latency={} bystander_max_latency={} attempts={{{}}}\n",
        drain_.vm_count_at_start(), format_size(drain_.dirty_bytes_at_start()),
        format_nanoseconds(first_end_time_ns - drain_.start_time_ns()),
        format_nanoseconds(drain_.elapsed_ns()), format_nanoseconds(drain_.floor_ns()),
        static_cast<double>(drain_.elapsed_ns()) / static_cast<double>(drain_.floor_ns()),
        format_nanoseconds(drain_.pause().p50_ns()), format_nanoseconds(drain_.pause().p99_ns()),
        format_nanoseconds(drain_.pause().max_ns()),
        get_max_latency(std::span(vms_).first(draining_vm_count_)),
        get_max_latency(std::span(vms_).subspan(draining_vm_count_)), drain_.migrations().ShortDebugString());
  }

  void print_phases() {
    std::array<Histogram, wire::MigrationPhase_ARRAYSIZE> histograms;
    v1::ListMigrationsRequest request;
    do {
      const auto page = call_api<v1::MigrationList>("ListMigrations", request);
      for (const v1::Migration& migration : page.migrations()) {
        for (int phase = 0; phase < migration.status().phase_durations_ns_size(); ++phase) {
          histograms.at(phase).record(Duration(migration.status().phase_durations_ns(phase)));
        }
      }
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
    fmt::print("phases:");
    for (int phase = wire::MIGRATION_PHASE_PREPARE; phase < wire::MigrationPhase_ARRAYSIZE; ++phase) {
      fmt::print(" {0}_p50={1} {0}_p99={2}", wire::get_enum_name(static_cast<wire::MigrationPhase>(phase)),
                 format_duration(histograms[phase].get_duration_quantile(0.5)),
                 format_duration(histograms[phase].get_duration_quantile(0.99)));
    }
    fmt::print("\n");
  }

  void print_devices() {
    DiskStatistics total;
    uint64_t max_written_bytes = 0;
    for (Node* node : fleet_.storage.get_nodes()) {
      const DiskStatistics& statistics = node->get_disk().get_statistics();
      total.written_bytes += statistics.written_bytes;
      total.read_bytes += statistics.read_bytes;
      max_written_bytes = std::max(max_written_bytes, statistics.written_bytes);
    }
    fmt::print("devices: read={} written={} mean_written={} max_written={}\n", format_size(total.read_bytes),
               format_size(total.written_bytes),
               format_size(total.written_bytes / fleet_.storage.get_server_count()),
               format_size(max_written_bytes));
    std::fflush(stdout);
  }

  Task<> scan_disk(size_t vm_index) {
    VmOracle& vm = *vms_[vm_index];
    if (vm.guests.size() != 1 || !vm.guests.front()->is_running()) {
      vm.report_violation(fmt::format("the VM does not run exactly once: copy_count={}", vm.guests.size()));
      co_return;
    }
    Guest& guest = *vm.guests.front();
    co_await guest.spawn(guest.scan_disks()).wait();
    co_await guest.spawn(check_backlog(guest)).wait();
  }

  // The restart discards the cache, so that the next scan reads from storage.
  Task<> restart_vm(size_t vm_index) {
    VmOracle& vm = *vms_[vm_index];
    if (vm.get_boot_count() != 1) {
      vm.report_violation(fmt::format("the drain restarted the VM: boot_count={}", vm.get_boot_count()));
    }
    require_success(co_await fleet_.call_with_name("StopVm", vm.name));
    require_success(co_await fleet_.call_with_name("StartVm", vm.name));
  }

  Result<> verify_data() {
    run_for_vms(vms_.size(), &Wave::scan_disk);
    run_for_vms(draining_vm_count_, &Wave::restart_vm);
    run_for_vms(draining_vm_count_, &Wave::scan_disk);
    return fleet_.get_verdict();
  }

  const WaveConfig config_;
  const size_t draining_host_count_;
  const size_t draining_vm_count_;
  Fleet fleet_;
  std::vector<VmOracle*> vms_;
  v1::DrainRequest request_;
  v1::Drain drain_;
};

}  // namespace

Result<> run_wave(const WaveConfig& config) {
  if (config.draining_host_count >= config.host_count || config.slow_server_count > config.server_count ||
      config.draining_host_count * config.vms_per_draining_host > config.host_count * kVmsPerHost) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the draining hosts, their VMs or the slow servers exceed the fleet: host_count={} "
                      "vm_count={} server_count={}",
                      config.host_count, config.host_count * kVmsPerHost, config.server_count);
  }
  set_crc_enabled(config.is_backlog_real);
  return Wave(config).run_steps();
}

}  // namespace handoff::sim

#include "tests/simulation/random_faults/disk_operator.h"

#include "base/common/log.h"
#include "tests/simulation/random_faults/command_oracle.h"
#include "tests/simulation/random_faults/resize_operator.h"

namespace handoff::sim {
namespace {

constexpr size_t kOperatedVmCount = 2;
constexpr size_t kMaxKeptSnapshotCount = 4;
constexpr Duration kCommandRetryInterval = 300ms;
constexpr Duration kLastOperationTimeout = 150s;

}  // namespace

DiskOperator::DiskOperator(FaultContext& context, GuestOptions vm_options,
                           std::map<std::string, uint64_t>& counts)
    : context_(context), counts_(counts) {
  for (size_t host_index = 0; host_index < kOperatedVmCount; ++host_index) {
    VmOracle& vm = fleet_.create_vm(host_index, vm_options);
    vm.is_reserved = true;
    context.exposure.watch_vm(vm);
    for (size_t index = 0; index < vm.disks.size(); ++index) {
      disks_.push_back({vm, index});
    }
  }
}

Task<> DiskOperator::run_commands(Duration max_interval) {
  Scheduler& random = context_.random;
  for (co_await sleep_for(max_interval); !is_stopping_;
       co_await sleep_for(random.generate_duration(max_interval))) {
    Disk& disk = context_.select_element(disks_);
    if (snapshots_.size() > kMaxKeptSnapshotCount) {
      co_await delete_snapshot(context_.select_element(snapshots_));
    } else if (snapshots_.empty() || random.generate_bool(0.3)) {
      co_await take_snapshot(disk.vm);
    } else if (random.generate_bool(0.4)) {
      co_await (random.generate_bool(0.5) ? resize_disk(disk) : flatten_disk(disk));
    } else {
      const auto exposure = context_.exposure.expose_vm(disk.vm);
      co_await (!disk.snapshots.empty() && random.generate_bool(0.6) ? revert_disk(disk)
                                                                     : replace_by_clone(disk));
      co_await start_vm(disk.vm);
    }
    co_await check_disk_size(fleet_, disk.vm, disk.index, disk.vm.used_sizes[disk.index]);
  }
}

Task<> DiskOperator::take_snapshot(VmOracle& vm) {
  CheckedSnapshot& snapshot =
      snapshots_.emplace_back(fleet_, vm, fmt::format("{}-{}", vm.name, ++created_snapshot_count_));
  if (!co_await snapshot.create_snapshot() || !co_await check_contents(snapshot)) {
    co_return co_await delete_snapshot(snapshot);
  }
  for (Disk& disk : disks_) {
    if (&disk.vm == &vm) {
      disk.snapshots.push_back(&snapshot);
    }
  }
}

Task<> DiskOperator::delete_snapshot(const CheckedSnapshot& snapshot) {
  co_await run_deletion([&] { return fleet_.call_with_name("DeleteSnapshot", snapshot.get_name()); });
  for (Disk& disk : disks_) {
    std::erase(disk.snapshots, &snapshot);
    disk.origin = disk.origin == &snapshot ? nullptr : disk.origin;
  }
  snapshots_.remove_if([&](const CheckedSnapshot& other) { return &other == &snapshot; });
}

Task<> DiskOperator::resize_disk(Disk& disk) {
  uint64_t& used_size = disk.vm.used_sizes[disk.index];
  const uint64_t size = generate_larger_size(context_.random, disk.vm, used_size);
  if (co_await try_command([&] { return send_resize(fleet_, disk.vm, disk.index, size); })) {
    counts_["disks.resizes"] += std::exchange(used_size, size) < size ? 1 : 0;
  }
}

Task<> DiskOperator::flatten_disk(Disk& disk) {
  // A flattened disk is no longer a clone.
  std::erase(disk.snapshots, std::exchange(disk.origin, nullptr));
  const auto response = co_await fleet_.call_with_name("FlattenDisk", disk.get_name());
  log_info("flattening of {} returned: {}", disk.get_name(), response ? "success" : response.error().message);
  counts_["disks.flattenings"] += response ? 1 : 0;
}

Task<> DiskOperator::revert_disk(Disk& disk) {
  if (!co_await try_command([&] { return fleet_.stop_vm(disk.vm, "StopVm"); })) {
    co_return;
  }
  disk.vm.record_stop();
  const CheckedSnapshot& snapshot = *context_.select_element(disk.snapshots);
  v1::RevertDiskRequest request;
  request.set_name(disk.get_name());
  request.set_snapshot(snapshot.get_reference(disk.index));
  if (co_await try_command([&] { return fleet_.call_api("RevertDisk", request); })) {
    log_info("reverted {} to {}", request.name(), request.snapshot());
    snapshot.record_restore(disk.index, disk.vm);
    ++counts_["disks.reverts"];
  }
}

Task<> DiskOperator::replace_by_clone(Disk& disk) {
  co_await run_deletion([&] { return fleet_.stop_vm(disk.vm, "DeleteVm"); });
  disk.vm.record_stop();
  disk.vm.record_epoch_restart();
  const CheckedSnapshot& snapshot = context_.select_element(snapshots_);
  v1::CreateDiskRequest request;
  request.set_name(disk.get_name());
  request.set_snapshot(snapshot.get_reference(disk.index));
  context_.deleted_disk_names.insert(request.name());
  snapshot.record_restore(disk.index, disk.vm);
  if (uint64_t& size = disk.vm.used_sizes[disk.index]; context_.random.generate_bool(0.3)) {
    size = generate_larger_size(context_.random, disk.vm, size);
    request.set_size(size);
  }
  while (true) {
    co_await run_deletion([&] { return fleet_.call_with_name("DeleteDisk", request.name()); });
    const auto response = co_await fleet_.call_api("CreateDisk", request);
    if (response) {
      break;
    }
    co_await wait_for_retry(response.error());
  }
  log_info("cloned {} from {}", request.name(), request.snapshot());
  disk.snapshots = {disk.origin = &snapshot};
  ++counts_["disks.clones"];
}

// After the faults, check_recovery starts it, and first ends the cordons for which a start can wait.
Task<> DiskOperator::start_vm(VmOracle& vm) {
  while (!is_stopping_) {
    const Result<> result = co_await fleet_.start_vm(vm);
    if (result) {
      break;
    }
    co_await wait_for_retry(result.error());
  }
}

Task<Result<>> DiskOperator::check_contents(CheckedSnapshot& snapshot) {
  Result<> result = co_await snapshot.check_contents();
  counts_["snapshots.checks"] += result ? 1 : 0;
  co_return result;
}

Task<bool> DiskOperator::try_command(Command command) {
  auto response = co_await command();
  if (!response && !CommandOracle::is_pending(response.error())) {
    log_info("a disk operator's command is rejected: {}", response.error().message);
    co_return false;
  }
  while (!response) {
    co_await wait_for_retry(response.error());
    response = co_await command();
  }
  co_return true;
}

Task<> DiskOperator::run_deletion(Command command) {
  for (auto response = co_await command(); !response && response.error().code != ErrorCode::kNotFound;
       response = co_await command()) {
    co_await wait_for_retry(response.error());
  }
}

Task<> DiskOperator::wait_for_retry(Error error) {
  last_error_ = error.message;
  log_info("a disk operator's command will be repeated: {}", last_error_);
  co_await sleep_for(kCommandRetryInterval);
}

Task<Result<>> DiskOperator::check_disks() {
  const TimePoint deadline = get_time() + kLastOperationTimeout;
  const auto check_everything = [this]() -> Task<Result<>> {
    if (!tasks_.empty()) {
      co_return make_error(ErrorCode::kTimeout, "a disk operation does not end: {}", last_error_);
    }
    for (const Disk& disk : disks_) {
      co_await check_disk_size(fleet_, disk.vm, disk.index, disk.vm.used_sizes[disk.index]);
    }
    for (CheckedSnapshot& snapshot : snapshots_) {
      CO_RETURN_IF_ERROR(co_await check_contents(snapshot));
    }
    co_return {};
  };
  Result<> result;
  while (!(result = co_await check_everything()) && fleet_.get_verdict() && get_time() < deadline) {
    co_await sleep_for(kCommandRetryInterval);
  }
  co_return result;
}

}  // namespace handoff::sim

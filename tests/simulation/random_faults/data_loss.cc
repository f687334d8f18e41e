#include "tests/simulation/random_faults/data_loss.h"

#include "base/common/log.h"
#include "protocol/limits.h"
#include "tests/support/fleet/recovery_check.h"

namespace handoff::sim {
namespace {

// After this, the controller has noticed an absent server, and an automatic recovery has begun.
constexpr Duration kLossDetectionDuration = 10s;
constexpr Duration kMaxMergeRetryInterval = 35s;
constexpr Duration kLossRecoveryTimeout = 150s;

}  // namespace

Task<Result<>> DataLoss::start_vms() {
  CO_RETURN_IF_ERROR(co_await wait_for_merges());
  for (auto& [name, vm] : fleet_.vms) {
    std::ranges::for_each(vm.disks, &DiskOracle::record_full_replication);
    const auto exposure = context_.exposure.expose_vm(vm);
    CO_RETURN_IF_ERROR(co_await fleet_.start_vm(vm));
    CO_RETURN_IF_ERROR(co_await add_log_ranges(vm));
  }
  co_return {};
}

// A merge moves data to other logs, where a loss would also take the writes that every replica once had.
Task<Result<>> DataLoss::wait_for_merges() {
  for (std::vector<uint64_t> previous_ids;; co_await sleep_for(kMaxMergeRetryInterval)) {
    std::vector<uint64_t> volume_ids;
    for (const auto& [name, vm] : fleet_.vms) {
      CO_ASSIGN_OR_RETURN(const auto disk,
                          co_await fleet_.call_with_name<v1::Disk>("GetDisk", Fleet::get_disk_name(vm, 0)));
      for (const wire::DiskLayout& layout : disk.layout().disks()) {
        volume_ids.push_back(layout.overlay().volume_id());
        for (const auto& layer : layout.layers()) {
          volume_ids.push_back(layer.volume_id());
        }
      }
    }
    if (std::exchange(previous_ids, volume_ids) == volume_ids) {
      co_return {};
    }
  }
}

Task<Result<>> DataLoss::add_log_ranges(VmOracle& vm) {
  CO_ASSIGN_OR_RETURN(const auto disk,
                      co_await fleet_.call_with_name<v1::Disk>("GetDisk", Fleet::get_disk_name(vm, 0)));
  for (size_t disk_index = 0; disk_index < vm.disks.size(); ++disk_index) {
    uint64_t offset = 0;
    for (const wire::LogLayout& log : disk.layout().disks().at(disk_index).overlay().logs()) {
      log_ranges_[log.log_id()] = {&vm.disks[disk_index], {offset, kDiskSegmentSize}};
      offset += kDiskSegmentSize;
    }
  }
  co_return {};
}

Task<> DataLoss::damage_two_servers() {
  for (Node*& server : servers_) {
    std::swap(server, context_.select_element(servers_));
  }
  co_await sleep_for(random_.generate_duration(2s));
  servers_[2]->kill();
  const DiskSnapshot snapshot = servers_[1]->get_disk().take_snapshot();
  co_await sleep_for(random_.generate_duration(has_rollback_ ? 500ms : 3s));

  // An owner that survives may still have the lost writes.
  std::vector<Node*> crashed_nodes = fleet_.get_host_nodes();
  std::erase_if(crashed_nodes, [this](Node*) { return random_.generate_bool(0.3); });
  const auto exposure = context_.exposure.expose_nodes(crashed_nodes);
  std::ranges::copy(std::span(servers_).first(3), std::back_inserter(crashed_nodes));
  std::ranges::for_each(crashed_nodes, [](Node* node) { node->cut_power(); });
  servers_[0]->get_disk().wipe();
  has_rollback_ ? servers_[1]->get_disk().restore_snapshot(snapshot) : servers_[1]->get_disk().wipe();
  std::erase(crashed_nodes, servers_[0]);
  std::ranges::for_each(crashed_nodes, &Node::restart);
  log_info("data is lost: destroyed={} {}={} lagging={}", servers_[0]->get_name(),
           has_rollback_ ? "rolled_back" : "emptied", servers_[1]->get_name(), servers_[2]->get_name());
}

Task<Result<>> DataLoss::recover_logs() {
  // Neither command may lose anything without the option.
  co_await sleep_for(kLossDetectionDuration);
  std::ignore = co_await fleet_.call_with_name("DeclareStorageServerLost", servers_[0]->get_name());
  std::ignore = co_await fleet_.call_api("RecoverStorage");
  co_await sleep_for(random_.generate_duration(2 * kLossDetectionDuration));

  if (has_rollback_) {
    v1::RecoverStorageRequest request;
    request.set_is_dry_run(true);
    CO_ASSIGN_OR_RETURN(const auto plan,
                        co_await fleet_.call_api<v1::StorageRecovery>("RecoverStorage", request));
    record_consent(plan);
    CO_RETURN_IF_ERROR(co_await fleet_.accept_loss_of_server(servers_[0]->get_name()));
    co_await sleep_for(kLossDetectionDuration);
    CO_ASSIGN_OR_RETURN(const auto rest,
                        co_await fleet_.call_api<v1::StorageRecovery>("RecoverStorage", request));
    counts_["losses.declared_logs"] += plan.log_count() - std::min(plan.log_count(), rest.log_count());
  } else {
    std::ignore = co_await accept_losses(Fleet::get_disk_name(context_.select_element(fleet_.vms).second, 0));
    co_await sleep_for(random_.generate_duration(kLossDetectionDuration));
  }
  servers_[0]->restart();
  const TimePoint deadline = get_time() + kLossRecoveryTimeout;
  for (Result<uint64_t> log_count; (log_count = co_await accept_losses("")).value_or(1) > 0;) {
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "logs have no quorum after their recovery: {}",
                           log_count ? std::to_string(*log_count) : log_count.error().message);
    }
    co_await sleep_for(wire::kReportInterval);
  }
  // Two virtual servers wait for a third, although one of them has every write, so this excuses no loss.
  for (size_t index = 0; index < 2 && fleet_.storage.get_options(0).platform == wire::PLATFORM_VIRTUAL;
       ++index) {
    std::ignore = co_await fleet_.accept_loss_of_server(servers_[index]->get_name());
  }

  co_await sleep_for(kLossDetectionDuration);
  for (auto& [name, vm] : fleet_.vms) {
    CO_RETURN_IF_ERROR(co_await wait_until_vm_runs(fleet_, vm));
    std::ranges::for_each(vm.disks, &DiskOracle::end_permitted_loss);
  }
  co_return {};
}

Task<Result<uint64_t>> DataLoss::accept_losses(std::string disk_name) {
  v1::RecoverStorageRequest request;
  request.set_disk(disk_name);
  request.set_is_dry_run(true);
  CO_ASSIGN_OR_RETURN(const auto plan,
                      co_await fleet_.call_api<v1::StorageRecovery>("RecoverStorage", request));
  const uint64_t log_count = plan.log_count() + (plan.has_catalog() ? 1 : 0);
  if (log_count > 0) {
    record_consent(plan);
    request.set_is_dry_run(false);
    request.set_accepts_data_loss(true);
    CO_ASSIGN_OR_RETURN(const auto recovery,
                        co_await fleet_.call_api<v1::StorageRecovery>("RecoverStorage", request));
    counts_["losses.recovered_logs"] += recovery.recovered_log_count();
  }
  co_return log_count;
}

void DataLoss::record_consent(const v1::StorageRecovery& plan) {
  log_info("the operator accepts a loss: {}", plan.ShortDebugString());
  for (const v1::LogRecovery& log : plan.logs()) {
    // An owner that is ahead of a recovered log ends, with its unflushed writes.
    if (const auto vm = fleet_.vms.find(log.vm()); vm != fleet_.vms.end()) {
      const auto exposure = context_.exposure.expose_vm_to_takeover(vm->second);
    }
    if (const auto entry = log_ranges_.find(log.log_id());
        entry != log_ranges_.end() && log.data_loss() != v1::DATA_LOSS_NONE) {
      entry->second.disk->permit_loss(entry->second.range);
    }
  }
}

}  // namespace handoff::sim

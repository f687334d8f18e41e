#include "benchmarks/stub_fleet/stub_host.h"

#include "base/io/cross_shard.h"
#include "protocol/limits.h"
#include "protocol/methods/drain_methods.h"
#include "protocol/witnesses.h"
#include "tests/support/require_success.h"

namespace handoff::stub {
namespace {

constexpr Duration kHostReportTimeout = 1s;
constexpr Duration kMigrationDuration = 1s;
constexpr Duration kTakeoverDuration = 100ms;
// More than the migrations of a measurement add to a VM's epoch.
constexpr uint64_t kTakeoverEpochIncrease = 100;

}  // namespace

StubHost::StubHost(Runtime& runtime, const FleetModel& model, size_t host_index, const List& hosts)
    : runtime_(runtime), model_(model), host_index_(host_index), hosts_(hosts) {
  for (size_t vm_index = host_index; vm_index < model.get_vm_count(); vm_index += model.host_count) {
    groups_[vm_index] = model.describe_initial_group(vm_index);
  }
  register_handlers();
  test::require_success(server_.listen(model.describe_host(host_index).address()));
  tasks_->spawn(send_reports());
}

void StubHost::register_handlers() {
  const auto add_handler = [this]<typename Request, typename Response>(
                               const rpc::Method<Request, Response>& method, auto handle_request) {
    server_.register_handler(
        method, [this, handle_request](rpc::Call<Request> call) -> Task<Result<rpc::Reply<Response>>> {
          co_await model_.wait_if_lost(host_index_);
          CO_ASSIGN_OR_RETURN(Response response, co_await handle_request(std::move(call.message)));
          co_await model_.wait_if_lost(host_index_);
          co_return rpc::Reply<Response>{std::move(response)};
        });
  };
  const auto get_status = [this](wire::Empty /*request*/) -> Task<Result<wire::HostStatus>> {
    co_return collect_status();
  };
  const auto acknowledge_request = [](auto /*request*/) -> Task<Result<wire::Empty>> {
    co_return wire::Empty();
  };
  add_handler(wire::kGetHostStatus, get_status);
  add_handler(wire::kFenceCommands, get_status);
  add_handler(wire::kFenceGroup, acknowledge_request);
  add_handler(wire::kPrepareDrain, acknowledge_request);
  add_handler(wire::kOpenGroup, std::bind_front(&StubHost::restart_vm, this));
  add_handler(wire::kStartMigration, std::bind_front(&StubHost::start_migration, this));
  add_handler(wire::kGetMigration, std::bind_front(&StubHost::get_migration, this));
  add_handler(wire::kUpdateLayout,
              [this](wire::UpdateLayoutRequest /*request*/) -> Task<Result<wire::Empty>> {
                ++statistics_.layout_update_count;
                co_return wire::Empty();
              });
  // A migration that has started completes nevertheless.
  add_handler(wire::kCancelMigration,
              [this](wire::CancelMigrationRequest request) -> Task<Result<wire::Empty>> {
                if (const auto [entry, is_new] = migrations_.try_emplace(request.migration_id()); is_new) {
                  entry->second.status.set_migration_id(request.migration_id());
                  entry->second.status.set_group_id(request.group_id());
                  entry->second.status.set_outcome(wire::MIGRATION_OUTCOME_CANCELLED);
                  entry->second.ended.set_value(true);
                }
                co_return wire::Empty();
              });
}

std::vector<size_t> StubHost::list_running_vm_indexes() const {
  std::vector<size_t> indexes;
  for (const auto& [vm_index, group] : groups_) {
    if (group.is_vm_running() && !model_.is_lost(host_index_)) {
      indexes.push_back(vm_index);
    }
  }
  return indexes;
}

wire::HostStatus StubHost::collect_status() {
  wire::HostStatus status = model_.describe_host(host_index_);
  status.set_status_sequence(++status_sequence_);
  status.set_time_ns(get_time().time_since_epoch().count());
  status.mutable_cache()->set_capacity_bytes(64 * kGiB);
  status.mutable_cache()->set_storage_write_bytes(status_sequence_ * kMiB);
  for (const auto& [vm_index, group] : groups_) {
    *status.add_groups() = group;
    if (group.is_vm_running()) {
      wire::GroupLoad& load = *status.add_group_loads();
      load.set_group_id(group.group_id());
      load.set_dirty_bytes((status_sequence_ + vm_index) % 64 * kBlockSize);
      load.set_write_bytes_per_second(16 * kBlockSize);
      load.mutable_memory()->set_populated_bytes(model_.get_memory_bytes(vm_index));
    }
    if (const auto migration = migrations_.find(group.migration_id()); migration != migrations_.end()) {
      *status.add_migrations() = migration->second.status;
    }
  }
  return status;
}

// The counter of each shard with a replica of this host has risen since the previous report.
void StubHost::add_witnesses(wire::HostStatus& status) const {
  std::vector<uint64_t> counters(model_.server_count * model_.shard_count, model_.has_aged_witnesses ? 1 : 0);
  const uint64_t durable_counter = FleetModel::get_durable_counter();
  for (const auto& [vm_index, group] : groups_) {
    for (size_t log_index = vm_index * FleetModel::kLogsPerVm;
         log_index < (vm_index + 1) * FleetModel::kLogsPerVm; ++log_index) {
      for (const size_t server_index : model_.list_member_indexes(log_index)) {
        counters[server_index * model_.shard_count + FleetModel::make_id(log_index) % model_.shard_count] =
            durable_counter;
      }
    }
  }
  for (size_t index = 0; index < counters.size(); ++index) {
    if (counters[index] != 0) {
      wire::ServerWitness& witness = *status.add_witnesses();
      witness.set_server_id(FleetModel::make_id(index / model_.shard_count));
      witness.set_shard_index(index % model_.shard_count);
      witness.set_start_id(1);
      witness.set_durable_counter(counters[index]);
    }
  }
}

Task<> StubHost::send_reports() {
  const auto choose_delay = [this](Duration max_delay) {
    return Duration(runtime_.generate_random() % max_delay.count());
  };
  co_await sleep_for(choose_delay(wire::kReportInterval));
  wire::CatalogWitness catalog;
  std::optional<TimePoint> lease_start_time;
  TimePoint next_witness_time = kNoDeadline;
  size_t reported_completion_count = 0;
  while (!model_.is_lost(host_index_)) {
    const TimePoint start_time = get_time();
    wire::HostStatus status = collect_status();
    *status.mutable_catalog() = catalog;
    const size_t completion_count = migrations_.size() - status.migrations_size();
    const bool has_witnesses =
        start_time >= next_witness_time || completion_count != reported_completion_count;
    if (has_witnesses) {
      add_witnesses(status);
    }
    const auto response = co_await reporter_.send_report(std::move(status), kHostReportTimeout);
    if (!response) {
      ++statistics_.failed_report_count;
      co_await sleep_for(wire::kReportRetryInterval);
      continue;
    }
    catalog = response->catalog();
    reported_completion_count = completion_count;
    // The hosts of a real fleet have started at different times.
    if (has_witnesses || next_witness_time == kNoDeadline) {
      next_witness_time = get_time() + (has_witnesses ? wire::kWitnessSaveInterval
                                                      : choose_delay(wire::kWitnessSaveInterval));
    }
    if (response->run_lease_ns() != 0) {
      statistics_.max_lease_gap =
          std::max(statistics_.max_lease_gap, get_time() - lease_start_time.value_or(start_time));
      lease_start_time = start_time;
    }
    co_await sleep_for(wire::kReportInterval);
  }
}

Task<Result<wire::GroupStatus>> StubHost::restart_vm(wire::OpenGroupRequest request) {
  const size_t vm_index = FleetModel::get_index(request.layout().group_id());
  co_await sleep_for(kTakeoverDuration);
  ++statistics_.restart_count;
  statistics_.max_restart_delay = get_time() - std::min(get_time(), model_.zone_loss_time.load());
  co_return groups_[vm_index] =
      model_.describe_owned_group(vm_index, host_index_, request.max_owner_epoch() + kTakeoverEpochIncrease);
}

Task<Result<wire::MigrationStatus>> StubHost::start_migration(wire::StartMigrationRequest request) {
  if (const auto known = migrations_.find(request.migration_id()); known != migrations_.end()) {
    co_return known->second.status;
  }
  const auto group = groups_.find(FleetModel::get_index(request.layout().group_id()));
  if (group == groups_.end() || group->second.migration_id() != 0) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the group is absent or migrating: group_id={}",
                         request.layout().group_id());
  }
  group->second.set_migration_id(request.migration_id());
  Migration& migration = migrations_[request.migration_id()];
  migration.status.set_migration_id(request.migration_id());
  migration.status.set_group_id(request.layout().group_id());
  migration.status.set_phase(wire::MIGRATION_PHASE_CONVERGE);
  const std::string& name = request.destination_host();
  tasks_->spawn(run_migration(migration, *hosts_.at(std::stoul(name.substr(name.find('-') + 1)))));
  co_return migration.status;
}

Task<> StubHost::set_group(Runtime& caller, wire::GroupStatus group) {
  test::require_success(co_await run_on_shard(caller, runtime_, tasks_, [this, group]() -> Task<Result<>> {
    groups_[FleetModel::get_index(group.group_id())] = group;
    co_return {};
  }));
}

Task<> StubHost::run_migration(Migration& migration, StubHost& destination) {
  const size_t vm_index = FleetModel::get_index(migration.status.group_id());
  const wire::GroupStatus owned =
      model_.describe_owned_group(vm_index, destination.host_index_, groups_.at(vm_index).epoch() + 1);
  wire::GroupStatus incoming = owned;
  incoming.set_state(wire::GROUP_STATE_INCOMING);
  incoming.set_migration_id(migration.status.migration_id());
  incoming.clear_epoch();
  incoming.clear_is_vm_running();
  co_await destination.set_group(runtime_, std::move(incoming));
  co_await sleep_for(kMigrationDuration);
  co_await destination.set_group(runtime_, owned);
  groups_.erase(vm_index);
  *migration.status.mutable_destination_group() = owned;
  migration.status.set_phase(wire::MIGRATION_PHASE_COMMIT);
  migration.status.set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
  migration.status.set_pause_ns(Duration(1ms).count());
  migration.ended.set_value(true);
  ++statistics_.completed_migration_count;
}

Task<Result<wire::MigrationStatus>> StubHost::get_migration(wire::GetMigrationRequest request) {
  const auto migration = migrations_.find(request.migration_id());
  if (migration == migrations_.end()) {
    co_return make_error(ErrorCode::kNotFound, "migration {} is unknown", request.migration_id());
  }
  co_await migration->second.ended.wait_until(get_time() + Duration(request.wait_ns()));
  co_return migration->second.status;
}

}  // namespace handoff::stub

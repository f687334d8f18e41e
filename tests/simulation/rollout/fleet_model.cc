#include "tests/simulation/rollout/fleet_model.h"

#include <random>
#include <ranges>

#include "api/rollout_state.h"
#include "api/status.h"
#include "controller/drain/destination_ranking.h"
#include "controller/drain/drain_report.h"

namespace handoff::sim {
namespace {

using controller::CapacityReservations;
using controller::HostSelector;
using controller::Inventory;
using controller::PlacementPolicy;

constexpr Duration kTickDuration = 250ms;
constexpr uint64_t kDirtyBytes = 2 * kGiB;
// A drain's time over its bandwidth floor.
constexpr double kTransferOverhead = 1.15;
constexpr size_t kZoneCount = 3;
// Of the VMs with 1, 2, 4 ... 1024 GiB. The mean is 58 GiB, so that 30 VMs fill 85% of 2 TiB.
constexpr std::array kSizeWeights{2.0, 3.0, 6.0, 14.0, 21.0, 20.0, 17.0, 10.4, 5.1, 1.2, 0.3};

GroupId parse_vm_name(const std::string& name) {
  return GroupId(std::stoull(name.substr(name.find('-') + 1)));
}

void add_capacity_blocker(v1::DrainHost& host, const controller::Group& vm, const Error& error) {
  controller::add_blocker(host, "vm", vm.get_name(), error.message);
}

}  // namespace

FleetModel::FleetModel(const FleetModelConfig& config) : config_(config) {
  for (size_t index = 0; index < config.host_count; ++index) {
    const std::string name = fmt::format("host-{:05}", index);
    Host& host = *(hosts_[name] = std::make_shared<Host>());
    stored::Host& record = Inventory::edit_without_saving(host);
    record.set_name(name);
    record.set_zone(fmt::format("zone-{}", index * kZoneCount / config.host_count));
    record.set_vm_memory_capacity_bytes(config.host_memory_bytes);
    host.state = v1::NODE_STATE_UP;
    host.link_bytes_per_second = config.link_bytes_per_second;
    machines_[name] = {};
  }
  create_vms();
}

// Every host is equally full, which leaves the least room for a large VM.
void FleetModel::create_vms() {
  std::mt19937_64 generator(config_.seed);
  std::discrete_distribution<int> exponents(kSizeWeights.begin(), kSizeWeights.end());
  std::vector<uint64_t> sizes;
  for (double free_bytes = config_.allocated_share * config_.host_memory_bytes * config_.host_count;
       free_bytes > 0;) {
    free_bytes -= sizes.emplace_back(std::min(kGiB << exponents(generator), config_.max_vm_memory_bytes));
  }
  std::ranges::sort(sizes, std::greater());
  std::multimap<std::pair<int64_t, uint64_t>, Host*> hosts_by_load;
  for (const auto& [name, host] : hosts_) {
    hosts_by_load.emplace(std::pair(0, generator()), host.get());
  }
  for (const uint64_t size : sizes) {
    Host& host = *hosts_by_load.extract(hosts_by_load.begin()).mapped();
    Group& vm = vms_.emplace_back();
    stored::Group& record = Inventory::edit_without_saving(vm);
    record.set_id(vms_.size());
    record.mutable_vm()->set_name(fmt::format("vm-{}", vms_.size()));
    record.mutable_vm()->set_memory_bytes(size);
    record.mutable_owner()->set_host(host.get_name());
    record.set_last_host(host.get_name());
    vm.demand.vm_count = 1;
    vm.demand.memory_bytes = static_cast<int64_t>(size);
    assign_vm(vm, host, 1);
    hosts_by_load.emplace(std::pair(host.load.memory_bytes, generator()), &host);
  }
}

void FleetModel::assign_vm(Group& vm, Host& host, int sign) {
  host.load.add_demand(vm.demand, sign);
  if (sign > 0) {
    host.group_ids.insert(vm.get_id());
  } else {
    host.group_ids.erase(vm.get_id());
  }
  changed_names_->insert(host.get_name());
}

std::vector<std::string> FleetModel::list_host_names() const {
  const auto names = std::views::keys(machines_);
  return {names.begin(), names.end()};
}

Result<> FleetModel::check_reboots() const {
  const auto mismatch_count =
      std::ranges::count_if(machines_, [](const auto& entry) { return entry.second.reboot_count != 1; });
  if (unsafe_command_count_ > 0 || mismatch_count > 0) {
    return make_error(ErrorCode::kInternal, "{} hosts rebooted with a VM, and {} did not reboot exactly once",
                      unsafe_command_count_, mismatch_count);
  }
  return {};
}

void FleetModel::apply_rollout(const v1::Rollout& rollout) {
  for (const v1::RolloutHost& entry : rollout.hosts()) {
    Host& host = *hosts_.at(entry.name());
    Machine& machine = machines_.at(entry.name());
    stored::Host& record = Inventory::edit_without_saving(host);
    record.set_is_cordoned(rollout::is_out_of_service(entry));
    record.clear_cordon_owners();
    if (record.is_cordoned()) {
      record.add_cordon_owners(rollout.name());
    }
    if (entry.state() == v1::ROLLOUT_HOST_STATE_WAITING_FOR_HEALTH && !machine.boot_time &&
        entry.incarnation_before_command() == machine.reboot_count) {
      machine.boot_time = elapsed_time_ + config_.reboot_duration;
      unsafe_command_count_ += host.group_ids.empty() ? 0 : 1;
    } else if (machine.boot_time && elapsed_time_ >= *machine.boot_time) {
      machine = {.reboot_count = machine.reboot_count + 1};
    }
    host.state = machine.boot_time ? v1::NODE_STATE_DOWN : v1::NODE_STATE_UP;
  }
}

void FleetModel::advance_time(const v1::Rollout& rollout, Duration duration) {
  apply_rollout(rollout);
  elapsed_time_ += duration;
  std::vector<v1::Drain*> active_drains;
  for (v1::Drain& drain : drains_) {
    if (drain.end_time_ns() == 0) {
      active_drains.push_back(&drain);
    }
  }
  PlacementPolicy policy = controller::make_placement_policy(rollout.drain_options());
  if (!active_drains.empty()) {
    controller::add_rollout_preferences(rollout, hosts_, policy);
  }
  if (std::exchange(are_reservations_outdated_, false)) {
    std::vector<CapacityReservations::Claims> claims;
    for (const v1::Drain* drain : active_drains) {
      add_claims(*hosts_.at(drain->hosts(0).name()), policy, claims.emplace_back());
    }
    reservations_.reserve_capacity(hosts_, std::move(claims));
  }
  HostSelector selector(hosts_, changed_names_, std::move(policy));
  for (Duration elapsed{}; elapsed < duration; elapsed += kTickDuration) {
    for (v1::Drain* drain : active_drains) {
      schedule_drain(*drain, selector);
    }
    transfer_bytes(kTickDuration);
  }
}

std::vector<controller::Group*> FleetModel::list_resting_vms(const Host& host) {
  std::vector<Group*> vms;
  for (const GroupId id : host.group_ids) {
    if (!migrations_.contains(id)) {
      vms.push_back(&vms_[uint64_t{id} - 1]);
    }
  }
  return vms;
}

void FleetModel::add_claims(const Host& host, const PlacementPolicy& policy,
                            CapacityReservations::Claims& claims) {
  for (const Group* vm : list_resting_vms(host)) {
    claims.push_back({vm, &policy});
  }
}

void FleetModel::schedule_drain(v1::Drain& drain, HostSelector& selector) {
  v1::DrainHost& status = *drain.mutable_hosts(0);
  const Host& source = *hosts_.at(status.name());
  if (drain.end_time_ns() != 0 || controller::kDefaultMigrationLimit.is_reached(source.outgoing_migrations)) {
    return;
  }
  status.clear_blockers();
  for (Group* vm : list_resting_vms(source)) {
    const auto is_allowed = [&](const Host& host) {
      return reservations_.has_unreserved_capacity(host, *vm);
    };
    const auto destination =
        selector.select_host(controller::get_migration_demand(hosts_, *vm), {.is_allowed = is_allowed});
    if (destination) {
      return start_migration(*vm, **destination);
    }
    if (destination.error().code == ErrorCode::kLimitExceeded) {
      return;
    }
    are_reservations_outdated_ = true;
    add_capacity_blocker(status, *vm, destination.error());
  }
  if (source.outgoing_migrations.total + source.incoming_migrations.total == 0) {
    status.set_is_safe_to_reboot(source.group_ids.empty());
    drain.set_state(source.group_ids.empty() ? v1::DRAIN_STATE_COMPLETED : v1::DRAIN_STATE_INCOMPLETE);
    drain.set_end_time_ns(elapsed_time_.count());
  }
}

void FleetModel::start_migration(Group& vm, Host& destination) {
  Host& source = *hosts_.at(vm.record.owner().host());
  reservations_.release_reservation(vm);
  ++source.outgoing_migrations.total;
  ++destination.incoming_migrations.total;
  assign_vm(vm, destination, 1);
  migrations_[vm.get_id()] = {&vm, &source, &destination,
                              kTransferOverhead * (vm.demand.memory_bytes + kDirtyBytes)};
}

void FleetModel::transfer_bytes(Duration duration) {
  for (auto& [id, migration] : migrations_) {
    migration.remaining_bytes -= config_.link_bytes_per_second * to_seconds(duration) /
                                 std::max(migration.source->outgoing_migrations.total,
                                          migration.destination->incoming_migrations.total);
  }
  for (auto entry = migrations_.begin(); entry != migrations_.end();) {
    const auto [vm, source, destination, remaining_bytes] = entry->second;
    if (remaining_bytes > 0) {
      ++entry;
      continue;
    }
    entry = migrations_.erase(entry);
    --source->outgoing_migrations.total;
    --destination->incoming_migrations.total;
    changed_names_->insert(destination->get_name());
    assign_vm(*vm, *source, -1);
    stored::Group& record = Inventory::edit_without_saving(*vm);
    record.mutable_owner()->set_host(destination->get_name());
    record.set_last_host(destination->get_name());
    ++move_count_;
    cross_zone_move_count_ += source->record.zone() == destination->record.zone() ? 0 : 1;
  }
}

void FleetModel::describe_host(const Host& host, v1::Host& description) const {
  description.set_name(host.get_name());
  description.set_address("127.0.0.1:1");
  description.set_state(host.state);
  description.set_is_cordoned(host.record.is_cordoned());
  *description.mutable_cordon_owners() = host.record.cordon_owners();
  description.set_incarnation(machines_.at(host.get_name()).reboot_count);
  description.set_vm_count(host.load.vm_count);
  description.set_vm_memory_bytes(host.load.memory_bytes);
  description.set_vm_memory_capacity_bytes(host.record.vm_memory_capacity_bytes());
}

grpc::Status FleetModel::ListHosts(Context*, const v1::ListRequest*, v1::HostList* list) {
  for (const auto& [name, host] : hosts_) {
    describe_host(*host, *list->add_hosts());
  }
  return {};
}

grpc::Status FleetModel::GetHost(Context*, const v1::NameRequest* request, v1::Host* host) {
  const Host& source = *hosts_.at(request->name());
  describe_host(source, *host);
  host->set_is_fresh(source.is_up());
  host->set_boot_id(std::to_string(host->incarnation()));
  host->set_is_safe_to_reboot(source.record.is_cordoned() && source.group_ids.empty());
  host->mutable_qemu()->mutable_bridge_list();
  return {};
}

grpc::Status FleetModel::ListVms(Context*, const v1::ListRequest* request, v1::VmList* list) {
  const auto add_vm = [&](const Group& vm) {
    v1::Vm& description = *list->add_vms();
    description.set_name(vm.get_name());
    description.set_host(vm.record.owner().host());
    description.set_state(migrations_.contains(vm.get_id()) ? v1::VM_STATE_MIGRATING : v1::VM_STATE_RUNNING);
    *description.mutable_spec() = vm.record.vm();
  };
  if (request->host().empty()) {
    std::ranges::for_each(vms_, add_vm);
  } else {
    for (const GroupId id : hosts_.at(request->host())->group_ids) {
      if (const Group& vm = vms_[uint64_t{id} - 1]; vm.record.owner().host() == request->host()) {
        add_vm(vm);
      }
    }
  }
  listed_vm_count_ += list->vms_size();
  return {};
}

// The ID of a migration is that of its VM.
grpc::Status FleetModel::MigrateVm(Context*, const v1::MigrateRequest* request, v1::Migration* migration) {
  const GroupId id = parse_vm_name(request->name());
  if (migrations_.contains(id)) {
    return api::encode_status({ErrorCode::kFailedPrecondition, "the VM is migrating"});
  }
  start_migration(vms_[uint64_t{id} - 1], *hosts_.at(request->destination_host()));
  migration->set_id(id);
  return {};
}

grpc::Status FleetModel::GetMigration(Context*, const v1::OperationRequest* request,
                                      v1::Migration* migration) {
  if (!migrations_.contains(GroupId(request->id()))) {
    migration->mutable_status()->set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
  }
  return {};
}

// The steps of controller::plan_drain.
grpc::Status FleetModel::PlanDrain(Context*, const v1::DrainRequest* request, v1::DrainPlan* plan) {
  const Executor::Activation activation(simulation_.get_default_node().get_executor());
  ++plan_count_;
  controller::HostMap planned_hosts;
  for (const auto& [name, host] : hosts_) {
    Host& copy = *(planned_hosts[name] = std::make_shared<Host>());
    Inventory::edit_without_saving(copy) = host->record;
    copy.state = host->state;
    copy.link_bytes_per_second = host->link_bytes_per_second;
    copy.load = host->load;
  }
  const PlacementPolicy policy{.excluded_hosts = {request->hosts().begin(), request->hosts().end()}};
  CapacityReservations::Claims claims;
  for (const std::string& name : request->hosts()) {
    add_claims(*hosts_.at(name), policy, claims);
  }
  CapacityReservations reservations;
  reservations.reserve_capacity(planned_hosts, {claims});
  const auto changed_names = std::make_shared<controller::HostNameSet>();
  HostSelector selector(planned_hosts, changed_names, policy);
  for (const CapacityReservations::Claim& claim : claims) {
    const Group& vm = *claim.group;
    const auto is_allowed = [&](const Host& host) { return reservations.has_unreserved_capacity(host, vm); };
    const auto destination =
        selector.select_host(controller::get_migration_demand(hosts_, vm), {.is_allowed = is_allowed});
    if (!destination) {
      add_capacity_blocker(*plan->add_hosts(), vm, destination.error());
      break;
    }
    reservations.release_reservation(vm);
    (*destination)->load.add_demand(vm.demand);
    changed_names->insert((*destination)->get_name());
  }
  return {};
}

grpc::Status FleetModel::StartDrain(Context*, const v1::DrainRequest* request, v1::Drain* drain) {
  drain->set_id(drains_.size() + 1);
  *drain->mutable_request() = *request;
  drain->add_hosts()->set_name(request->hosts(0));
  drains_.push_back(*drain);
  are_reservations_outdated_ = true;
  return {};
}

grpc::Status FleetModel::GetDrain(Context*, const v1::OperationRequest* request, v1::Drain* drain) {
  *drain = drains_.at(request->id() - 1);
  return {};
}

}  // namespace handoff::sim

#include "benchmarks/stub_fleet/fleet_model.h"

#include "controller/state/record_keys.h"
#include "protocol/layout_digest.h"
#include "protocol/witnesses.h"

namespace handoff::stub {
namespace {

constexpr int kIndexBitCount = 22;
constexpr uint64_t kInitialEpoch = 3;
constexpr char kImageName[] = "base";

uint64_t hash_index(size_t index) {
  const uint64_t value = (index + 1) * 0x9E3779B97F4A7C15;
  return (value ^ value >> 31) * 0xBF58476D1CE4E5B9;
}

std::string format_node_address(int network, size_t index) {
  return fmt::format("127.{}.{}.{}:7000", network, index / 250, index % 250 + 1);
}

std::string get_zone(const FleetModel& model, size_t node_index) {
  return model.has_zones ? fmt::format("zone-{}", node_index % FleetModel::kZoneCount) : "";
}

bool is_clone(const FleetModel& model, size_t vm_index) { return vm_index / model.host_count % 4 == 1; }

void add_record(std::vector<controller::Mutation>& records, const auto& record) {
  records.push_back({controller::format_key(record), record.SerializeAsString()});
}

stored::Log make_log(const FleetModel& model, size_t log_index) {
  stored::Log log;
  log.set_id(FleetModel::make_id(log_index));
  log.set_membership_number(1);
  log.set_is_created(true);
  for (const size_t server_index : model.list_member_indexes(log_index)) {
    log.add_member_ids(FleetModel::make_id(server_index));
  }
  return log;
}

void add_image_records(const FleetModel& model, std::vector<controller::Mutation>& records) {
  stored::Image image;
  image.set_name(kImageName);
  stored::Volume& volume = *image.mutable_volume();
  volume.set_id(1);
  volume.set_size(8 * kGiB);
  volume.set_segment_size(4 * kMiB);
  for (size_t index = model.get_log_count() - FleetModel::kImageLogCount; index < model.get_log_count();
       ++index) {
    stored::Log log = make_log(model, index);
    log.set_image(kImageName);
    add_record(records, log);
    volume.add_log_ids(log.id());
    wire::LogPosition& end = *volume.add_sealed_positions();
    end.set_epoch(kInitialEpoch);
    end.set_sequence(1);
  }
  add_record(records, image);
}

void add_vm_records(const FleetModel& model, size_t vm_index, std::vector<controller::Mutation>& records) {
  stored::Disk disk;
  disk.set_name(fmt::format("disk-{}", vm_index));
  disk.set_base_image(is_clone(model, vm_index) ? kImageName : "");
  disk.mutable_volume()->set_id(FleetModel::make_id(vm_index));
  disk.mutable_volume()->set_size(80 * kGiB);
  disk.mutable_volume()->set_segment_size(32 * kGiB);
  stored::Group group;
  group.set_id(FleetModel::make_id(vm_index));
  for (size_t offset = 0; offset < FleetModel::kLogsPerVm; ++offset) {
    stored::Log log = make_log(model, vm_index * FleetModel::kLogsPerVm + offset);
    if (offset == 0) {
      log.set_group_id(group.id());
      group.set_ownership_log_id(log.id());
    } else {
      log.set_disk(disk.name());
      disk.mutable_volume()->add_log_ids(log.id());
    }
    add_record(records, log);
  }
  add_record(records, disk);
  group.add_disks(disk.name());
  group.set_epoch(kInitialEpoch);
  group.set_last_host(fmt::format("host-{}", vm_index % model.host_count));
  group.mutable_owner()->set_host(group.last_host());
  *group.mutable_owner()->mutable_nbd_uris() = model.describe_initial_group(vm_index).nbd_uris();
  group.set_should_run(true);
  wire::VmSpec& spec = *group.mutable_vm();
  spec.set_name(fmt::format("vm-{}", vm_index));
  spec.set_vcpu_count(2);
  spec.set_memory_bytes(model.get_memory_bytes(vm_index));
  spec.mutable_workload();
  spec.set_restart_priority(vm_index % 10 == 0 ? wire::RESTART_PRIORITY_HIGH : wire::RESTART_PRIORITY_NORMAL);
  add_record(records, group);
  stored::RecentVmEvents history;
  history.set_id(group.id());
  history.set_state(v1::VM_STATE_RUNNING);
  v1::VmEvent& event = *history.add_events();
  event.set_start_time_ns(1);
  event.set_host(group.last_host());
  event.set_state(v1::VM_STATE_RUNNING);
  event.set_description("running");
  add_record(records, history);
}

}  // namespace

uint64_t FleetModel::make_id(size_t index) {
  return hash_index(index) >> (kIndexBitCount + 2) << kIndexBitCount | index;
}

size_t FleetModel::get_index(uint64_t id) { return id % (uint64_t{1} << kIndexBitCount); }

uint64_t FleetModel::get_durable_counter() { return TimePoint::clock::now().time_since_epoch() / 1ms; }

Task<> FleetModel::wait_if_lost(size_t node_index) const {
  if (is_lost(node_index)) {
    co_await sleep_until(kNoDeadline);
  }
}

std::array<size_t, 3> FleetModel::list_member_indexes(size_t log_index) const {
  // An ownership log is on the servers of its VM's first data log.
  const uint64_t hash = hash_index(log_index + (log_index % kLogsPerVm == 0 ? 1 : 0)) >> 8;
  if (has_zones) {
    const auto select_server = [&](size_t zone_index) {
      return (hash >> 18 * zone_index) % (server_count / kZoneCount) * kZoneCount + zone_index;
    };
    return {select_server(0), select_server(1), select_server(2)};
  }
  const uint64_t max_step = (server_count - 1) / 2;
  const uint64_t second = hash + 1 + (hash >> 20) % max_step;
  return {hash % server_count, second % server_count, (second + 1 + (hash >> 36) % max_step) % server_count};
}

std::vector<size_t> FleetModel::list_log_indexes(size_t vm_index) const {
  std::vector<size_t> indexes;
  indexes.reserve(kLogsPerVm + kImageLogCount);
  for (size_t offset = 0; offset < kLogsPerVm + (is_clone(*this, vm_index) ? kImageLogCount : 0); ++offset) {
    indexes.push_back(offset + kLogsPerVm * (offset < kLogsPerVm ? vm_index : get_vm_count() - 1));
  }
  return indexes;
}

uint64_t FleetModel::get_memory_bytes(size_t vm_index) const {
  return 8 * kGiB << (hash_index(vm_index) >> 62);
}

wire::HostStatus FleetModel::describe_host(size_t host_index) const {
  wire::HostStatus status;
  status.set_name(fmt::format("host-{}", host_index));
  status.set_address(format_node_address(1, host_index));
  status.set_incarnation(1);
  status.set_cluster_id(cluster_id);
  status.set_boot_id(fmt::format("{:036x}", hash_index(host_index)));
  status.set_vm_memory_capacity_bytes(host_memory_gib * kGiB);
  status.set_zone(get_zone(*this, host_index));
  status.set_link_bytes_per_second(3 * kGiB);
  status.set_checks_generations(true);
  status.set_platform(wire::PLATFORM_PHYSICAL);
  status.add_holder_incarnations(1);
  status.mutable_predecessors();
  return status;
}

wire::StorageStatus FleetModel::describe_server(size_t server_index) const {
  wire::StorageStatus status;
  wire::StorageServer& server = *status.mutable_server();
  server.set_server_id(make_id(server_index));
  server.set_name(fmt::format("storage-{}", server_index));
  server.set_address(format_node_address(2, server_index));
  server.set_shard_count(shard_count);
  server.set_address_version(1);
  server.set_zone(get_zone(*this, server_index));
  status.set_machine(server.name());
  status.set_failure_domain(fmt::format("rack-{}", server_index));
  status.set_capacity_bytes(30 * kTiB);
  status.set_live_bytes(kTiB);
  status.set_used_bytes(kTiB);
  status.set_cluster_id(cluster_id);
  status.set_incarnation(1);
  status.set_platform(wire::PLATFORM_PHYSICAL);
  status.mutable_durable_counters()->Resize(static_cast<int>(shard_count), get_durable_counter());
  *status.mutable_witnesses() = wire::make_witnesses(status.durable_counters(), StartId(1));
  return status;
}

wire::GroupStatus FleetModel::describe_owned_group(size_t vm_index, size_t host_index, uint64_t epoch) const {
  wire::GroupStatus status;
  status.set_group_id(make_id(vm_index));
  status.set_state(wire::GROUP_STATE_OWNED);
  status.set_epoch(epoch);
  status.set_is_vm_running(true);
  status.add_nbd_uris(fmt::format("nbd+unix:///disk-{}.{:016x}?socket=/run/handoff/host-{}/nbd-0.sock",
                                  vm_index, status.group_id(), host_index));
  for (const size_t log_index : list_log_indexes(vm_index)) {
    status.set_layout_digest(
        status.layout_digest() +
        wire::hash_log_layout(
            {.log_id = LogId(make_id(log_index)), .membership_number = 1, .address_version_sum = 3}));
  }
  return status;
}

wire::GroupStatus FleetModel::describe_initial_group(size_t vm_index) const {
  return describe_owned_group(vm_index, vm_index % host_count, kInitialEpoch);
}

std::vector<controller::Mutation> FleetModel::list_records() const {
  std::vector<controller::Mutation> records;
  for (size_t index = 0; index < host_count; ++index) {
    const wire::HostStatus status = describe_host(index);
    stored::Host host;
    host.set_name(status.name());
    host.set_address(status.address());
    host.set_incarnation(status.incarnation());
    host.set_zone(status.zone());
    host.set_vm_memory_capacity_bytes(status.vm_memory_capacity_bytes());
    add_record(records, host);
  }
  for (size_t index = 0; index < server_count; ++index) {
    stored::StorageServer server;
    *server.mutable_status() = describe_server(index);
    add_record(records, server);
  }
  add_image_records(*this, records);
  for (size_t index = 0; index < get_vm_count(); ++index) {
    add_vm_records(*this, index, records);
  }
  return records;
}

}  // namespace handoff::stub

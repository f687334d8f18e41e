#include "tests/simulation/fleet/test_fleet.h"

#include "host/nbd/client.h"

namespace handoff::sim {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kConvergeTimeout = 2s;

}  // namespace

Result<> DiskClient::write_blocks(uint64_t first_block_index, char value, uint64_t block_count) {
  const Buffer data = Buffer::copy_from(std::string(block_count * kBlockSize, value));
  return node_.run(run_with_timeout(device_->write(first_block_index * kBlockSize, data, false),
                                    kRequestTimeout, "write"));
}

Result<> DiskClient::discard_blocks(uint64_t first_block_index, uint64_t block_count) {
  const ByteRange range{first_block_index * kBlockSize, block_count * kBlockSize};
  return node_.run(run_with_timeout(device_->write_zeroes(range, false), kRequestTimeout, "discard"));
}

Result<char> DiskClient::read_block(uint64_t block_index) {
  ASSIGN_OR_RETURN(const BufferList buffers,
                   node_.run(run_with_timeout(device_->read({block_index * kBlockSize, kBlockSize}),
                                              kRequestTimeout, "read")));
  const std::string data(concatenate_buffers(buffers).as_string_view());
  if (data != std::string(kBlockSize, data.front())) {
    return make_error(ErrorCode::kCorruption, "the block does not repeat one byte: block_index={}",
                      block_index);
  }
  return data.front();
}

Result<> DiskClient::flush() {
  return node_.run(run_with_timeout(device_->flush(), kRequestTimeout, "flush"));
}

bool TestFleet::wait_until(const std::function<bool()>& predicate, Duration timeout, Duration poll_interval) {
  const Duration deadline = simulation.get_elapsed_time() + timeout;
  while (!predicate()) {
    if (simulation.get_elapsed_time() >= deadline) {
      return false;
    }
    simulation.run_for(poll_interval);
  }
  return true;
}

void TestFleet::stop_gracefully(SimulatedHost& host) { run(host.request_stop().wait()); }

uint64_t TestFleet::hold_migration(const VmOracle& vm, wire::MigrationPhase phase, Duration hold_duration,
                                   bool is_external) {
  wire::MigrationOptions options;
  options.set_is_external(is_external);
  options.set_hold_phase(phase);
  options.set_hold_duration_ns(hold_duration.count());
  options.set_converge_timeout_ns(kConvergeTimeout.count());
  const MigrationId migration_id{get_value(run(start_migration(vm, destination.get_name(), options))).id()};
  // An external migration has started only when libvirt has asked for it.
  while (is_external && get_value(run(call_with_id("GetMigration", migration_id))).is_awaiting_libvirt()) {
  }
  wait_for_phase(phase);
  return migration_id;
}

void TestFleet::wait_for_phase(wire::MigrationPhase phase) {
  const auto has_entered_phase = [&] {
    const wire::HostStatus status = fetch_status(source);
    return status.migrations_size() == 1 && status.migrations(0).phase() == phase;
  };
  if (!wait_until(has_entered_phase, 10s, 1ms)) {
    throw std::runtime_error("the migration did not enter " + wire::MigrationPhase_Name(phase));
  }
}

wire::MigrationStatus TestFleet::finish_migration(uint64_t migration_id) {
  return get_value(run(wait_for_outcome(migration_id))).status();
}

wire::MigrationStatus TestFleet::migrate_to(const VmOracle& vm, const SimulatedHost& host) {
  return get_value(run(migrate_vm(vm, host.get_name()))).status();
}

bool TestFleet::is_served_on(const VmOracle& vm, const SimulatedHost& host) {
  const auto guest = std::find_if(vm.guests.rbegin(), vm.guests.rend(), [&](const Guest* candidate) {
    return candidate->is_running() && candidate->get_host_name() == host.get_name();
  });
  if (guest == vm.guests.rend()) {
    return false;
  }
  const Future<bool> scanned = (*guest)->spawn((*guest)->scan_disks());
  return simulation.run_until([&] { return scanned.is_ready(); }, kRequestTimeout);
}

v1::Attachment TestFleet::attach_disk(const SimulatedHost& host, v1::AttachMode mode) {
  return get_value(run(start_attach(kDiskName, host.get_name(), mode)));
}

v1::Attachment TestFleet::transfer_disk(const SimulatedHost& host) {
  const v1::Migration migration = get_value(run(start_transfer(kDiskName, host.get_name())));
  if (migration.nbd_uris().empty()) {
    throw std::runtime_error("the transfer did not complete: " + migration.ShortDebugString());
  }
  v1::Attachment attachment;
  attachment.set_host(host.get_name());
  attachment.set_nbd_uri(migration.nbd_uris(0));
  return attachment;
}

Result<DiskClient> TestFleet::try_connect(const v1::Attachment& attachment) {
  Node& node = *topology.find_node(attachment.host());
  ASSIGN_OR_RETURN(auto device,
                   node.run(nbd::connect_to_uri(node.get_runtime().get_network(), attachment.nbd_uri())));
  return DiskClient(node, std::move(device));
}

}  // namespace handoff::sim

#pragma once

#include "controller/state/record_keys.h"
#include "host/nbd/client.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {

class OwnershipTest : public ControllerTest {
 protected:
  using Backup = MemoryMetadataStore::Backup;

  explicit OwnershipTest(FleetOptions options = {}) : ControllerTest(std::move(options)) {
    guests.simulation = &simulation;
  }

  Backup create_backup() { return controllers.get_store().create_backup(); }

  // Runs until a stored record satisfies `predicate`, and returns the state after that transaction.
  template <typename Record>
  Backup wait_for_record(const std::function<bool(const Record&)>& predicate) {
    const std::string prefix = controller::format_key_prefix<Record>();
    const auto is_match = [&](const auto& entry) {
      Record record;
      return entry.first.starts_with(prefix) && record.ParseFromString(entry.second) && predicate(record);
    };
    EXPECT_TRUE(simulation.run_until([&] { return std::ranges::any_of(create_backup(), is_match); }, 60s));
    return create_backup();
  }

  // Sends SIGTERM, and waits until the process has exited.
  void stop_host(size_t index) {
    const Future<bool> exited = hosts[index].request_stop();
    ASSERT_TRUE(simulation.run_until([&] { return exited.is_ready(); }));
  }

  // Also stops the host's clocks.
  void pause_host(size_t index) {
    hosts[index].get_node().freeze();
    hosts[index].get_node().get_clock().set_drift(-999'999);
  }

  void resume_host(size_t index) {
    hosts[index].get_node().get_clock().set_drift(0);
    hosts[index].get_node().thaw();
  }

  v1::CommandState wait_for_state(const std::string& method_name, Duration timeout = 1min) {
    return controllers.wait_for_command(method_name, timeout).state();
  }

  void disconnect_from_controllers(const std::vector<Node*>& nodes) {
    topology.partition_nodes(nodes, controllers.get_nodes());
  }

  void wait_until_down(const std::string& host_name) {
    ASSERT_TRUE(wait_until([&] { return get_host(host_name).state() == v1::NODE_STATE_DOWN; }));
  }

  v1::Attachment get_owner(const std::string& disk_name) {
    return call<v1::Disk>("GetDisk", "name: '" + disk_name + "'").owner();
  }

  Result<> write_without_flush(const v1::Attachment& attachment, const std::string& data) {
    return topology.find_node(attachment.host())->run([&](Runtime& runtime) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const auto device,
                          co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
      co_return co_await device->write(0, Buffer::copy_from(data), false);
    });
  }

  void expect_stopped(const std::string& name, int expected_boot_count) {
    EXPECT_EQ(get_vm(name).state(), v1::VM_STATE_STOPPED) << name;
    EXPECT_EQ(guests.boot_counts[name], expected_boot_count) << name;
  }

  void expect_running(const std::string& name, int expected_boot_count) {
    EXPECT_TRUE(is_running_as_recorded(name)) << get_vm(name).DebugString();
    EXPECT_EQ(guests.boot_counts[name], expected_boot_count) << name;
  }

  Topology& topology = simulation.get_topology();
};

}  // namespace handoff::sim

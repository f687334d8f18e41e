// Failovers to a standby that has followed the records, and the reports that refer to earlier ones.

#include "controller/state/layouts.h"
#include "protocol/methods/controller_client.h"
#include "protocol/methods/host_methods.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

class StandbyTest : public ControllerTest {
 protected:
  // Returns the index of the former leader.
  size_t replace_leader() {
    const size_t leader_index = controllers.find_leader().value();
    controllers.get_node(leader_index).kill();
    EXPECT_TRUE(simulation.run_until([&] { return controllers.is_catalog_writable(); }, 10s));
    return leader_index;
  }

  wire::HostStatus fetch_host_status(size_t host_index) {
    rpc::Client& client =
        storage.get_admin_pool().get_client({hosts[host_index].get_address(), 0, {Role::kHost}});
    return get_value(storage.get_admin_node().run(client.call(wire::kGetHostStatus, {}, 1s))).message;
  }

  // Sends `report` as the next one of host-0, whose process must not report itself.
  wire::HostReportResponse send_report(wire::HostStatus& report) {
    report.set_status_sequence(report.status_sequence() + 1);
    return get_value(reporter.run([&](Runtime& runtime) -> Task<Result<wire::HostReportResponse>> {
      wire::ControllerClient client(runtime, controllers.get_addresses());
      co_return co_await client.call(wire::kReportHostDifference, report, 1s);
    }));
  }

  // Takes over the reports of host-0, and returns the next one, which has no stable field.
  wire::HostStatus begin_differences() {
    wire::HostStatus status = fetch_host_status(0);
    hosts[0].get_node().freeze();
    wire::HostStatus difference;
    difference.set_term_id(send_report(status).term_id());
    difference.set_name(status.name());
    difference.set_incarnation(status.incarnation());
    difference.set_base_sequence(status.status_sequence());
    difference.set_status_sequence(status.status_sequence());
    return difference;
  }

  Node& reporter = simulation.add_node("reporter", {.identity = PeerIdentity{Role::kHost, "host-0"}});
};

TEST_F(StandbyTest, TakesOverWithoutReadingTheRecordsWheneverTheLeaderCrashes) {
  create_vms("host-0", 100);
  for (Duration delay = 0ms; delay < 6ms; delay += 500us) {
    start_call("CreateDisk", fmt::format("name: 'disk-{}' size: 1048576", delay / 1us));
    simulation.run_for(delay);
    const uint64_t initial_count = controllers.get_store().get_read_entry_count();
    const Duration start_time = simulation.get_elapsed_time();
    const size_t former_index = replace_leader();
    EXPECT_LT(simulation.get_elapsed_time() - start_time, 4s);
    // The polls of the leader key and of the addresses remain.
    EXPECT_LT(controllers.get_store().get_read_entry_count() - initial_count, 100);
    EXPECT_EQ(call<v1::Host>("GetHost", "name: 'host-0'").vm_count(), 100);
    controllers.get_node(former_index).restart();
    simulation.run_for(1s);
  }
}

TEST_F(StandbyTest, DiscardsACopyThatHasMissedChanges) {
  for (const bool has_later_change : {false, true}) {
    const std::string name = has_later_change ? "second" : "first";
    controllers.get_store().should_drop_changes = true;
    create_vm(name, "host-0");
    controllers.get_store().should_drop_changes = !has_later_change;
    call("CordonHost", has_later_change ? "name: 'host-2'" : "name: 'host-1'");
    const size_t former_index = replace_leader();
    controllers.get_store().should_drop_changes = false;
    EXPECT_TRUE(is_running_as_recorded(name));
    controllers.get_node(former_index).restart();
    simulation.run_for(1s);
  }
}

TEST_F(StandbyTest, NodesFindALeaderThatTheyDoNotList) {
  const size_t listed_index = controllers.find_leader().value();
  hosts[0].get_options().controller_addresses = {controllers.get_addresses()[listed_index]};
  storage.get_options(0).controller_addresses = hosts[0].get_options().controller_addresses;
  const auto restart_nodes = [&] {
    hosts[0].get_node().restart();
    storage.restart_server(0);
    simulation.run_for(2s);
  };
  const auto expect_nodes_are_up = [&] {
    simulation.run_for(10s);
    const auto status = call<v1::ClusterStatus>("GetClusterStatus");
    for (const v1::Node& node : status.nodes()) {
      EXPECT_EQ(node.state(), v1::NODE_STATE_UP) << node.name();
    }
  };
  restart_nodes();
  replace_leader();
  expect_nodes_are_up();

  // New processes can only ask the standby.
  controllers.get_node(listed_index).restart();
  restart_nodes();
  expect_nodes_are_up();
}

TEST_F(StandbyTest, HostAndControllerComputeTheSameLayoutDigest) {
  import_image("base");
  create_vm("clone", "host-0", "base");
  controller::MetadataWriter writer;
  controller::Inventory inventory(writer);
  const auto records = controllers.get_store().create_backup();
  ASSERT_OK(simulation.run(inventory.load_records(records)));
  const uint64_t digest = fetch_host_status(0).groups(0).layout_digest();
  const stored::Group& group = inventory.vms.at("clone")->record;
  EXPECT_EQ(controller::compute_layout_digest(inventory, group), digest);

  controller::Log& log = inventory.logs.at(LogId(inventory.images.at("base").record.volume().log_ids(0)));
  inventory.edit_record(log)->set_membership_number(log.record.membership_number() + 1);
  EXPECT_NE(controller::compute_layout_digest(inventory, group), digest);
}

TEST_F(StandbyTest, UnchangedReportIsNoLongerConfirmedAfterATakeover) {
  call("CreateDisk", "name: 'd' size: 1048576");
  call("AttachDisk", "name: 'd' host: 'host-0'");
  wire::HostStatus difference = begin_differences();
  EXPECT_EQ(send_report(difference).confirmed_group_ids_size(), 1);
  call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  const wire::HostReportResponse response = send_report(difference);
  EXPECT_EQ(response.confirmed_group_ids_size(), 0);
  EXPECT_EQ(response.excluded_group_ids_size(), 1);
}

TEST_F(StandbyTest, RefusesADifferenceFromAnotherStatusProcessOrTerm) {
  const wire::HostStatus valid = begin_differences();
  std::vector<wire::HostStatus> differences(4, valid);
  differences[0].set_base_sequence(valid.base_sequence() + 1);
  differences[1].set_incarnation(valid.incarnation() + 1);
  differences[2].set_term_id(valid.term_id() + 1);
  for (size_t index = 0; index < differences.size(); ++index) {
    const wire::HostReportResponse response = send_report(differences[index]);
    EXPECT_EQ(response.refusal(), index < 3 ? wire::REPORT_REFUSAL_UNKNOWN_BASE : wire::REPORT_REFUSAL_NONE);
    EXPECT_EQ(response.run_lease_ns() > 0, index == 3);
  }
}

TEST_F(StandbyTest, DropsExpiredReportsExceptOneInEachNodeTimeout) {
  wire::HostStatus difference = begin_differences();
  difference.set_deadline_ns(1);
  int handled_count = 0;
  for (int count = 0; count < 12; ++count) {
    simulation.run_for(1s);
    const wire::HostReportResponse response = send_report(difference);
    handled_count += response.refusal() == wire::REPORT_REFUSAL_EXPIRED ? 0 : 1;
  }
  EXPECT_EQ(handled_count, 2);
}

}  // namespace
}  // namespace handoff::sim

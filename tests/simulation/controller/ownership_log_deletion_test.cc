#include "controller/state/record_keys.h"
#include "ownership/ownership_group.h"
#include "replication/repair/repair.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

// A delayed command acquires disk "d" after the controller has acquired it to delete its ownership log.
// The parameter is the seed.
class OwnershipLogDeletionTest : public ControllerTest, public testing::WithParamInterface<uint64_t> {
 protected:
  OwnershipLogDeletionTest() : ControllerTest({.seed = GetParam()}) {
    call("CreateDisk", "name: 'd' size: 4096");
    call("AttachDisk", "name: 'd' host: 'host-1'");
    layout = call<v1::Disk>("GetDisk", "name: 'd'").layout();
    call("DetachDisk", "name: 'd'");
  }
  ~OwnershipLogDeletionTest() override { delayed_node.kill(); }

  // Returns once etcd has the start of the deletion, before the controller sends its requests.
  void start_deletion() {
    start_call("CreateVm", "spec { name: 'vm' workload {} } disks: 'd' host: 'host-2'");
    const auto is_started = [this] {
      stored::Log log;
      log.set_id(layout.ownership_log().log_id());
      const auto entries = controllers.get_store().create_backup();
      return log.ParseFromString(entries.at(controller::format_key(log))) && log.is_deletion_started();
    };
    ASSERT_TRUE(simulation.run_until(is_started, 60s));
  }

  // Replaces the leader by one that does not continue the command, as after one of version 0.2.
  void abandon_command() {
    std::vector<controller::Mutation> mutations;
    for (const auto& [key, value] : controllers.get_store().create_backup()) {
      if (key.starts_with(controller::format_key_prefix<stored::Command>())) {
        mutations.push_back({key, std::nullopt});
      }
    }
    controllers.commit_records(mutations);
  }

  // Returns the highest epoch of which a quorum of the ownership log has a record.
  Epoch get_record_epoch() {
    std::vector<Epoch> epochs;
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      const auto response = storage.probe_replica(index, LogId(layout.ownership_log().log_id()));
      epochs.push_back(Epoch(get_value(response).state().last().epoch()));
    }
    std::ranges::sort(epochs);
    return epochs[1];
  }

  void start_delayed_takeover() {
    delayed_node.spawn([this](Runtime& runtime) -> Task<> {
      replication::StoragePool pool(runtime, "delayed");
      ownership::OwnershipGroup group(pool, layout);
      std::ignore = co_await group.acquire_ownership(wire::OPEN_MODE_TAKEOVER_IF_EXPIRED);
      while (true) {
        last_serving_time = group.can_serve() ? simulation.get_elapsed_time() : last_serving_time;
        co_await sleep_for(10ms);
      }
    });
  }

  // Freezes the delayed host between the commit of its ownership record and its fence of the data log.
  uint64_t commit_delayed_record() {
    const Epoch controller_epoch = get_record_epoch();
    start_delayed_takeover();
    for (int step_count = 0; get_record_epoch() == controller_epoch && step_count < 1000; ++step_count) {
      delayed_node.thaw();
      simulation.run_for(20us);
      delayed_node.freeze();
      simulation.run_for(1ms);
    }
    EXPECT_GT(get_record_epoch(), controller_epoch);
    return get_record_epoch();
  }

  void delete_first_replica() {
    ASSERT_OK(storage.get_admin_node().run(repair::remove_replica(
        storage.get_admin_pool(), storage.get_server(0), LogId(layout.ownership_log().log_id()), 0)));
  }

  v1::Attachment attach_new_owner() {
    v1::Attachment attachment;
    EXPECT_TRUE(wait_until([&] {
      attachment = try_call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-2'").value_or(attachment);
      return attachment.epoch() > 0;
    }));
    return attachment;
  }

  void check_new_owner(const v1::Attachment& attachment, Epoch delayed_epoch) {
    EXPECT_GT(attachment.epoch(), delayed_epoch);
    delayed_node.thaw();
    simulation.run_for(5s);
    const std::string data(kSectorSize, 'x');
    ASSERT_OK(write_disk(attachment, 0, data));
    EXPECT_TRUE(export_volume("disk: 'd'") == (Chunks{{0, data}}))
        << "the export lacks the write at offset 0";
  }

  wire::GroupLayout layout;
  Node& delayed_node = simulation.add_node("delayed", {.identity = PeerIdentity{Role::kHost, "delayed"}});
  Duration last_serving_time = 0s;
};

TEST_P(OwnershipLogDeletionTest, ResumedDeletionExceedsTheDelayedEpoch) {
  start_deletion();
  abandon_command();
  simulation.run_for(10s);
  const Epoch delayed_epoch{commit_delayed_record()};
  check_new_owner(attach_new_owner(), delayed_epoch);
}

TEST_P(OwnershipLogDeletionTest, PartialDeletionExceedsTheDelayedEpoch) {
  start_deletion();
  abandon_command();
  simulation.run_for(10s);
  const Epoch delayed_epoch{commit_delayed_record()};
  delete_first_replica();
  check_new_owner(attach_new_owner(), delayed_epoch);
}

TEST_P(OwnershipLogDeletionTest, DeletionThatOutlastsItsLeaseExceedsTheDelayedEpoch) {
  start_deletion();
  Node& leader = controllers.get_node(*controllers.find_leader());
  simulation.get_topology().partition_nodes({&leader}, storage.get_nodes());
  simulation.run_for(3500ms);
  const Epoch delayed_epoch{commit_delayed_record()};
  simulation.get_topology().heal_partitions();
  ASSERT_TRUE(wait_until([&] { return try_call("GetVm", "name: 'vm'") && is_running_as_recorded("vm"); }));
  check_new_owner(call<v1::Disk>("GetDisk", "name: 'd'").owner(), delayed_epoch);
}

TEST_P(OwnershipLogDeletionTest, ResumedDeletionDoesNotDisplaceALiveOwner) {
  start_deletion();
  abandon_command();
  simulation.run_for(10s);
  start_delayed_takeover();
  simulation.run_for(1s);
  EXPECT_TRUE(
      is_refused("AttachDisk", "name: 'd' host: 'host-2'", ErrorCode::kFailedPrecondition, "delayed"));
  simulation.run_for(5s);
  EXPECT_GT(last_serving_time, simulation.get_elapsed_time() - 100ms);
}

TEST_P(OwnershipLogDeletionTest, PartialDeletionWaitsForTheDelayedLease) {
  start_deletion();
  abandon_command();
  simulation.run_for(10s);
  start_delayed_takeover();
  simulation.run_for(1s);
  simulation.get_topology().isolate_node(delayed_node);
  delete_first_replica();
  attach_new_owner();
  const Duration attach_time = simulation.get_elapsed_time();
  simulation.run_for(5s);
  EXPECT_GT(last_serving_time, 0s);
  EXPECT_LT(last_serving_time, attach_time);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OwnershipLogDeletionTest, testing::ValuesIn(list_seeds(3)));

}  // namespace
}  // namespace handoff::sim

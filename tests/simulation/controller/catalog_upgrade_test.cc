// The first leader that finds the records of version 0.2, which only etcd has.

#include <gmock/gmock.h>

#include "controller/state/record_keys.h"
#include "replication/repair/repair.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/controller/simulated_controllers.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

using controller::format_key;
using testing::HasSubstr;

// Three servers have the image "recorded" and its record.
class CatalogUpgradeTest : public testing::Test {
 protected:
  CatalogUpgradeTest() {
    controllers.get_node(0).kill();
    stored::Cluster cluster;
    cluster.set_format_version(1);
    cluster.set_cluster_id(7);
    add_record(cluster);
    stored::Log log;
    log.set_id(1);
    log.set_image("recorded");
    log.set_is_created(true);
    log.set_membership_number(1);
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      stored::StorageServer server;
      *server.mutable_status() = storage.get_status(index);
      add_record(server);
      log.add_member_ids(storage.get_server(index).server_id());
    }
    add_record(log);
    add_record(create_image("recorded", log.id()));
  }

  void add_record(const auto& record) { records[format_key(record)] = record.SerializeAsString(); }

  stored::Image create_image(const std::string& name, uint64_t log_id) {
    stored::LogLabel label;
    stored::Image& image = *label.mutable_image();
    image.set_name(name);
    image.mutable_volume()->set_id(log_id);
    image.mutable_volume()->add_log_ids(log_id);
    image.mutable_volume()->add_sealed_positions();
    wire::LogLayout layout;
    layout.set_log_id(log_id);
    layout.set_label(label.SerializeAsString());
    layout.mutable_membership()->set_number(1);
    for (size_t index = 0; index < storage.get_server_count(); ++index) {
      *layout.mutable_membership()->add_members() = storage.get_server(index);
    }
    EXPECT_OK(storage.get_admin_node().run(repair::create_log(storage.get_admin_pool(), layout)));
    return image;
  }

  template <typename Response = wire::Empty>
  Response call(const std::string& method_name, const auto& request) {
    return simulation.run(controllers.call_unary<Response>(method_name, request)).value();
  }
  v1::CatalogStatus wait_for_outcome() {
    simulation.run_for(30s);
    return call<v1::Catalog>("GetCatalog", wire::Empty()).status();
  }
  v1::CatalogStatus start_upgraded_controller() {
    controllers.get_store().restore_backup(records);
    controllers.get_node(0).restart();
    return wait_for_outcome();
  }
  uint32_t get_format_version() {
    stored::Cluster cluster;
    cluster.ParseFromString(controllers.get_store().create_backup().at(format_key(cluster)));
    return cluster.format_version();
  }

  Simulation simulation;
  SimulatedControllers controllers{simulation, 1};
  SimulatedStorage storage{simulation,
                           {.shard_count = 1, .controller_addresses = controllers.get_addresses()}};
  MemoryMetadataStore::Backup records;
};

TEST_F(CatalogUpgradeTest, RecordsMoveToTheCatalog) {
  EXPECT_FALSE(start_upgraded_controller().is_read_only());
  EXPECT_EQ(get_format_version(), 2);

  records.clear();
  EXPECT_EQ(start_upgraded_controller().unconfirmed_count(), 0);
  EXPECT_EQ(call<v1::ImageList>("ListImages", v1::ListRequest()).images(0).name(), "recorded");
}

// No catalog can replace such a record yet.
TEST_F(CatalogUpgradeTest, NoControllerLeadsOrWritesWhileARecordIsDamaged) {
  for (const auto& [key, value] : records) {
    for (const std::string& damaged_value :
         {std::string(), value + "\xff", std::string(value.size(), '\0')}) {
      MemoryMetadataStore::Backup damaged = records;
      damaged[key] = damaged_value;
      controllers.get_store().restore_backup(damaged);
      controllers.get_node(0).restart();
      EXPECT_FALSE(simulation.run_until([&] { return controllers.find_leader().has_value(); }, 4s)) << key;
      EXPECT_TRUE(controllers.get_store().create_backup() == damaged) << key;
    }
  }
  EXPECT_FALSE(start_upgraded_controller().is_read_only());
}

TEST_F(CatalogUpgradeTest, BackupOfTheOldVersionUndoesNoCommand) {
  ASSERT_FALSE(start_upgraded_controller().is_read_only());
  v1::NameRequest request;
  request.set_name("recorded");
  call("DeleteImage", request);

  EXPECT_FALSE(start_upgraded_controller().is_read_only());
  EXPECT_EQ(get_format_version(), 2);
  EXPECT_EQ(call<v1::ImageList>("ListImages", v1::ListRequest()).images_size(), 0);
}

TEST_F(CatalogUpgradeTest, LabeledLogWithoutARecordLeavesEtcdToTheOldVersion) {
  create_image("forgotten", 2);
  EXPECT_THAT(start_upgraded_controller().reason(), HasSubstr("image forgotten"));
  MemoryMetadataStore::Backup stored_records = controllers.get_store().create_backup();
  // The old version does not read these keys.
  std::erase_if(stored_records,
                [](const auto& entry) { return entry.first.starts_with("/handoff/witnesses/"); });
  EXPECT_EQ(stored_records, records);

  v1::RecoverStorageRequest request;
  EXPECT_EQ(call<v1::StorageRecovery>("RecoverStorage", request).catalog().data_loss(),
            v1::DATA_LOSS_CERTAIN);
  EXPECT_TRUE(wait_for_outcome().is_read_only());
  request.set_accepts_data_loss(true);
  call("RecoverStorage", request);
  const v1::CatalogStatus status = wait_for_outcome();
  EXPECT_FALSE(status.is_read_only());
  EXPECT_EQ(status.unconfirmed_count(), 1);
}

TEST_F(CatalogUpgradeTest, ReplicasThatMissedTheirDeletionBlockNothing) {
  create_image("deleted", 2);
  ASSERT_OK(storage.get_admin_node().run(
      repair::remove_replica(storage.get_admin_pool(), storage.get_server(0), LogId(2), 0)));
  EXPECT_FALSE(start_upgraded_controller().is_read_only());
}

TEST_F(CatalogUpgradeTest, CreationWaitsForAnAbsentServer) {
  storage.get_node(2).kill();
  EXPECT_THAT(start_upgraded_controller().reason(), HasSubstr("declare-lost storage-2"));
  EXPECT_EQ(get_format_version(), 1);
  storage.restart_server(2);
  EXPECT_FALSE(wait_for_outcome().is_read_only());
}

}  // namespace
}  // namespace handoff::sim

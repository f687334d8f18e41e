#include "tests/simulation/controller/separate_catalog_test.h"

#include <numeric>

namespace handoff::sim {

SeparateCatalogTest::SeparateCatalogTest(size_t data_server_count, size_t active_count)
    : RepairTest(data_server_count + 3),
      catalog_indexes{data_server_count, data_server_count + 1, data_server_count + 2} {
  detach_disk("data");
  call("DeleteDisk", "name: 'data'");
  for (const size_t index : catalog_indexes) {
    storage.get_options(index).capacity_bytes = kGiB;
    storage.restart_server(index);
    simulation.run_for(2s);
  }
  Indexes data_indexes(data_server_count);
  std::iota(data_indexes.begin(), data_indexes.end(), 0);
  evacuate_servers(data_indexes);
  data_indexes.resize(active_count);
  call_for_servers("RecommissionStorageServer", data_indexes);
}

void SeparateCatalogTest::lose_catalog(const Backup& backup) {
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  for (const size_t index : catalog_indexes) {
    replace_with_empty_server(index);
  }
  restore_backup(backup);
  simulation.run_for(10s);
  ASSERT_FALSE(controllers.is_catalog_writable());
  call("RecoverStorage", "accepts_data_loss: true");
  ASSERT_TRUE(wait_until([&] { return controllers.is_catalog_writable(); }));
}

std::string SeparateCatalogTest::confirm_records() {
  const auto confirmation = call<v1::RecordConfirmation>("ConfirmRecords", "all: true");
  std::string reasons;
  for (const v1::UnconfirmedRecord& record : confirmation.refused()) {
    reasons += fmt::format("{} {}: {}\n", record.kind(), record.name(), record.reason());
  }
  return reasons;
}

void SeparateCatalogTest::call_for_servers(const std::string& method_name, const Indexes& indexes) {
  for (const size_t index : indexes) {
    call_for_server(method_name, index);
  }
}

void SeparateCatalogTest::kill_servers(const Indexes& indexes) {
  for (const size_t index : indexes) {
    storage.get_node(index).kill();
  }
}

void SeparateCatalogTest::restart_servers(const Indexes& indexes) {
  for (const size_t index : indexes) {
    storage.restart_server(index);
  }
}

void SeparateCatalogTest::evacuate_servers(const Indexes& indexes) {
  for (const size_t index : indexes) {
    call_for_server("DecommissionStorageServer", index);
    ASSERT_TRUE(wait_until([&] { return get_server(index).replica_count() == 0; }));
  }
  ASSERT_TRUE(wait_until_healthy());
}

void SeparateCatalogTest::delete_servers(const Indexes& indexes) {
  kill_servers(indexes);
  for (const size_t index : indexes) {
    const std::string request = fmt::format("name: 'storage-{}'", index);
    ASSERT_TRUE(wait_until([&] { return try_call("DeleteStorageServer", request).has_value(); }));
  }
}

void SeparateCatalogTest::create_disk_on(const std::string& name, const Indexes& indexes,
                                         const std::string& base_image) {
  ASSERT_TRUE(wait_until([&] {
    std::ignore = try_call("DeleteDisk", fmt::format("name: '{}'", name));
    call("CreateDisk", fmt::format("name: '{}' size: {} base_image: '{}'", name, kGiB, base_image));
    return std::ranges::is_permutation(list_members(name), indexes);
  }));
}

void SeparateCatalogTest::create_data_disk() {
  create_disk("data");
  attachment = attach_disk("data");
  write_block('a');
  simulation.run_for(7s);
}

SeparateCatalogTest::Indexes SeparateCatalogTest::list_spare_data_servers(const std::string& disk_name) {
  Indexes indexes = list_spares(disk_name);
  std::erase_if(indexes, [this](size_t index) { return index >= catalog_indexes.front(); });
  return indexes;
}

void SeparateCatalogTest::create_stopped_vm(const std::string& name, const std::string& disk_names) {
  call("CreateVm", fmt::format("spec {{ name: '{}' workload {{}} }} disks: {}", name, disk_names));
  call("StopVm", fmt::format("name: '{}'", name));
  simulation.run_for(2s);
}

size_t SeparateCatalogTest::count_all_replicas() {
  size_t count = 0;
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    count += storage.get_node(index).is_running() ? count_replicas(index) : 0;
  }
  return count;
}

std::vector<std::string> SeparateCatalogTest::list_warnings() {
  const auto status = call<v1::ClusterStatus>("GetClusterStatus");
  return {status.warnings().begin(), status.warnings().end()};
}

void SeparateCatalogTest::expect_verified_pool() {
  simulation.run_for(10s);
  ASSERT_TRUE(wait_until_healthy(2min));
  const auto verification = call<v1::StorageVerification>("VerifyStorage");
  EXPECT_THAT(verification.problems(), testing::IsEmpty());
  EXPECT_EQ(verification.log_count(), get_health().log_count());
}

void SeparateCatalogTest::move_root_from_isolated_servers(char value) {
  for (const size_t index : {0, 1}) {
    simulation.get_topology().isolate_node(storage.get_node(index));
    simulation.run_for(6s);
    call_for_server("DeclareStorageServerLost", index);
    ASSERT_TRUE(wait_until([&] { return !is_member("root", index); }));
    ASSERT_TRUE(wait_until_healthy());
  }
  fill_disk("root", 4096, value);
  std::ranges::for_each(controllers.get_nodes(), &Node::kill);
  simulation.get_topology().heal_partitions();
}

}  // namespace handoff::sim

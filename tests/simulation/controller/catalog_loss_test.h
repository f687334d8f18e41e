#pragma once

#include "protocol/catalog_ids.h"
#include "tests/simulation/controller/storage_pool_test.h"

namespace handoff::sim {

// Besides the disk "data", the VM "web" runs on host-1.
class CatalogLossTest : public StoragePoolTest {
 protected:
  explicit CatalogLossTest(FleetOptions options = {.host_count = 2}) : StoragePoolTest(std::move(options)) {
    create_vm("web", "host-1");
    simulation.run_for(2s);
  }

  v1::CatalogStatus get_catalog() {
    while (true) {
      // A replay ends the calls of the term.
      if (const auto catalog = try_call<v1::Catalog>("GetCatalog");
          catalog || catalog.error().code != ErrorCode::kUnavailable) {
        return get_value(catalog).status();
      }
    }
  }
  [[nodiscard]] testing::AssertionResult wait_until_writable() {
    return wait_until([&] { return !get_catalog().is_read_only(); })
               ? testing::AssertionSuccess()
               : testing::AssertionFailure() << get_catalog().reason();
  }
  std::vector<size_t> list_catalog_servers() {
    std::vector<size_t> indexes;
    const v1::CatalogStatus catalog = get_catalog();
    for (const std::string& name : catalog.members()) {
      indexes.push_back(std::stoul(name.substr(name.find('-') + 1)));
    }
    return indexes;
  }
  void replace_with_empty_server(size_t index) {
    storage.get_node(index).kill();
    storage.get_node(index).get_disk().wipe();
    storage.restart_server(index);
  }
  MemoryMetadataStore::Backup create_backup() { return controllers.get_store().create_backup(); }
  v1::StorageRecovery recover(const std::string& request_text = "accepts_data_loss: true") {
    return call<v1::StorageRecovery>("RecoverStorage", request_text);
  }
  // As the command line does after a recovery of the catalog that may have lost commands.
  void recover_catalog_and_logs(const std::string& options = "") {
    const v1::StorageRecovery recovery = recover("accepts_data_loss: true " + options);
    ASSERT_EQ(recovery.catalog().state(), v1::RECOVERY_STATE_RECOVERED) << recovery.DebugString();
    ASSERT_TRUE(recovery.is_incomplete());
    ASSERT_TRUE(wait_until_writable());
    const v1::StorageRecovery logs = recover();
    EXPECT_FALSE(logs.has_catalog());
  }
  v1::RecordConfirmation confirm(const std::string& request_text = "all: true") {
    return call<v1::RecordConfirmation>("ConfirmRecords", request_text);
  }
  testing::AssertionResult needs_confirmation(const std::string& method_name,
                                              const std::string& request_text) {
    return is_refused(method_name, request_text, ErrorCode::kFailedPrecondition, "catalog confirm");
  }
};

}  // namespace handoff::sim

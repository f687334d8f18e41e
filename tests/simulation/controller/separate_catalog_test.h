#pragma once

#include "tests/simulation/controller/repair_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {

// Three more servers have the catalog, so that a test can lose the data servers and the catalog separately.
// Their capacity is so small that they receive another log only if no data server can. No disk exists.
class SeparateCatalogTest : public RepairTest {
 protected:
  using Backup = MemoryMetadataStore::Backup;

  // The data servers from index active_count on are decommissioned.
  SeparateCatalogTest(size_t data_server_count, size_t active_count);

  Backup create_backup() { return controllers.get_store().create_backup(); }
  Result<> restore_and_compare(const Backup& backup) {
    return sim::restore_and_compare(simulation, controllers, backup);
  }
  // Empties the catalog's servers, restores `backup`, and recovers the catalog from that.
  void lose_catalog(const Backup& backup);
  // Returns the reasons of the refused records.
  std::string confirm_records();

  void call_for_servers(const std::string& method_name, const Indexes& indexes);
  void kill_servers(const Indexes& indexes);
  void restart_servers(const Indexes& indexes);
  // Decommissions the servers one at a time, and waits until they are empty.
  void evacuate_servers(const Indexes& indexes);
  void delete_servers(const Indexes& indexes);
  // Repeats the creation of the disk until its first log is on exactly these servers.
  void create_disk_on(const std::string& name, const Indexes& indexes, const std::string& base_image = "");
  // Creates the disk of StoragePoolTest.
  void create_data_disk();
  // Unlike list_spares, it omits the catalog's servers.
  Indexes list_spare_data_servers(const std::string& disk_name);
  // The VM has run once. disk_names is a text-format value.
  void create_stopped_vm(const std::string& name, const std::string& disk_names);
  size_t count_all_replicas();
  std::vector<std::string> list_warnings();
  void expect_verified_pool();

  // The disk "root", which is on servers 0 to 2, leaves servers 0 and 1, which keep their replicas, and is
  // then filled with `value`. The controllers are down afterwards. Precondition: two spares are in service.
  void move_root_from_isolated_servers(char value);

  Indexes catalog_indexes;
};

}  // namespace handoff::sim

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

constexpr uint64_t kPreloadHostCount = 4;
constexpr uint64_t kPreloadServerCount = 5;

// Returns one line for each record and for each index entry.
std::multiset<std::string> describe_inventory(const Inventory& inventory) {
  std::multiset<std::string> lines;
  for (const auto& [name, host] : inventory.hosts) {
    lines.insert(fmt::format("host {} {} {} {} {} {}", host->record.ShortDebugString(), host->group_ids,
                             host->load.vm_count, host->load.disk_count, host->load.memory_bytes,
                             host->load.clone_counts));
  }
  for (const auto& [server_id, server] : inventory.servers) {
    size_t data_log_count = 0;
    for (const auto& [shard_index, count] : server.data_log_counts) {
      data_log_count += count;
    }
    lines.insert(
        fmt::format("server {} {} {}", server.record.ShortDebugString(), server.log_ids, data_log_count));
  }
  for (const ReplicaTable::Row& row : inventory.replica_table.get_rows()) {
    std::vector<ServerId> server_ids;
    server_ids.reserve(row.server_indexes.size());
    for (const uint32_t index : row.server_indexes) {
      server_ids.push_back(inventory.replica_table.get_servers()[index]->get_id());
    }
    lines.insert(fmt::format("log {} {}", row.log->record.ShortDebugString(), server_ids));
  }
  for (const auto& [name, disk] : inventory.disks) {
    lines.insert(fmt::format("disk {} {}", disk.record.ShortDebugString(), disk.group_id));
  }
  for (const auto& [name, group] : inventory.vms) {
    lines.insert(
        fmt::format("vm {} {} {}", group->record.ShortDebugString(), group->hosts, group->demand.image_ids));
  }
  lines.insert(fmt::format("totals {} {} {} {} {} {}", inventory.provisioned_bytes, inventory.groups.size(),
                           inventory.logs.size(), inventory.images.at("base").clone_names,
                           inventory.unsettled_vm_ids, inventory.unconfirmed_group_ids));
  return lines;
}

// `inventory` is a leader's, and `standby` follows its records.
class PreloadTest : public LeaderFixture {
 protected:
  PreloadTest() {
    simulation.run([&](Runtime&) -> Task<> {
      for (uint64_t index = 0; index < kPreloadHostCount; ++index) {
        const std::string name = fmt::format("host-{}", index);
        inventory.edit_record(*(inventory.hosts[name] = std::make_shared<Host>()))->set_name(name);
      }
      for (uint64_t id = 1; id <= kPreloadServerCount; ++id) {
        inventory.edit_record(inventory.servers[ServerId(id)])
            ->mutable_status()
            ->mutable_server()
            ->set_server_id(id);
      }
      const auto image = inventory.edit_record(inventory.images["base"]);
      image->set_name("base");
      image->mutable_volume()->add_sealed_positions();
      co_return;
    });
    commit_mutations();
    EXPECT_OK(simulation.run(standby.preload_records(records)));
  }

  // Returns the changed keys.
  std::set<std::string> commit_mutations() {
    std::set<std::string> keys;
    while (writer.has_mutations()) {
      for (const Mutation& mutation : writer.take_transaction()) {
        keys.insert(mutation.key);
        records.erase(mutation.key);
        if (mutation.value) {
          records[mutation.key] = *mutation.value;
        }
      }
    }
    return keys;
  }

  void place_log(uint64_t id) {
    const auto log = inventory.edit_record(inventory.logs[LogId(id)]);
    log->set_id(id);
    log->set_disk(std::to_string(id));
    log->clear_member_ids();
    for (uint64_t index = random() % kPreloadServerCount; log->member_ids_size() < 3; ++index) {
      log->add_member_ids(index % kPreloadServerCount + 1);
    }
  }

  // The VM, its disk and its log have `id` as their name or ID.
  void add_vm(uint64_t id) {
    place_log(id);
    stored::Disk disk;
    disk.set_name(std::to_string(id));
    disk.set_base_image(random() % 2 == 0 ? "base" : "");
    disk.mutable_volume()->set_size(kGiB);
    disk.mutable_volume()->add_log_ids(id);
    inventory.add_disk(disk);
    stored::Group group;
    group.set_id(id);
    group.add_disks(disk.name());
    group.set_should_run(true);
    group.mutable_vm()->set_name(disk.name());
    group.mutable_vm()->set_memory_bytes(id * kMiB);
    inventory.add_group(group);
  }

  void change_vm(Group& group) {
    const std::string name = group.get_name();
    const LogId log_id{uint64_t{group.get_id()}};
    switch (random() % 6) {
      case 0:
        inventory.erase_disk(name);
        inventory.erase_log(log_id);
        return inventory.erase_group(group);
      case 1:
        return place_log(log_id);
      case 2:
        return inventory.edit_record(inventory.disks.at(name))->mutable_volume()->set_size(random() % kTiB);
      case 3:
        return inventory.edit_record(group)->set_needs_confirmation(random() % 2 == 0);
      case 4:
        return inventory.edit_record(*inventory.hosts.at("host-0"))->set_crash_count(random());
      default:
        return inventory.edit_record(group)->mutable_owner()->set_host(
            fmt::format("host-{}", random() % kPreloadHostCount));
    }
  }

  std::mt19937_64 random{sim::get_seed()};
  RecordMap records;
  MetadataWriter standby_writer;
  Inventory standby{standby_writer};
};

TEST_F(PreloadTest, UpdatedInventoryEqualsTheLeadersAndOneThatIsLoadedAnew) {
  for (int round = 0; round < 100; ++round) {
    for (uint64_t count = random() % 8; count > 0; --count) {
      const uint64_t id = random() % 12 + 1;
      if (const auto group = inventory.find_group(GroupId(id))) {
        change_vm(**group);
      } else {
        add_vm(id);
      }
    }
    ASSERT_OK(simulation.run(standby.update_preloaded_records(records, commit_mutations())));
    MetadataWriter other_writer;
    Inventory loaded(other_writer);
    ASSERT_OK(simulation.run(loaded.preload_records(records)));
    ASSERT_EQ(describe_inventory(standby), describe_inventory(loaded)) << "round=" << round;
    ASSERT_EQ(describe_inventory(standby), describe_inventory(inventory)) << "round=" << round;
  }
  EXPECT_FALSE(standby_writer.has_mutations());
}

TEST_F(PreloadTest, RefusesAChangeThatALoadWouldRefuse) {
  add_vm(1);
  ASSERT_OK(simulation.run(standby.update_preloaded_records(records, commit_mutations())));
  inventory.erase_log(LogId(1));
  EXPECT_ERROR(simulation.run(standby.update_preloaded_records(records, commit_mutations())),
               ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace handoff::controller

// Faults at each step of the operations on snapshots.

#include <random>

#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

class SnapshotFaultTest : public SnapshotFixture<ControllerTest> {
 protected:
  SnapshotFaultTest() : SnapshotFixture(FleetOptions{.host_count = 2}) {}

  // Runs a command with inject_fault after `delay`. Returns whether it has succeeded.
  bool run_with_fault(const std::string& method_name, const std::string& request_text, Duration delay,
                      const std::function<void()>& inject_fault) {
    const uint64_t id = call<v1::Leader>("CheckLeader").command_id();
    const std::string request = encode_request(method_name, request_text);
    simulation.get_default_node().spawn([this, method_name, request, id](Runtime&) -> Task<> {
      std::ignore = co_await controllers.call_leader(method_name, {request}, id);
    });
    simulation.run_for(delay);
    inject_fault();
    v1::Command command;
    EXPECT_TRUE(wait_until(
        [&] {
          command = try_call<v1::Command>("GetCommand", fmt::format("id: {} wait_ns: 1000000000", id))
                        .value_or(v1::Command());
          return command.state() != v1::COMMAND_STATE_PENDING;
        },
        3min))
        << command.ShortDebugString();
    return command.state() == v1::COMMAND_STATE_SUCCEEDED;
  }
  // Returns whether the snapshot "s" of "d" was created. Its contents must then be `expected`.
  bool create_snapshot_with_fault(const std::string& expected, Duration delay,
                                  const std::function<void()>& inject_fault) {
    const bool is_created = run_with_fault("CreateSnapshot", "name: 's' disk: 'd'", delay, inject_fault);
    EXPECT_EQ(list_snapshot_names().size(), is_created ? 1 : 0);
    if (is_created) {
      EXPECT_EQ(export_snapshot("s"), expected);
      delete_snapshot("s");
    }
    return is_created;
  }
  void cut_power_of_all_servers() {
    for (Node* node : storage.get_nodes()) {
      node->cut_power();
      node->restart();
    }
  }
};

TEST_F(SnapshotFaultTest, SnapshotIsWholeOrAbsentWheneverTheControllerCrashes) {
  std::set<bool> outcomes;
  for (int step = 0; step < 24; ++step) {
    SCOPED_TRACE(step);
    add_disk("d");
    write_contents("d", "ab");
    if (step % 3 == 2) {
      call("DetachDisk", "name: 'd'");
    }
    outcomes.insert(create_snapshot_with_fault("ab", step * 900us, [&] { restart_leader(); }));
    attach_to_host("d");
    EXPECT_EQ(read_contents("d"), "ab");
    remove_disk("d");
  }
  EXPECT_EQ(outcomes.size(), 2);
  expect_empty_pool();
}

TEST_F(SnapshotFaultTest, SnapshotIsWholeOrAbsentWheneverTheOwnerCrashes) {
  std::set<bool> outcomes;
  for (int step = 0; step < 24; ++step) {
    SCOPED_TRACE(step);
    add_disk("d");
    write_contents("d", "a", /*force_unit_access=*/true);
    write_contents("d", " b");
    const bool is_created = create_snapshot_with_fault("ab", step * 900us, [&] {
      hosts[0].get_node().kill();
      if (step % 2 == 0) {
        hosts[0].get_node().restart();
      }
    });
    outcomes.insert(is_created);
    call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
    EXPECT_THAT(read_contents("d"), testing::AnyOf("ab", is_created ? "ab" : "a"));
    hosts[0].get_node().restart();
    simulation.run_for(3s);
    remove_disk("d");
  }
  EXPECT_EQ(outcomes.size(), 2);
  expect_empty_pool();
}

TEST_F(SnapshotFaultTest, SnapshotOfAVmThatRestartsElsewhereIsWholeOrAbsent) {
  std::set<bool> outcomes;
  create_vm("d", "host-0");
  for (int step = 0; step < 10; ++step) {
    SCOPED_TRACE(step);
    const std::string contents(2, static_cast<char>('a' + step));
    write_contents("d", contents);
    Node& owner = *simulation.get_topology().find_node(get_vm("d").host());
    outcomes.insert(create_snapshot_with_fault(contents, step * 2ms, [&] {
      owner.kill();
      restart_leader();
    }));
    ASSERT_TRUE(wait_until([&] { return is_running_as_recorded("d"); }, 2min));
    owner.restart();
    simulation.run_for(3s);
  }
  EXPECT_EQ(outcomes.size(), 2);
  EXPECT_TRUE(wait_for_layer_count(1));
}

TEST_F(SnapshotFaultTest, SnapshotIsWholeOrAbsentWheneverAllServersLosePower) {
  for (int step = 0; step < 10; ++step) {
    SCOPED_TRACE(step);
    add_disk("d");
    write_contents("d", "ab");
    create_snapshot_with_fault("ab", step * 2ms, [&] { cut_power_of_all_servers(); });
    EXPECT_EQ(read_contents("d"), "ab");
    simulation.run_for(5s);
    remove_disk("d");
  }
  expect_empty_pool();
}

TEST_F(SnapshotFaultTest, SnapshotIsPendingWhileItsOwnerLacksStorage) {
  add_disk("d");
  write_contents("d", "ab");
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  EXPECT_ERROR(try_call("CreateSnapshot", "name: 's' disk: 'd'"), ErrorCode::kPending);
  restart_leader();
  EXPECT_TRUE(list_snapshot_names().empty());
  EXPECT_TRUE(
      is_refused("CreateDisk", "name: 'c' snapshot: 's'", ErrorCode::kFailedPrecondition, "being created"));
  EXPECT_TRUE(is_refused("DeleteSnapshot", "name: 's'", ErrorCode::kFailedPrecondition, "being created"));
  simulation.get_topology().heal_partitions();
  EXPECT_EQ(controllers.wait_for_command("CreateSnapshot", 3min).state(), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(export_snapshot("s"), "ab");
}

TEST_F(SnapshotFaultTest, TakeoverThatLosesUnflushedWritesRejectsAPendingSnapshot) {
  add_disk("d");
  write_contents("d", "a", /*force_unit_access=*/true);
  write_contents("d", " b");
  simulation.get_topology().partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  start_call("CreateSnapshot", "name: 's' disk: 'd'");
  simulation.run_for(1s);
  // It gets the group's lock when the owner's first attempt has failed.
  start_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  ASSERT_TRUE(wait_until([&] { return describe_disk("d").owner().host() == "host-1"; }, 3min));
  EXPECT_EQ(controllers.wait_for_command("CreateSnapshot").state(), v1::COMMAND_STATE_REJECTED);
  EXPECT_TRUE(list_snapshot_names().empty());
  EXPECT_EQ(read_contents("d"), "a");
}

TEST_F(SnapshotFaultTest, MergeKeepsTheContentsWheneverItIsInterrupted) {
  for (int step = 0; step < 24; ++step) {
    SCOPED_TRACE(step);
    add_disk("d");
    write_contents("d", "aaaa");
    create_snapshot("s1", "d");
    if (step % 4 == 3) {
      call("ResizeDisk", fmt::format("name: 'd' size: {}", kLargeSize));
    }
    write_contents("d", " b.");
    create_snapshot("s2", "d");
    delete_snapshot("s1");
    simulation.run_for(step * 1ms);
    if (step % 3 == 2) {
      cut_power_of_all_servers();
    } else {
      restart_leader();
    }
    ASSERT_TRUE(wait_for_layer_count(1));
    simulation.run_for(5s);
    EXPECT_EQ(read_contents("d"), "ab.a");
    EXPECT_EQ(export_snapshot("s2"), "ab.a");
    remove_disk("d");
    delete_snapshot("s2");
    ASSERT_TRUE(wait_for_layer_count(0));
  }
  expect_empty_pool();
}

TEST_F(SnapshotFaultTest, DeposedLeaderOverwritesNoLaterMerge) {
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    add_disk("d");
    for (const char* name : {"a", "b", "c"}) {
      write_contents("d", name);
      create_snapshot(name, "d");
    }
    delete_snapshot("a");
    simulation.run_for(step * 1ms);
    Node& deposed = controllers.get_node(*controllers.find_leader());
    const size_t successor_index = 1 - *controllers.find_leader();
    deposed.freeze();
    const std::string request = encode_request("DeleteSnapshot", "name: 'b'");
    ASSERT_TRUE(wait_until([&] {
      return simulation.run(controllers.call_controller(successor_index, "DeleteSnapshot", {request}))
          .has_value();
    }));
    ASSERT_TRUE(wait_for_layer_count(1));
    deposed.thaw();
    simulation.run_for(10s);
    EXPECT_EQ(export_snapshot("c"), "c");
    remove_disk("d");
    delete_snapshot("c");
    ASSERT_TRUE(wait_for_layer_count(0));
  }
}

TEST_F(SnapshotFaultTest, ReplacedLogsRemainWhileAHostCannotBeTold) {
  add_disk("d");
  write_contents("d", "aaa");
  create_snapshot("s1", "d");
  write_contents("d", " b");
  create_snapshot("s2", "d");
  call("DetachDisk", "name: 'd'");
  attach_to_host("d", 1);
  simulation.get_topology().partition_nodes({&hosts[1].get_node()}, controllers.get_nodes());
  delete_snapshot("s1");
  simulation.run_for(30s);
  ASSERT_EQ(list_records<stored::Layer>().size(), 1);
  EXPECT_TRUE(list_records<stored::Layer>().front().has_replaced());
  EXPECT_EQ(read_contents("d"), "aba");
  simulation.get_topology().heal_partitions();
  EXPECT_TRUE(wait_for_layer_count(1));
}

TEST_F(SnapshotFaultTest, RevertAndFlatteningAreAtomicWheneverTheControllerCrashes) {
  std::set<bool> revert_outcomes;
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    import_image("base", kMiB, {{0, std::string(3 * kBlockSize, 'z')}});
    add_disk("d", "base_image: 'base'");
    write_contents("d", "a");
    create_snapshot("s", "d");
    write_contents("d", " b");
    if (!run_with_fault("FlattenDisk", "name: 'd'", step * 2ms, [&] { restart_leader(); })) {
      call("FlattenDisk", "name: 'd'");
    }
    call("DeleteImage", "name: 'base'");
    EXPECT_EQ(read_contents("d"), "abz");
    ASSERT_TRUE(wait_for_layer_count(1));
    call("DetachDisk", "name: 'd'");
    const bool is_reverted =
        run_with_fault("RevertDisk", "name: 'd' snapshot: 's'", step * 400us, [&] { restart_leader(); });
    revert_outcomes.insert(is_reverted);
    attach_to_host("d");
    EXPECT_EQ(read_contents("d"), is_reverted ? "azz" : "abz");
    remove_disk("d");
    delete_snapshot("s");
  }
  EXPECT_EQ(revert_outcomes.size(), 2);
  expect_empty_pool();
}

// Compares every disk and snapshot with a model after random commands, while merges run and nodes restart.
class RandomSnapshotTest : public SnapshotFaultTest {
 protected:
  // The key is the name.
  using Contents = std::map<std::string, std::string>;

  size_t draw_index(size_t count) { return random_() % count; }
  std::string draw_name(const Contents& contents) {
    return std::next(contents.begin(), draw_index(contents.size()))->first;
  }
  bool run_command(const std::string& method_name, const std::string& request_text) {
    const size_t fault = draw_index(10);
    const bool has_succeeded = run_with_fault(method_name, request_text, draw_index(200) * 100us, [&] {
      if (fault == 0) {
        restart_leader();
      } else if (fault == 1) {
        storage.restart_server(draw_index(storage.get_server_count()));
      }
    });
    success_counts[method_name] += has_succeeded ? 1 : 0;
    return has_succeeded;
  }
  void write_random_blocks(const std::string& disk) {
    std::string changes;
    std::string& contents = disks.at(disk);
    contents.resize(kFirstHighBlockIndex, '.');
    for (char& block : contents) {
      changes += "      ..abcdefgh"[draw_index(16)];
      block = changes.back() == ' ' ? block : changes.back();
    }
    contents = trim_zeros(contents);
    write_contents(disk, changes);
  }
  void run_random_step(const std::string& new_name) {
    const std::string disk = draw_name(disks);
    write_random_blocks(disk);
    const size_t choice = draw_index(10);
    if (choice < 3 || snapshots.empty()) {
      if (run_command("CreateSnapshot", fmt::format("name: '{}' disk: '{}'", new_name, disk))) {
        snapshots[new_name] = disks.at(disk);
      }
      return;
    }
    const std::string snapshot = draw_name(snapshots);
    const std::string snapshot_field = fmt::format(" snapshot: '{}'", snapshot);
    if (choice < 6) {
      if (run_command("DeleteSnapshot", format_name(snapshot))) {
        snapshots.erase(snapshot);
      }
    } else if (choice == 6 && disks.size() > 2) {
      remove_disk(disk);
      disks.erase(disk);
    } else if (choice == 6) {
      add_clone(new_name, snapshot, draw_index(hosts.size()));
      disks[new_name] = snapshots.at(snapshot);
    } else if (choice == 7) {
      call("DetachDisk", format_name(disk));
      if (run_command("RevertDisk", format_name(disk) + snapshot_field)) {
        disks[disk] = snapshots.at(snapshot);
      }
      attach_to_host(disk, draw_index(hosts.size()));
    } else if (choice == 8) {
      run_command("FlattenDisk", format_name(disk));
    } else {
      const bool is_on_first_host = describe_disk(disk).owner().host() == "host-0";
      run_command("TransferDisk",
                  fmt::format("name: '{}' destination_host: 'host-{:d}'", disk, is_on_first_host));
    }
  }

  Contents disks;
  Contents snapshots;
  std::map<std::string, int> success_counts;

 private:
  std::mt19937_64 random_{get_seed()};
};

TEST_F(RandomSnapshotTest, DisksAndSnapshotsEqualTheirModel) {
  import_image("base", kMiB, {{0, std::string(5 * kBlockSize, 'z')}});
  add_disk("d", "base_image: 'base'");
  disks["d"] = "zzzzz";
  for (int step = 0; step < 150; ++step) {
    SCOPED_TRACE(step);
    run_random_step(fmt::format("n{}", step));
    const std::string disk = draw_name(disks);
    ASSERT_EQ(read_contents(disk), disks.at(disk)) << disk;
    if (!snapshots.empty()) {
      const std::string snapshot = draw_name(snapshots);
      ASSERT_EQ(export_snapshot(snapshot), snapshots.at(snapshot)) << snapshot;
    }
  }
  EXPECT_GE(success_counts["CreateSnapshot"], 10);
  EXPECT_GE(success_counts["DeleteSnapshot"], 10);
  for (const auto& [name, contents] : snapshots) {
    EXPECT_EQ(export_snapshot(name), contents) << name;
    delete_snapshot(name);
  }
  for (const auto& [name, contents] : disks) {
    EXPECT_EQ(read_contents(name), contents) << name;
    remove_disk(name);
  }
  ASSERT_TRUE(wait_for_layer_count(0));
  call("DeleteImage", "name: 'base'");
  expect_empty_pool();
}

}  // namespace
}  // namespace handoff::sim

// The result of a command matches its effect, also if its host is slow, or reports but cannot be reached.

#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {
namespace {

class UnansweredCommandTest : public OwnershipTest {
 protected:
  // The host's reports still reach the controllers.
  void refuse_controllers(size_t host_index) {
    for (Node* controller : controllers.get_nodes()) {
      hosts[host_index].get_node().get_sockets().refused_clients.insert(controller);
      topology.reset_connections(*controller, hosts[host_index].get_node());
    }
  }

  void accept_controllers() {
    for (SimulatedHost& host : hosts) {
      host.get_node().get_sockets().refused_clients.clear();
    }
  }

  // As after SIGTERM: the successor does not wait for the leader's lease to expire.
  Node& stop_leader() {
    const size_t index = controllers.find_leader().value();
    Node& leader = controllers.get_node(index);
    leader.spawn([this, index](Runtime&) { return controllers.get_controller(index).stop(); });
    return leader;
  }

  // Runs `inject_faults` beside the command.
  Result<wire::Empty> call_with_faults(const std::string& method_name, const std::string& request_text,
                                       const std::function<Task<>()>& inject_faults) {
    TaskScope faults;
    storage.get_admin_node().call([&] { faults.spawn(inject_faults()); });
    const auto response = try_call(method_name, request_text);
    EXPECT_TRUE(simulation.run_until([&] { return faults.empty(); }));
    return response;
  }

  void set_storage_link(size_t host_index, std::optional<LinkOptions> options) {
    for (Node* server : storage.get_nodes()) {
      topology.set_link_options(hosts[host_index].get_node(), *server, options);
    }
  }

  v1::Attachment attach_new_disk(const std::string& host_name = "host-0") {
    call("CreateDisk", fmt::format("name: 'd' size: {}", kDiskSize));
    return call<v1::Attachment>("AttachDisk", "name: 'd' host: '" + host_name + "'");
  }

  // host-0 cannot flush for `duration`, and cannot be reached after the first second.
  Result<wire::Empty> detach_during_outage(Duration duration) {
    topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
    const auto detachment = call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
      co_await sleep_for(1s);
      refuse_controllers(0);
      co_await sleep_for(duration - 1s);
      topology.heal_partitions();
    });
    simulation.run_for(30s);
    return detachment;
  }

  // Holds the migration of "web" from host-0 to host-1 in the Converge phase.
  uint64_t start_slow_migration(Duration hold_duration) {
    create_vm("web", "host-0");
    const auto migration = call<v1::Migration>(
        "MigrateVm", fmt::format("name: 'web' destination_host: 'host-1' options {{ converge_timeout_ns: {} "
                                 "hold_phase: MIGRATION_PHASE_CONVERGE hold_duration_ns: {} }}",
                                 (hold_duration + 1min).count(), hold_duration.count()));
    simulation.run_for(1s);
    return migration.id();
  }

  wire::MigrationOutcome get_outcome(uint64_t migration_id) {
    return call<v1::Migration>("GetMigration", fmt::format("id: {}", migration_id)).status().outcome();
  }

  void expect_migration_completes(uint64_t migration_id) {
    simulation.run_for(200s);
    accept_controllers();
    topology.heal_partitions();
    simulation.run_for(10s);
    EXPECT_EQ(get_vm("web").host(), "host-1");
    EXPECT_EQ(get_outcome(migration_id), wire::MIGRATION_OUTCOME_COMPLETED);
    expect_running("web", 1);
  }

  // The latest detachment must have an outcome that matches the answer, and whether `attachment` still works.
  void expect_truthful_detachment(const Result<wire::Empty>& answer, const v1::Attachment& attachment) {
    const bool is_rejected = !answer && answer.error().code != ErrorCode::kPending;
    EXPECT_EQ(wait_for_state("DetachDisk"),
              is_rejected ? v1::COMMAND_STATE_REJECTED : v1::COMMAND_STATE_SUCCEEDED);
    EXPECT_EQ(write_disk(attachment, 0, std::string(kSectorSize, 'y')).has_value(), is_rejected);
    if (!is_rejected) {
      EXPECT_EQ(export_volume("disk: 'd'").at(0).substr(0, kSectorSize), std::string(kSectorSize, 'x'));
    }
  }

  static constexpr uint64_t kDiskSize = 32 * kMiB;
};

TEST_F(UnansweredCommandTest, TakeoverThatOnlyReportsShowSucceeds) {
  attach_new_disk();
  set_storage_link(1, LinkOptions{.delay = 400ms});
  const auto takeover =
      call_with_faults("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER", [&]() -> Task<> {
        co_await sleep_for(100ms);
        refuse_controllers(1);
      });
  simulation.run_for(30s);
  accept_controllers();
  simulation.run_for(10s);
  EXPECT_EQ(get_owner("d").host(), "host-1");
  EXPECT_OK(takeover);
}

TEST_F(UnansweredCommandTest, TakeoverThatHasNotArrivedIsPendingAndCompletes) {
  const v1::Attachment attachment = attach_new_disk();
  refuse_controllers(1);
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"),
               ErrorCode::kPending);
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 10s);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
  accept_controllers();
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(get_owner("d").host(), "host-1");
  EXPECT_FALSE(write_disk(attachment, 0, std::string(kSectorSize, 'y')));
}

TEST_F(UnansweredCommandTest, AttachmentOnTheOwnerSupersedesAPendingTakeover) {
  const v1::Attachment attachment = attach_new_disk();
  refuse_controllers(1);
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"),
               ErrorCode::kPending);
  EXPECT_GT(call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'").epoch(), attachment.epoch());
  EXPECT_THAT(call<v1::CommandList>("ListCommands", "only_pending: true").commands(), testing::IsEmpty());
  accept_controllers();
  simulation.run_for(30s);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'x')));
}

TEST_F(UnansweredCommandTest, PendingAttachmentIsRejectedIfItsHostReturnsCordoned) {
  call("CreateDisk", "name: 'd' size: 4096");
  hosts[0].get_node().kill();
  EXPECT_ERROR(try_call("AttachDisk", "name: 'd' host: 'host-0'"), ErrorCode::kPending);
  call("CordonHost", "name: 'host-0'");
  hosts[0].get_node().restart();
  EXPECT_EQ(wait_for_state("AttachDisk"), v1::COMMAND_STATE_REJECTED);
  call("UncordonHost", "name: 'host-0'");
  simulation.run_for(30s);
  EXPECT_EQ(get_owner("d").host(), "");
}

TEST_F(UnansweredCommandTest, DetachmentThatOnlyReportsShowSucceeds) {
  set_storage_link(0, LinkOptions{.delay = 100ms});
  call("CreateDisk", "name: 'd' size: 4096");
  std::set<bool> results;
  for (Duration delay = 50ms; delay < 1200ms; delay += 100ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
    ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
    const Duration start_time = simulation.get_elapsed_time();
    const auto detachment = call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
      co_await sleep_for(delay);
      refuse_controllers(0);
    });
    // Otherwise the command has ended before the fault.
    if (simulation.get_elapsed_time() - start_time > delay + 100ms) {
      results.insert(detachment.has_value());
    }
    simulation.run_for(30s);
    accept_controllers();
    expect_truthful_detachment(detachment, attachment);
    simulation.run_for(5s);
  }
  EXPECT_EQ(results.size(), 2);
}

TEST_F(UnansweredCommandTest, DetachmentOfAnUnreachableHostInAStorageOutageHasItsReportedResult) {
  set_storage_link(0, LinkOptions{.delay = 100ms});
  call("CreateDisk", "name: 'd' size: 4096");
  std::set<bool> results;
  for (Duration delay = 50ms; delay < 1200ms; delay += 100ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
    ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
    const auto detachment = call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
      co_await sleep_for(delay);
      refuse_controllers(0);
      topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
      co_await sleep_for(12s);
      topology.heal_partitions();
    });
    results.insert(detachment.has_value());
    simulation.run_for(30s);
    topology.heal_partitions();
    accept_controllers();
    expect_truthful_detachment(detachment, attachment);
    simulation.run_for(5s);
  }
  // An outage that starts during the flush leaves the command pending, because the close has not begun.
  EXPECT_EQ(results.size(), 2);
}

TEST_F(UnansweredCommandTest, DetachmentIsRepeatedToAHostThatIsUnreachableForLessThanTheTimeout) {
  const v1::Attachment attachment = attach_new_disk();
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  refuse_controllers(0);
  EXPECT_OK(call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
    co_await sleep_for(25s);
    accept_controllers();
  }));
  EXPECT_EQ(get_owner("d").host(), "");
}

TEST_F(UnansweredCommandTest, UnansweredDetachmentIsPendingAndFlushes) {
  const v1::Attachment attachment = attach_new_disk();
  ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
  const auto detachment = detach_during_outage(40s);
  EXPECT_ERROR(detachment, ErrorCode::kPending);
  accept_controllers();
  expect_truthful_detachment(detachment, attachment);
}

TEST_F(UnansweredCommandTest, OutageDuringADetachmentLeavesTheDiskAttachedOrDetached) {
  call("CreateDisk", "name: 'd' size: 4096");
  set_storage_link(0, LinkOptions{.delay = 10ms});
  std::set<bool> results;
  for (Duration delay = 2ms; delay < 100ms; delay += 5ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
    std::string acknowledged_data;
    TaskScope writer;
    Node& node = hosts[0].get_node();
    node.call([&] {
      writer.spawn([&]() -> Task<> {
        const auto device =
            get_value(co_await nbd::connect_to_uri(node.get_runtime().get_network(), attachment.nbd_uri()));
        for (int index = 0; index < 200; ++index, co_await sleep_for(1ms)) {
          const std::string data = fmt::format("{:4096}", index);
          if (!co_await device->write(0, Buffer::copy_from(data), false)) {
            co_return;
          }
          acknowledged_data = data;
        }
      });
    });
    simulation.run_for(5ms);
    const auto detachment = call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
      co_await sleep_for(delay);
      topology.partition_nodes({&node}, storage.get_nodes());
    });
    results.insert(detachment.has_value());
    topology.heal_partitions();
    simulation.run_for(30s);
    ASSERT_TRUE(writer.empty());
    if (!detachment) {
      EXPECT_ERROR(detachment, ErrorCode::kFailedPrecondition);
      ASSERT_EQ(get_owner("d").nbd_uri(), attachment.nbd_uri()) << detachment.error().message;
      EXPECT_EQ(acknowledged_data, fmt::format("{:4096}", 199));
      call("DetachDisk", "name: 'd'");
    }
    EXPECT_EQ(get_owner("d").host(), "");
    EXPECT_TRUE(export_volume("disk: 'd'") == Chunks({{0, acknowledged_data}}));
  }
  EXPECT_EQ(results.size(), 2);
}

TEST_F(UnansweredCommandTest, GuestOfAPendingStartKeepsRunningWhenItsHostReturns) {
  create_vm("web", "host-0");
  call("StopVm", "name: 'web'");
  set_storage_link(0, LinkOptions{.delay = 100ms});
  const auto start = call_with_faults("StartVm", "name: 'web' host: 'host-0'", [&]() -> Task<> {
    co_await sleep_for(200ms);
    topology.partition_nodes({&hosts[0].get_node()}, controllers.get_nodes());
  });
  EXPECT_ERROR(start, ErrorCode::kPending);
  EXPECT_EQ(wait_for_state("StartVm", 10s), v1::COMMAND_STATE_PENDING);
  topology.heal_partitions();
  EXPECT_EQ(wait_for_state("StartVm"), v1::COMMAND_STATE_SUCCEEDED);
  simulation.run_for(30s);
  expect_running("web", 2);
}

TEST_F(UnansweredCommandTest, DelayedRestartDoesNotDisplaceAnOwnerThatHasReturned) {
  create_vm("web", "host-0");
  call("CordonHost", "name: 'host-2'");
  call("CordonHost", "name: 'host-3'");
  topology.isolate_node(hosts[0].get_node());
  wait_for_record<stored::Group>([](const stored::Group& group) { return group.opening_host() == "host-1"; });
  hosts[1].get_node().freeze();
  simulation.run_for(10s);
  topology.heal_partitions();
  simulation.run_for(20s);
  // The guest now runs only under the controller's lease, and storage would let the request pass.
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  simulation.run_for(10s);
  hosts[1].get_node().thaw();
  simulation.run_for(20s);
  topology.heal_partitions();
  simulation.run_for(10s);
  expect_running("web", 1);
}

TEST_F(UnansweredCommandTest, StopReportsThatTheHostCrashedBeforeItsFlush) {
  create_vm("web", "host-0");
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  std::ignore = call_with_faults("StopVm", "name: 'web'", [&]() -> Task<> {
    co_await sleep_for(1s);
    hosts[0].get_node().restart();
  });
  EXPECT_EQ(wait_for_state("StopVm"), v1::COMMAND_STATE_SUCCEEDED);
  expect_stopped("web", 1);
  EXPECT_THAT(get_vm("web").reason(), testing::HasSubstr("unflushed writes may be lost"));
}

TEST_F(UnansweredCommandTest, DetachmentIsRejectedIfTheHostCrashesBeforeItsFlush) {
  ASSERT_OK(write_without_flush(attach_new_disk(), std::string(kSectorSize, 'x')));
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  EXPECT_FALSE(call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
    co_await sleep_for(1s);
    hosts[0].get_node().restart();
  }));
  const v1::Command command = controllers.wait_for_command("DetachDisk");
  EXPECT_EQ(command.state(), v1::COMMAND_STATE_REJECTED);
  EXPECT_THAT(command.reason(), testing::HasSubstr("unflushed writes"));
  EXPECT_FALSE(call<v1::Disk>("DetachDisk", "name: 'd'").has_owner());
}

TEST_F(UnansweredCommandTest, StopThatOnlyReportsShowDoesNotRebootTheGuest) {
  create_vm("web", "host-0");
  topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
  const auto stop = call_with_faults("StopVm", "name: 'web'", [&]() -> Task<> {
    co_await sleep_for(1s);
    refuse_controllers(0);
  });
  EXPECT_ERROR(stop, ErrorCode::kPending);
  accept_controllers();
  topology.heal_partitions();
  simulation.run_for(60s);
  expect_stopped("web", 1);
  EXPECT_EQ(wait_for_state("StopVm", 0s), v1::COMMAND_STATE_SUCCEEDED);
}

TEST_F(UnansweredCommandTest, PartitionDuringAStopDoesNotRebootTheGuest) {
  set_storage_link(0, LinkOptions{.delay = 20ms});
  int pending_count = 0;
  for (Duration delay = 100us; delay < 50ms; delay *= 2) {
    const std::string name = fmt::format("vm-{}", delay / 1us);
    create_vm(name, "host-0");
    const auto stop = call_with_faults("StopVm", "name: '" + name + "'", [&]() -> Task<> {
      co_await sleep_for(delay);
      disconnect_from_controllers({&hosts[0].get_node()});
    });
    restart_leader();
    simulation.run_for(30s);
    topology.heal_partitions();
    simulation.run_for(30s);
    expect_stopped(name, 1);
    EXPECT_EQ(wait_for_state("StopVm", 0s), v1::COMMAND_STATE_SUCCEEDED) << name;
    pending_count += stop ? 0 : 1;
  }
  EXPECT_GT(pending_count, 1);
  EXPECT_TRUE(guests.running_guests.empty());
}

TEST_F(UnansweredCommandTest, PendingStopDoesNotPreventAStartAndALaterRestart) {
  create_vm("web", "host-0");
  disconnect_from_controllers({&hosts[0].get_node()});
  EXPECT_ERROR(try_call("StopVm", "name: 'web'"), ErrorCode::kPending);
  topology.heal_partitions();
  ASSERT_TRUE(wait_until([&] { return try_call("StartVm", "name: 'web' host: 'host-0'").has_value(); }));
  simulation.run_for(20s);
  stop_host(0);
  hosts[0].get_node().restart();
  simulation.run_for(60s);
  EXPECT_TRUE(is_running_as_recorded("web"));
}

TEST_F(UnansweredCommandTest, DetachmentWaitsForFlushesThatMakeProgress) {
  constexpr uint64_t kWriteSize = kMiB;
  SimulatedHost& host = hosts.emplace_back(
      simulation, 1,
      host::HostOptions{.name = "slow",
                        .controller_addresses = controllers.get_addresses(),
                        .cache = {.capacity_bytes = 4 * kDiskSize},
                        .create_hypervisors = [](Runtime&, size_t) { return attachment::Hypervisors(); }});
  // One flush of the whole disk takes 100 s.
  set_storage_link(hosts.size() - 1,
                   LinkOptions{.bytes_per_second = kDiskSize / 100, .max_shared_queue_delay = 100ms});
  simulation.run_for(2s);
  const v1::Attachment attachment = attach_new_disk("slow");
  uint64_t write_count = 0;
  host.get_node().spawn([&](Runtime& runtime) -> Task<> {
    const auto device = get_value(co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
    const Buffer data = Buffer::copy_from(std::string(kWriteSize, 'x'));
    while (co_await device->write(write_count * kWriteSize % kDiskSize, data, false)) {
      ++write_count;
      co_await sleep_for(50ms);
    }
  });
  ASSERT_TRUE(simulation.run_until([&] { return write_count >= kDiskSize / kWriteSize; }));
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_OK(try_call("DetachDisk", "name: 'd'"));
  EXPECT_GT(simulation.get_elapsed_time() - start_time, 2min);
  EXPECT_TRUE(export_volume("disk: 'd'") == Chunks({{0, std::string(kDiskSize, 'x')}}));
}

TEST_F(UnansweredCommandTest, DetachmentThatAGracefulStopInterruptsNamesTheStop) {
  set_storage_link(0, LinkOptions{.delay = 100ms});
  call("CreateDisk", "name: 'd' size: 4096");
  std::set<bool> results;
  for (Duration delay = 10ms; delay < 1000ms; delay += 50ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
    ASSERT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
    const auto detachment = call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
      co_await sleep_for(delay);
      co_await hosts[0].request_stop().wait();
    });
    hosts[0].get_node().restart();
    simulation.run_for(10s);
    results.insert(detachment.has_value());
    expect_truthful_detachment(detachment, attachment);
    if (!detachment) {
      EXPECT_THAT(detachment.error().message, testing::ContainsRegex("stopping|restarting"));
    }
  }
  EXPECT_EQ(results.size(), 2);
}

// The parameter is the time from the start of a command until the fault.
class InterruptedCloseTest : public UnansweredCommandTest, public testing::WithParamInterface<int> {
 protected:
  Task<> replace_leader() {
    co_await sleep_for(GetParam() * 1ms);
    Node& leader = stop_leader();
    co_await sleep_for(50ms);
    leader.restart();
  }

  void reset_controller_connections() {
    for (Node* controller : controllers.get_nodes()) {
      topology.reset_connections(*controller, hosts[0].get_node());
    }
  }

  // A close on host-0 cannot finish for `duration`.
  void block_storage(Duration duration) {
    topology.partition_nodes({&hosts[0].get_node()}, storage.get_nodes());
    storage.get_admin_node().spawn([this, duration](Runtime&) -> Task<> {
      co_await sleep_for(duration);
      topology.heal_partitions();
    });
  }

  v1::Attachment attach_blocked_disk(Duration duration) {
    const v1::Attachment attachment = attach_new_disk();
    EXPECT_OK(write_without_flush(attachment, std::string(kSectorSize, 'x')));
    block_storage(duration);
    return attachment;
  }

  void expect_start_after_failover_persists(const std::string& method_name) {
    create_vm("web", "host-0");
    block_storage(9s);
    ASSERT_FALSE(call_with_faults(method_name, "name: 'web'", [&] { return replace_leader(); }));
    // A leader that stops within the first milliseconds has not stored the deletion.
    const auto commands = call<v1::CommandList>("ListCommands").commands();
    const bool is_deletion_stored = std::any_of(
        commands.begin(), commands.end(), [](const auto& command) { return command.method() == "DeleteVm"; });
    EXPECT_TRUE(is_deletion_stored || method_name != "DeleteVm" || GetParam() < 10);
    if (is_deletion_stored) {
      EXPECT_FALSE(try_call("StartVm", "name: 'web'"));
      ASSERT_EQ(wait_for_state("DeleteVm"), v1::COMMAND_STATE_SUCCEEDED);
      ASSERT_TRUE(wait_until([&] { return get_host("host-0").state() == v1::NODE_STATE_UP; }));
      call("CreateVm", "spec { name: 'web' workload {} } disks: 'web' host: 'host-0'");
    } else {
      ASSERT_OK(try_call("StartVm", "name: 'web'"));
    }
    const int boot_count = guests.boot_counts["web"];
    simulation.run_for(60s);
    expect_running("web", boot_count);
  }
};

TEST_P(InterruptedCloseTest, NextLeaderCompletesADetachment) {
  const v1::Attachment attachment = attach_blocked_disk(9s);
  ASSERT_FALSE(call_with_faults("DetachDisk", "name: 'd'", [&] { return replace_leader(); }));
  simulation.run_for(60s);
  // The leader may have stopped before the catalog had the command.
  if (GetParam() < 10 && !get_owner("d").host().empty()) {
    EXPECT_THROW(controllers.wait_for_command("DetachDisk"), std::runtime_error);
    EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'y')));
  } else {
    expect_truthful_detachment({}, attachment);
  }
}

TEST_P(InterruptedCloseTest, DetachmentSurvivesResets) {
  attach_blocked_disk(36s);
  EXPECT_OK(call_with_faults("DetachDisk", "name: 'd'", [&]() -> Task<> {
    for (const Duration delay : {Duration(10s + GetParam() * 1ms), Duration(12s), Duration(8s)}) {
      co_await sleep_for(delay);
      reset_controller_connections();
    }
  }));
  EXPECT_TRUE(export_volume("disk: 'd'") == Chunks({{0, std::string(kSectorSize, 'x')}}));
}

TEST_P(InterruptedCloseTest, StartAfterAnInterruptedStopPersists) {
  expect_start_after_failover_persists("StopVm");
}

TEST_P(InterruptedCloseTest, CreationAfterAnInterruptedDeletionPersists) {
  expect_start_after_failover_persists("DeleteVm");
}

INSTANTIATE_TEST_SUITE_P(DelayMs, InterruptedCloseTest,
                         testing::Values(0, 1, 3, 10, 500, 1900, 2100, 3000, 4100, 6000, 8500));

// The parameter is the time until the leader's messages to the host are delayed.
class DelayedCloseTest : public InterruptedCloseTest {
 protected:
  // The delayed request arrives 3.5 s later, when a successor leads.
  void call_with_delayed_request(const std::string& method_name, const std::string& request_text) {
    Node& leader = controllers.get_node(controllers.find_leader().value());
    set_storage_link(0, LinkOptions{.delay = 10ms});
    std::ignore = call_with_faults(method_name, request_text, [&]() -> Task<> {
      co_await sleep_for(GetParam() * 1ms);
      topology.set_link_options(leader, hosts[0].get_node(), LinkOptions{.delay = 3500ms});
      co_await sleep_for(50ms);
      topology.set_link_options(leader, hosts[0].get_node(), std::nullopt);
      stop_leader();
      co_await sleep_for(10ms);
    });
  }
};

TEST_P(DelayedCloseTest, DoesNotEndALaterAttachment) {
  ASSERT_OK(write_without_flush(attach_new_disk(), std::string(kSectorSize, 'x')));
  call_with_delayed_request("DetachDisk", "name: 'd'");
  const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  simulation.run_for(30s);
  EXPECT_OK(write_disk(attachment, 0, std::string(kSectorSize, 'y')));
}

TEST_P(DelayedCloseTest, DoesNotEndALaterStart) {
  create_vm("web", "host-0");
  call_with_delayed_request("StopVm", "name: 'web'");
  call("StartVm", "name: 'web' host: 'host-0'");
  const int boot_count = guests.boot_counts["web"];
  simulation.run_for(30s);
  expect_running("web", boot_count);
}

INSTANTIATE_TEST_SUITE_P(DelayMs, DelayedCloseTest, testing::Values(0, 1, 2, 3, 5, 10, 30, 50, 70, 90));

TEST_F(UnansweredCommandTest, AttachmentDoesNotConfirmAnOwnerThatAnInterruptedTakeoverDisplaces) {
  attach_new_disk();
  topology.partition_nodes({&hosts[1].get_node()}, storage.get_nodes());
  start_call("AttachDisk", "name: 'd' host: 'host-1' mode: ATTACH_MODE_TAKEOVER");
  simulation.run_for(500ms);
  stop_leader();
  simulation.run_for(50ms);
  const auto attachment = try_call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
  topology.heal_partitions();
  simulation.run_for(30s);
  EXPECT_EQ(attachment.has_value(), get_owner("d").host() == "host-0");
}

TEST_F(UnansweredCommandTest, MigrationStaysPendingWhileOnlyTheReportsOfItsHostsArrive) {
  const uint64_t migration_id = start_slow_migration(120s);
  refuse_controllers(0);
  refuse_controllers(1);
  expect_migration_completes(migration_id);
}

TEST_F(UnansweredCommandTest, MigrationStaysPendingWithASilentSourceAndAnUnreachableDestination) {
  const uint64_t migration_id = start_slow_migration(120s);
  disconnect_from_controllers({&hosts[0].get_node()});
  refuse_controllers(1);
  expect_migration_completes(migration_id);
}

TEST_F(UnansweredCommandTest, MigrationStaysPendingWithAnUnreachableSourceAndASilentDestination) {
  const uint64_t migration_id = start_slow_migration(120s);
  refuse_controllers(0);
  disconnect_from_controllers({&hosts[1].get_node()});
  expect_migration_completes(migration_id);
}

TEST_F(UnansweredCommandTest, FailedMigrationDoesNotContinueWhenItsHostsRegainStorage) {
  const uint64_t migration_id = start_slow_migration(20s);
  const std::vector<Node*> nodes{&hosts[0].get_node(), &hosts[1].get_node()};
  disconnect_from_controllers(nodes);
  topology.partition_nodes(nodes, storage.get_nodes());
  ASSERT_TRUE(wait_until([&] { return get_vm("web").migration_id() == 0; }));
  topology.heal_partitions();
  disconnect_from_controllers(nodes);
  simulation.run_for(40s);
  topology.heal_partitions();
  simulation.run_for(10s);
  EXPECT_EQ(get_outcome(migration_id), wire::MIGRATION_OUTCOME_FAILED);
  EXPECT_EQ(get_vm("web").host(), "host-0");
  expect_running("web", 1);
}

TEST_F(UnansweredCommandTest, DetachmentNeedsNoTakeoverIfTheUnrecordedOwnerHasRestarted) {
  attach_new_disk();
  call("DetachDisk", "name: 'd'");
  // The leader and the host crash after the host has acquired the disk, and before its answer arrives.
  for (Node* controller : controllers.get_nodes()) {
    topology.set_link_options(hosts[0].get_node(), *controller, LinkOptions{.delay = 800ms});
  }
  start_call("AttachDisk", "name: 'd' host: 'host-0'");
  simulation.run_for(400ms);
  ASSERT_EQ(get_owner("d").host(), "");
  hosts[0].get_node().kill();
  restart_leader();
  hosts[0].get_node().restart();
  simulation.run_for(30s);
  EXPECT_EQ(wait_for_state("AttachDisk", 0s), v1::COMMAND_STATE_SUCCEEDED);
  EXPECT_EQ(get_owner("d").host(), "host-0");
  EXPECT_OK(try_call("DetachDisk", "name: 'd'"));
}

}  // namespace
}  // namespace handoff::sim

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using LogReplicationTest = AttachedGroupTest;

TEST_F(LogReplicationTest, ReadsDataZeroAndUnallocatedExtents) {
  VolumeStore& disk = first_host.group->get_disk(0);
  const Extent zero{{kBlockSize, kSectorSize}, ExtentKind::kZero};
  ASSERT_OK(
      first_host.node.run([&] { return disk.append(0, {zero}, {}, wire::TRAFFIC_CLASS_GUEST).wait(); }));

  ASSERT_OK_AND_ASSIGN(const auto contents,
                       first_host.run(disk.read({0, 2 * kBlockSize}, wire::TRAFFIC_CLASS_GUEST)));
  const Extent unallocated{{zero.range.end(), kBlockSize - kSectorSize}, ExtentKind::kUnallocated};
  EXPECT_THAT(contents.extents, testing::ElementsAre(Extent{{0, kBlockSize}}, zero, unallocated));
  const uint64_t size = disk.get_geometry().size;
  ASSERT_OK_AND_ASSIGN(const auto allocation, first_host.run(disk.read_allocation({0, size})));
  const Extent remainder{{zero.range.end(), size - zero.range.end()}, ExtentKind::kUnallocated};
  EXPECT_THAT(allocation, testing::ElementsAre(Extent{{0, kBlockSize}}, zero, remainder));
}

TEST_F(LogReplicationTest, FlushLatencyBetweenTwoEpochsIsTheAgeOfTheUncommittedRecord) {
  const wire::LogLayout log_layout = create_group().disks(0).overlay().logs(0);
  auto log = second_host.node.call([&] {
    return std::make_unique<ReplicatedLog>(second_host.pool->get_context(), log_layout,
                                           LogObserver{.on_rejection = [] {}});
  });
  ASSERT_OK(second_host.run(log->recover_and_start_epoch(Epoch(1))));
  partition_servers(second_host, {0, 1, 2, 3});
  second_host.node.call([&] { std::ignore = log->append_metadata("uncommitted"); });
  const auto continuation = second_host.start(log->continue_at_epoch(Epoch(2)));
  simulation.run_for(100ms);

  EXPECT_FALSE(continuation.is_ready());
  EXPECT_GE(second_host.node.call([&] { return log->estimate_flush_latency(); }), 99ms);
  second_host.node.restart();
  second_host.node.call([&] { log.reset(); });
}

TEST_F(LogReplicationTest, PipelinesAppendsOfAllClassesInOrder) {
  std::vector<Future<Result<>>> commits;
  first_host.node.call([&] {
    for (uint64_t version = 1; version <= 300; ++version) {
      commits.push_back(append_blocks(first_host.group->get_disk(0), 5, version,
                                      static_cast<wire::TrafficClass>(version * 7 % 3)));
    }
  });
  EXPECT_TRUE(simulation.run_until(
      [&] {
        EXPECT_TRUE(std::ranges::is_partitioned(commits, &Future<Result<>>::is_ready));
        return commits.back().is_ready();
      },
      10ms));
  EXPECT_EQ(first_host.read_block(5).value(), 300);
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, UrgentAppendOvertakesBulkTrafficOfOtherLogs) {
  const wire::GroupLayout bulk_layout = create_group();
  auto bulk_group = first_host.node.call([&] { return OwnershipGroup(*first_host.pool, bulk_layout); });
  ASSERT_OK(first_host.run(bulk_group.acquire_ownership(wire::OPEN_MODE_ACQUIRE)));
  simulation.get_topology().set_default_link_options(
      {.bytes_per_second = 100 * kMiB, .window_size = 64 * kKiB});
  const auto bulk_commit = first_host.node.call([&] {
    Future<Result<>> commit;
    for (uint64_t index = 0; index < 24; ++index) {
      commit = append_blocks(bulk_group.get_disk(0), index * kBlocksPerRecord, 1,
                             wire::TRAFFIC_CLASS_WRITEBACK, kBlocksPerRecord);
    }
    append_blocks(first_host.group->get_disk(0), 1, 2, wire::TRAFFIC_CLASS_WRITEBACK);
    return commit;
  });

  EXPECT_OK(first_host.write_block(2, 3, 10ms));
  EXPECT_EQ(first_host.read_block(1).value(), 2);
  EXPECT_FALSE(bulk_commit.is_ready());
}

TEST_F(LogReplicationTest, OneFailedServerDelaysNoOperation) {
  const std::vector<std::function<void(sim::Node&)>> faults = {
      &sim::Node::kill, &sim::Node::freeze, [](sim::Node& node) { node.cut_power(); },
      [](sim::Node& node) { node.get_disk().set_stalled(true); }};
  for (size_t index = 0; index < faults.size(); ++index) {
    SCOPED_TRACE(index);
    sim::Node& server = storage.get_node(index % 3);
    faults[index](server);
    for (int read_count = 0; read_count < 10; ++read_count) {
      EXPECT_OK(first_host.read_block(0, 25ms));
    }
    EXPECT_OK(first_host.run(first_host.write_back(1), 50ms));
    EXPECT_OK(first_host.write_block(0, 2, 5ms));
    EXPECT_LT(measure_time([&] { EXPECT_OK(complete_handoff(first_host, second_host)); }), 10ms);
    EXPECT_LT(measure_time([&] { EXPECT_OK(complete_handoff(second_host, first_host)); }), 10ms);
    EXPECT_EQ(first_host.read_block(0, 25ms).value(), 2);
    server.thaw();
    server.get_disk().set_stalled(false);
    storage.restart_server(index % 3);
    expect_identical_replicas();
  }
}

TEST_F(LogReplicationTest, FrozenServerIsDroppedFromPacing) {
  storage.get_node(2).freeze();
  EXPECT_OK(first_host.run(first_host.write_back(1), 45ms));
  EXPECT_OK(first_host.run(first_host.write_back(1), 2ms));
}

TEST_F(LogReplicationTest, FrozenServerCostsBoundedMemory) {
  storage.get_node(2).freeze();
  ASSERT_OK(first_host.run(first_host.write_back(64), 1s));
  EXPECT_LE(first_host.pool->get_counters().retained_bytes, 32 * kMiB);
  simulation.run_for(10s);
  EXPECT_EQ(first_host.pool->get_counters().retained_bytes, 0);

  storage.get_node(2).thaw();
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ResendsFromWindowAfterShortOutage) {
  partition_servers(first_host, {2});
  ASSERT_OK(first_host.write_block(0, 2));
  heal_and_drop_traffic(first_host);

  expect_identical_replicas();
  EXPECT_EQ(first_host.pool->get_counters().catch_up_count, 0);
}

TEST_F(LogReplicationTest, LaggingReplicaRejoinsUnderContinuousWrites) {
  storage.get_node(2).kill();
  ASSERT_OK(first_host.run(first_host.write_back(40)));
  uint64_t version = 0;
  first_host.node.spawn([&](Runtime&) -> Task<> {
    while (true) {
      EXPECT_OK(
          co_await append_blocks(first_host.group->get_disk(0), version % kBlocksPerSegment, version).wait());
      ++version;
    }
  });
  storage.restart_server(2);
  simulation.run_for(500ms);
  const uint64_t catch_up_count = first_host.pool->get_counters().catch_up_count;
  EXPECT_GT(catch_up_count, 0);

  storage.get_node(0).kill();
  const uint64_t expected_version = version + 5;
  EXPECT_TRUE(simulation.run_until([&] { return version >= expected_version; }, 10ms));
  EXPECT_EQ(first_host.pool->get_counters().catch_up_count, catch_up_count);
  first_host.restart_process();
}

TEST_F(LogReplicationTest, LaggingReplicaCatchesUpWhenNeededForQuorum) {
  partition_servers(first_host, {2});
  ASSERT_OK(first_host.write_block(0, 2));
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first_host, second_host));
  storage.get_node(0).freeze();

  ASSERT_OK(second_host.run(second_host.group->get_destination().resume_released(release), 30ms));
  EXPECT_EQ(second_host.read_block(0).value(), 2);
}

TEST_F(LogReplicationTest, AppendWaitsForQuorum) {
  partition_servers(first_host, {1, 2});
  const auto commit = first_host.start_write(0, 2);
  simulation.run_for(20s);
  EXPECT_FALSE(commit.is_ready());
  EXPECT_EQ(first_host.read_block(0).value(), 1);
  EXPECT_FALSE(
      first_host.node.call([&] { return first_host.group->get_commit_probe().check_quorum_health(); }));

  heal_and_drop_traffic(first_host);
  EXPECT_OK(first_host.run(commit.wait(), 1s));
  EXPECT_TRUE(
      first_host.node.call([&] { return first_host.group->get_commit_probe().check_quorum_health(); }));
}

TEST_F(LogReplicationTest, ResendsRecordsThatAllServersLostBeforeSync) {
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).get_disk().set_stalled(true);
  }
  const auto commit = first_host.start_write(0, 2);
  simulation.run_for(5ms);
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).cut_power();
    storage.get_node(index).get_disk().set_stalled(false);
    storage.get_node(index).restart();
  }
  ASSERT_FALSE(commit.is_ready());

  ASSERT_OK(first_host.write_block(1, 3));
  EXPECT_EQ(first_host.read_block(0).value(), 2);
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ReadsAreNotRepeatedWhileTheirRepliesWaitForACongestedLink) {
  ASSERT_OK(first_host.run(first_host.write_back(1)));
  simulation.get_topology().set_default_link_options(
      {.bytes_per_second = 512 * kKiB, .window_size = 64 * kKiB});
  const std::vector<ByteRange> ranges(16, {0, kMiB});
  const auto read_range = [&](ByteRange range) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await first_host.group->get_disk(0).read(range, wire::TRAFFIC_CLASS_GUEST));
    co_return {};
  };
  std::vector<Task<Result<>>> reads;
  std::ranges::transform(ranges, std::back_inserter(reads), read_range);

  // One link alone carries the replies in 32 s.
  EXPECT_OK(first_host.run(run_all(std::move(reads)), 35s));
}

TEST_F(LogReplicationTest, NeverReadsFromLaggingReplica) {
  partition_servers(first_host, {2});
  ASSERT_OK(first_host.write_block(0, 2));
  partition_servers(second_host, {2});
  ASSERT_OK(complete_handoff(first_host, second_host));
  heal_and_drop_traffic(first_host);
  first_host.restart_process();
  partition_servers(second_host, {0, 1});
  simulation.get_topology().partition_nodes({&storage.get_node(2)},
                                            {&storage.get_node(0), &storage.get_node(1)});

  EXPECT_ERROR(second_host.read_block(0, 1s), ErrorCode::kTimeout);
  const ScopedGuardRemoval removal("read_floor");
  EXPECT_EQ(second_host.read_block(0).value(), 1);
}

TEST_F(LogReplicationTest, LateDuplicateDoesNotOverwriteNewerRecord) {
  for (sim::Node* server : storage.get_nodes()) {
    simulation.get_topology().record_connections(first_host.node, *server);
  }
  heal_and_drop_traffic(first_host);
  ASSERT_OK(first_host.write_block(0, 2));
  ASSERT_OK(first_host.write_block(0, 3));
  heal_and_drop_traffic(first_host);
  ASSERT_OK(first_host.write_block(0, 4));

  for (size_t index = 0; index < 3; ++index) {
    ASSERT_GT(simulation.get_topology().replay_connections(first_host.node, storage.get_node(index)), 0);
  }
  for (int read_count = 0; read_count < 20; ++read_count) {
    EXPECT_EQ(first_host.read_block(0).value(), 4);
  }
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ReadFailsOnlyIfEveryReplicaIsCorrupt) {
  for (const size_t corrupt_count : {2, 3}) {
    const uint64_t version = 0x0101010101010101 * ('a' + corrupt_count);
    ASSERT_OK(first_host.write_block(corrupt_count, version));
    simulation.run_for(1s);
    for (size_t index = 0; index < corrupt_count; ++index) {
      ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(std::string(256, 'a' + corrupt_count)), 0);
    }
  }
  EXPECT_OK(first_host.read_block(2));
  EXPECT_ERROR(first_host.read_block(3), ErrorCode::kCorruption);
}

TEST_F(LogReplicationTest, AnnouncesLastCommitOfIdleLog) {
  ASSERT_OK(first_host.write_block(0, 2));
  simulation.run_for(50ms);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(wire::decode_position(get_replica_state(index, get_data_log()).committed()),
              first_host.group->get_committed_positions(0)[0]);
  }
}

TEST_F(LogReplicationTest, MeasuresCommitLatencyOfIdleGroup) {
  const auto sample_latency = [&](Duration sync_latency) {
    for (sim::Node* server : storage.get_nodes()) {
      server->get_disk().get_options().sync_latency = sync_latency;
    }
    for (int count = 0; count < 30; ++count) {
      first_host.node.call([&] { first_host.group->get_commit_probe().start_measurement(); });
      simulation.run_for(10ms);
    }
    return first_host.node.call(
        [&] { return first_host.group->get_commit_probe().get_commit_latency().current; });
  };
  EXPECT_GE(sample_latency(40ms), 40ms);
  EXPECT_LT(sample_latency(200us), 2ms);
}

TEST_F(LogReplicationTest, DeltaContainsExactlyTheCommittedRanges) {
  VolumeStore& disk = first_host.group->get_disk(0);
  const wire::DiskDelta initial = disk.take_delta();
  EXPECT_TRUE(initial.is_everything_changed());
  for (const uint64_t block_index : {kBlocksPerSegment, 3UL, 2UL, 3UL}) {
    ASSERT_OK(first_host.write_block(block_index, 2));
  }
  const auto uncommitted = first_host.start_write(9, 2);

  const wire::DiskDelta delta = disk.take_delta();
  EXPECT_FALSE(delta.is_everything_changed());
  EXPECT_THAT(delta.changed().offsets(), testing::ElementsAre(2 * kBlockSize, 4 * kMiB));
  EXPECT_THAT(delta.changed().lengths(), testing::ElementsAre(2 * kBlockSize, kBlockSize));
  EXPECT_EQ(delta.from(0).sequence(), initial.to(0).sequence());
  EXPECT_EQ(delta.to(0).sequence(), initial.to(0).sequence() + 3);
  ASSERT_OK(first_host.run(uncommitted.wait()));
  EXPECT_THAT(disk.take_delta().changed().offsets(), testing::ElementsAre(9 * kBlockSize));
  disk.stop_change_tracking();
  EXPECT_TRUE(disk.take_delta().is_everything_changed());
}

TEST_F(LogReplicationTest, ImageReadsAreSpreadAndIncludeTheEndOfTheImport) {
  storage.get_node(2).kill();
  ASSERT_OK(first_host.write_block(0, 2));
  wire::VolumeLayout image_layout = layout.disks(0).overlay();
  for (const wire::Position position : first_host.group->get_committed_positions(0)) {
    *image_layout.add_sealed_positions() = wire::encode_position(position);
  }
  ASSERT_OK(first_host.run(first_host.group->detach_disks()));
  storage.restart_server(2);

  const auto image = second_host.node.call([&] { return second_host.pool->open_image(image_layout); });
  const auto get_read_count = [&](size_t index) {
    return storage.get_node(index).get_disk().get_statistics().read_count;
  };
  const std::array initial_counts = {get_read_count(0), get_read_count(1)};
  // Consecutive reads of 128 KiB go to one replica.
  constexpr uint64_t kRunReadCount = 128 * kKiB / kBlockSize;
  for (uint64_t read_count = 0; read_count < 60 * kRunReadCount; ++read_count) {
    EXPECT_EQ(second_host.run(read_version(*image, 0)).value(), 2);
  }
  EXPECT_GE(get_read_count(0), initial_counts[0] + 10 * kRunReadCount);
  EXPECT_GE(get_read_count(1), initial_counts[1] + 10 * kRunReadCount);
  EXPECT_ERROR(second_host.run(append_blocks(*image, 0, 3).wait()), ErrorCode::kNotOwner);
}

}  // namespace
}  // namespace handoff::replication

#include "tests/simulation/replication/replication_cluster.h"

namespace handoff::replication {
namespace {

using LogReplicationTest = AttachedGroupTest;

TEST_F(LogReplicationTest, ReadsDataZeroAndUnallocatedExtents) {
  VolumeStore& disk = first.group->get_disk(0);
  const Extent zero{{kBlockSize, kSectorSize}, ExtentKind::kZero};
  ASSERT_OK(first.node.run([&] { return disk.append(0, {zero}, {}, wire::TRAFFIC_CLASS_GUEST).wait(); }));

  ASSERT_OK_AND_ASSIGN(const auto contents,
                       first.run(disk.read({0, 2 * kBlockSize}, wire::TRAFFIC_CLASS_GUEST)));
  const Extent unallocated{{zero.range.end(), kBlockSize - kSectorSize}, ExtentKind::kUnallocated};
  EXPECT_THAT(contents.extents, testing::ElementsAre(Extent{{0, kBlockSize}}, zero, unallocated));
  ASSERT_OK_AND_ASSIGN(const auto allocation, first.run(disk.read_allocation({0, kGiB})));
  EXPECT_EQ(allocation.at(1), zero);
  EXPECT_EQ(allocation.back().range.end(), disk.get_geometry().segment_size);
}

TEST_F(LogReplicationTest, PipelinesAppendsOfAllClassesInOrder) {
  std::vector<Future<Result<>>> commits;
  first.node.call([&] {
    for (uint64_t version = 1; version <= 300; ++version) {
      commits.push_back(append_blocks(first.group->get_disk(0), 5, version,
                                      static_cast<wire::TrafficClass>(version * 7 % 3)));
    }
  });
  EXPECT_TRUE(simulation.run_until(
      [&] {
        EXPECT_TRUE(std::ranges::is_partitioned(commits, &Future<Result<>>::is_ready));
        return commits.back().is_ready();
      },
      10ms));
  EXPECT_EQ(first.read_block(5).value(), 300);
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, UrgentAppendOvertakesBulkTrafficOfOtherLogs) {
  const wire::GroupLayout bulk_layout = create_group();
  auto bulk_group = first.node.call([&] { return OwnershipGroup(*first.pool, bulk_layout); });
  ASSERT_OK(first.run(bulk_group.acquire(wire::OPEN_MODE_ACQUIRE)));
  simulation.get_topology().set_default_link_options(
      {.bytes_per_second = 100 * kMiB, .window_size = 64 * kKiB});
  const auto bulk_commit = first.node.call([&] {
    Future<Result<>> commit;
    for (uint64_t index = 0; index < 24; ++index) {
      commit = append_blocks(bulk_group.get_disk(0), index * kBlocksPerRecord, 1,
                             wire::TRAFFIC_CLASS_WRITEBACK, kBlocksPerRecord);
    }
    append_blocks(first.group->get_disk(0), 1, 2, wire::TRAFFIC_CLASS_WRITEBACK);
    return commit;
  });

  EXPECT_OK(first.write_block(2, 3, 10ms));
  EXPECT_EQ(first.read_block(1).value(), 2);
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
      EXPECT_OK(first.read_block(0, 25ms));
    }
    EXPECT_OK(first.run(first.write_back(1), 50ms));
    EXPECT_OK(first.write_block(0, 2, 5ms));
    EXPECT_LT(measure_time([&] { EXPECT_OK(complete_handoff(first, second)); }), 10ms);
    EXPECT_LT(measure_time([&] { EXPECT_OK(complete_handoff(second, first)); }), 10ms);
    EXPECT_EQ(first.read_block(0, 25ms).value(), 2);
    server.thaw();
    server.get_disk().set_stalled(false);
    storage.restart_server(index % 3);
    expect_identical_replicas();
  }
}

TEST_F(LogReplicationTest, FrozenServerIsDroppedFromPacing) {
  storage.get_node(2).freeze();
  EXPECT_OK(first.run(first.write_back(1), 45ms));
  EXPECT_OK(first.run(first.write_back(1), 2ms));
}

TEST_F(LogReplicationTest, FrozenServerCostsBoundedMemory) {
  storage.get_node(2).freeze();
  ASSERT_OK(first.run(first.write_back(64), 1s));
  EXPECT_LE(first.pool->get_counters().retained_bytes, 32 * kMiB);
  simulation.run_for(10s);
  EXPECT_EQ(first.pool->get_counters().retained_bytes, 0);

  storage.get_node(2).thaw();
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ResendsFromWindowAfterShortOutage) {
  partition_servers(first, {2});
  ASSERT_OK(first.write_block(0, 2));
  heal_and_drop_traffic(first);

  expect_identical_replicas();
  EXPECT_EQ(first.pool->get_counters().catch_up_count, 0);
}

TEST_F(LogReplicationTest, LaggingReplicaRejoinsUnderContinuousWrites) {
  storage.get_node(2).kill();
  ASSERT_OK(first.run(first.write_back(40)));
  uint64_t version = 0;
  first.node.spawn([&](Runtime&) -> Task<> {
    while (true) {
      EXPECT_OK(
          co_await append_blocks(first.group->get_disk(0), version % kBlocksPerSegment, version).wait());
      ++version;
    }
  });
  storage.restart_server(2);
  simulation.run_for(500ms);
  const uint64_t catch_up_count = first.pool->get_counters().catch_up_count;
  EXPECT_GT(catch_up_count, 0);

  storage.get_node(0).kill();
  const uint64_t expected_version = version + 5;
  EXPECT_TRUE(simulation.run_until([&] { return version >= expected_version; }, 10ms));
  EXPECT_EQ(first.pool->get_counters().catch_up_count, catch_up_count);
  first.restart_process();
}

TEST_F(LogReplicationTest, LaggingReplicaCatchesUpWhenNeededForQuorum) {
  partition_servers(first, {2});
  ASSERT_OK(first.write_block(0, 2));
  ASSERT_OK_AND_ASSIGN(const auto release, release_group(first, second));
  storage.get_node(0).freeze();

  ASSERT_OK(second.run(second.group->acquire_released(release), 30ms));
  ASSERT_OK(second.run(second.group->record_resumed(), 5ms));
  EXPECT_EQ(second.read_block(0).value(), 2);
}

TEST_F(LogReplicationTest, AppendWaitsForQuorum) {
  partition_servers(first, {1, 2});
  const auto commit = first.start_write(0, 2);
  simulation.run_for(20s);
  EXPECT_FALSE(commit.is_ready());
  EXPECT_EQ(first.read_block(0).value(), 1);
  EXPECT_FALSE(first.node.call([&] { return first.group->is_quorum_reachable(); }));

  heal_and_drop_traffic(first);
  EXPECT_OK(first.run(commit.wait(), 1s));
  EXPECT_TRUE(first.node.call([&] { return first.group->is_quorum_reachable(); }));
}

TEST_F(LogReplicationTest, ResendsRecordsThatAllServersLostBeforeSync) {
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).get_disk().set_stalled(true);
  }
  const auto commit = first.start_write(0, 2);
  simulation.run_for(5ms);
  for (size_t index = 0; index < 3; ++index) {
    storage.get_node(index).cut_power();
    storage.get_node(index).get_disk().set_stalled(false);
    storage.get_node(index).restart();
  }
  ASSERT_FALSE(commit.is_ready());

  ASSERT_OK(first.write_block(1, 3));
  EXPECT_EQ(first.read_block(0).value(), 2);
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ReadsAreNotRepeatedWhileTheirRepliesWaitForACongestedLink) {
  ASSERT_OK(first.run(first.write_back(1)));
  simulation.get_topology().set_default_link_options(
      {.bytes_per_second = 512 * kKiB, .window_size = 64 * kKiB});
  const std::vector<ByteRange> ranges(16, {0, kMiB});
  const auto read_range = [&](ByteRange range) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await first.group->get_disk(0).read(range, wire::TRAFFIC_CLASS_GUEST));
    co_return {};
  };
  std::vector<Task<Result<>>> reads;
  std::ranges::transform(ranges, std::back_inserter(reads), read_range);

  // One link alone carries the replies in 32 s.
  EXPECT_OK(first.run(run_all(std::move(reads)), 35s));
}

TEST_F(LogReplicationTest, RecordCommitsOverLinksThatNeedLongerThanTheAppendTimeout) {
  for (size_t index = 0; index < 3; ++index) {
    simulation.get_topology().set_link_options(
        first.node, storage.get_node(index),
        sim::LinkOptions{
            .bytes_per_second = 24 * kKiB, .window_size = 8 * kKiB, .max_shared_queue_delay = 100ms});
  }

  // Each link carries the record in 43 s.
  const auto write_record = [&]() -> Task<Result<>> {
    co_return co_await append_blocks(first.group->get_disk(0), 0, 2, wire::TRAFFIC_CLASS_GUEST,
                                     kBlocksPerRecord)
        .wait();
  };
  ASSERT_OK(first.run(write_record(), 60s));
  EXPECT_EQ(first.read_block(kBlocksPerRecord - 1).value(), 2);
}

TEST_F(LogReplicationTest, NeverReadsFromLaggingReplica) {
  partition_servers(first, {2});
  ASSERT_OK(first.write_block(0, 2));
  partition_servers(second, {2});
  ASSERT_OK(complete_handoff(first, second));
  heal_and_drop_traffic(first);
  first.restart_process();
  partition_servers(second, {0, 1});
  simulation.get_topology().partition_nodes({&storage.get_node(2)},
                                            {&storage.get_node(0), &storage.get_node(1)});

  EXPECT_ERROR(second.read_block(0, 1s), ErrorCode::kTimeout);
  const ScopedGuardRemoval removal("read_floor");
  EXPECT_EQ(second.read_block(0).value(), 1);
}

TEST_F(LogReplicationTest, LateDuplicateDoesNotOverwriteNewerRecord) {
  for (sim::Node* server : storage.get_nodes()) {
    simulation.get_topology().record_connections(first.node, *server);
  }
  heal_and_drop_traffic(first);
  ASSERT_OK(first.write_block(0, 2));
  ASSERT_OK(first.write_block(0, 3));
  heal_and_drop_traffic(first);
  ASSERT_OK(first.write_block(0, 4));

  for (size_t index = 0; index < 3; ++index) {
    ASSERT_GT(simulation.get_topology().replay_connections(first.node, storage.get_node(index)), 0);
  }
  for (int read_count = 0; read_count < 20; ++read_count) {
    EXPECT_EQ(first.read_block(0).value(), 4);
  }
  expect_identical_replicas();
}

TEST_F(LogReplicationTest, ReadFailsOnlyIfEveryReplicaIsCorrupt) {
  for (const size_t corrupt_count : {2, 3}) {
    const uint64_t version = 0x0101010101010101 * ('a' + corrupt_count);
    ASSERT_OK(first.write_block(corrupt_count, version));
    simulation.run_for(1s);
    for (size_t index = 0; index < corrupt_count; ++index) {
      ASSERT_GT(storage.get_node(index).get_disk().corrupt_pattern(std::string(256, 'a' + corrupt_count)), 0);
    }
  }
  EXPECT_OK(first.read_block(2));
  EXPECT_ERROR(first.read_block(3), ErrorCode::kCorruption);
}

TEST_F(LogReplicationTest, AnnouncesLastCommitOfIdleLog) {
  ASSERT_OK(first.write_block(0, 2));
  simulation.run_for(50ms);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(wire::decode_position(get_replica_state(index, get_data_log()).committed()),
              first.group->get_committed_positions(0)[0]);
  }
}

TEST_F(LogReplicationTest, MeasuresCommitLatencyOfIdleGroup) {
  const auto sample_latency = [&](Duration sync_latency) {
    for (sim::Node* server : storage.get_nodes()) {
      server->get_disk().get_options().sync_latency = sync_latency;
    }
    for (int count = 0; count < 30; ++count) {
      first.node.call([&] { return first.group->get_commit_latency(); });
      simulation.run_for(10ms);
    }
    return first.node.call([&] { return first.group->get_commit_latency(); });
  };
  EXPECT_GE(sample_latency(40ms), 40ms);
  EXPECT_LT(sample_latency(200us), 2ms);
}

TEST_F(LogReplicationTest, DeltaContainsExactlyTheCommittedRanges) {
  VolumeStore& disk = first.group->get_disk(0);
  const wire::DiskDelta initial = disk.take_delta();
  EXPECT_TRUE(initial.is_everything_changed());
  for (const uint64_t block_index : {kBlocksPerSegment, 3UL, 2UL, 3UL}) {
    ASSERT_OK(first.write_block(block_index, 2));
  }
  const auto uncommitted = first.start_write(9, 2);

  const wire::DiskDelta delta = disk.take_delta();
  EXPECT_FALSE(delta.is_everything_changed());
  EXPECT_THAT(delta.changed().offsets(), testing::ElementsAre(2 * kBlockSize, 4 * kMiB));
  EXPECT_THAT(delta.changed().lengths(), testing::ElementsAre(2 * kBlockSize, kBlockSize));
  EXPECT_EQ(delta.from(0).sequence(), initial.to(0).sequence());
  EXPECT_EQ(delta.to(0).sequence(), initial.to(0).sequence() + 3);
  ASSERT_OK(first.run(uncommitted.wait()));
  EXPECT_THAT(disk.take_delta().changed().offsets(), testing::ElementsAre(9 * kBlockSize));
  disk.stop_change_tracking();
  EXPECT_TRUE(disk.take_delta().is_everything_changed());
}

TEST_F(LogReplicationTest, ImageReadsAreSpreadAndIncludeTheEndOfTheImport) {
  storage.get_node(2).kill();
  ASSERT_OK(first.write_block(0, 2));
  wire::VolumeLayout image_layout = layout.disks(0).overlay();
  for (const wire::Position position : first.group->get_committed_positions(0)) {
    *image_layout.add_sealed_positions() = wire::encode_position(position);
  }
  ASSERT_OK(first.run(first.group->detach()));
  storage.restart_server(2);

  const auto image = second.node.call([&] { return second.pool->open_image(image_layout); });
  const auto get_read_count = [&](size_t index) {
    return storage.get_node(index).get_disk().get_statistics().read_count;
  };
  const std::array initial_counts = {get_read_count(0), get_read_count(1)};
  for (int read_count = 0; read_count < 60; ++read_count) {
    EXPECT_EQ(second.run(read_version(*image, 0)).value(), 2);
  }
  EXPECT_GE(get_read_count(0), initial_counts[0] + 10);
  EXPECT_GE(get_read_count(1), initial_counts[1] + 10);
  EXPECT_ERROR(second.run(append_blocks(*image, 0, 3).wait()), ErrorCode::kNotOwner);
}

}  // namespace
}  // namespace handoff::replication

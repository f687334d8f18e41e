// The catalog on its own: arbitrary records, on production storage servers.

#include <gmock/gmock.h>

#include "controller/catalog/catalog.h"
#include "replication/repair/repair.h"
#include "tests/support/cluster/simulated_storage.h"
#include "tests/support/controller/memory_metadata_store.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::controller {
namespace {

using testing::HasSubstr;

constexpr char kKeyPrefix[] = "/records/";
constexpr char kInvalidKey[] = "/records/invalid";

class CatalogLogTest : public testing::Test {
 protected:
  explicit CatalogLogTest(uint64_t seed = 1) : simulation(seed) {
    *witness.mutable_layout() = storage.create_log();
    leader.start_process([this](Runtime& runtime) -> Task<> { std::ignore = co_await lead(runtime); });
    EXPECT_TRUE(wait_until_writable());
  }
  ~CatalogLogTest() override { leader.kill(); }

  Task<Result<>> lead(Runtime& runtime) {
    LeaderElection election(store, "leader", "leader:1");
    CO_RETURN_IF_ERROR(co_await election.acquire_leadership(true));
    const auto check_records = [](const RecordMap& records) -> Task<Result<>> {
      co_return records.contains(kInvalidKey) ? make_error(ErrorCode::kCorruption, "invalid record")
                                              : Result<>();
    };
    Catalog own_catalog(runtime, "leader", election, {{kKeyPrefix}, check_records});
    CO_RETURN_IF_ERROR(co_await own_catalog.load_cache(store));
    own_catalog.record_witness(witness);
    own_catalog.request_creation(witness.layout());
    while (true) {
      MetadataWriter own_writer;
      catalog = &own_catalog;
      writer = &own_writer;
      const ScopeExit forget_term([this] {
        catalog = nullptr;
        writer = nullptr;
      });
      CO_RETURN_IF_ERROR(co_await own_catalog.run(own_writer));
    }
  }

  [[nodiscard]] bool wait_until_writable(Duration timeout = 30s) {
    return simulation.run_until([this] { return writer != nullptr && writer->check_writable(); }, timeout);
  }

  // Returns whether the transaction was acknowledged within `timeout`.
  bool commit_transaction(const std::vector<Mutation>& mutations, Duration timeout = 10s) {
    const Future<bool> acknowledgement;
    leader.spawn([=, this](Runtime&) -> Task<> {
      {
        const auto batch = writer->begin_batch();
        std::ranges::for_each(mutations, std::bind_front(&MetadataWriter::write, writer));
      }
      co_await writer->sync();
      witness = catalog->get_witness();
      acknowledgement.set_value(true);
    });
    return simulation.run_until([&] { return acknowledgement.is_ready(); }, timeout);
  }

  void restore_backup(const sim::MemoryMetadataStore::Backup& backup) {
    leader.kill();
    store.restore_backup(backup);
    leader.restart();
  }

  RecordMap read_etcd_records() const {
    RecordMap records = store.create_backup();
    std::erase_if(records, [](const auto& entry) { return !entry.first.starts_with(kKeyPrefix); });
    return records;
  }

  static Mutation make_record(uint64_t index, std::optional<std::string> value) {
    return {fmt::format("{}{}", kKeyPrefix, index), std::move(value)};
  }

  void write_records(size_t record_count, char value) {
    for (size_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(commit_transaction({make_record(index, std::string(100, value))}));
    }
  }

  sim::Simulation simulation;
  sim::MemoryMetadataStore store{simulation};
  sim::SimulatedStorage storage{simulation, {.shard_count = 1}};
  sim::Node& leader = simulation.add_node("leader");
  // As a node would know it after the last acknowledgement.
  wire::CatalogWitness witness;
  Catalog* catalog = nullptr;
  MetadataWriter* writer = nullptr;
};

TEST_F(CatalogLogTest, RefusesACommandThatArrivesBetweenTwoRuns) {
  const auto confirm_without_run = [this](Runtime& runtime) -> Task<Result<>> {
    LeaderElection election(store, "other", "other:1");
    Catalog idle_catalog(runtime, "other", election, {{kKeyPrefix}});
    co_return co_await idle_catalog.confirm_writable();
  };
  sim::Node& node = storage.get_admin_node();
  EXPECT_ERROR(node.run(confirm_without_run(node.get_runtime())), ErrorCode::kUnavailable);
}

TEST_F(CatalogLogTest, ReplaysTheOneTransactionThatACrashHasKeptFromEtcd) {
  write_records(3, 'a');
  store.is_available = false;
  ASSERT_FALSE(commit_transaction({make_record(0, "new"), make_record(1, std::nullopt)}, 100ms));
  leader.kill();
  ASSERT_EQ(read_etcd_records().size(), 3);
  store.is_available = true;
  leader.restart();
  ASSERT_TRUE(wait_until_writable());
  EXPECT_EQ(read_etcd_records(), (RecordMap{{"/records/0", "new"}, {"/records/2", std::string(100, 'a')}}));
}

TEST_F(CatalogLogTest, EtcdReceivesNoTransactionBeforeAQuorumOfTheLog) {
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  EXPECT_FALSE(commit_transaction({make_record(0, "value")}));
  EXPECT_THAT(read_etcd_records(), testing::IsEmpty());
  EXPECT_THAT(writer->check_writable().error().message, HasSubstr("no quorum"));
  storage.restart_server(1);
  ASSERT_TRUE(wait_until_writable());
  EXPECT_TRUE(simulation.run_until([&] { return read_etcd_records().size() == 1; }));
}

TEST_F(CatalogLogTest, OverwritesRecordsThatWereChangedAddedOrDeletedInEtcd) {
  write_records(3, 'a');
  const RecordMap expected_records = read_etcd_records();
  auto backup = store.create_backup();
  backup.at("/records/0")[5] ^= 1;
  backup.erase("/records/1");
  backup["/records/other"] = "value";
  restore_backup(backup);
  ASSERT_TRUE(wait_until_writable());
  EXPECT_EQ(read_etcd_records(), expected_records);
}

TEST_F(CatalogLogTest, ShowsNoRecordOfAnInterruptedReplay) {
  write_records(600, 'a');
  const RecordMap expected_records = read_etcd_records();
  restore_backup({});
  ASSERT_TRUE(simulation.run_until([&] { return !read_etcd_records().empty(); }));
  std::ranges::for_each(storage.get_nodes(), &sim::Node::kill);
  leader.restart();
  simulation.run_for(10s);
  ASSERT_LT(read_etcd_records().size(), expected_records.size());
  EXPECT_TRUE(catalog->is_outdated());
  EXPECT_THAT(catalog->get_records(), testing::IsEmpty());

  std::ranges::for_each(storage.get_nodes(), &sim::Node::restart);
  ASSERT_TRUE(wait_until_writable());
  EXPECT_EQ(read_etcd_records(), expected_records);
}

TEST_F(CatalogLogTest, KeepsABackupIfTheLogHasRecordsThatNoLeaderCouldLoad) {
  write_records(1, 'a');
  const auto backup = store.create_backup();
  const RecordMap expected_records = read_etcd_records();
  ASSERT_TRUE(commit_transaction({{kInvalidKey, ""}}));
  write_records(1, 'b');
  restore_backup(backup);
  EXPECT_FALSE(wait_until_writable());
  EXPECT_THAT(writer->check_writable().error().message, HasSubstr("invalid record"));
  EXPECT_EQ(read_etcd_records(), expected_records);
}

TEST_F(CatalogLogTest, StaysReadOnlyIfEveryReplicaWasRolledBack) {
  std::vector<sim::DiskSnapshot> snapshots;
  for (sim::Node* node : storage.get_nodes()) {
    snapshots.push_back(node->get_disk().take_snapshot());
  }
  write_records(3, 'a');
  leader.kill();
  std::ranges::for_each(storage.get_nodes(), [](sim::Node* node) { node->cut_power(); });
  for (size_t index = 0; index < snapshots.size(); ++index) {
    storage.get_node(index).get_disk().restore_snapshot(snapshots[index]);
  }
  std::ranges::for_each(storage.get_nodes(), &sim::Node::restart);
  leader.restart();
  EXPECT_FALSE(wait_until_writable());
  EXPECT_EQ(read_etcd_records().size(), 3);
}

TEST_F(CatalogLogTest, AcquiresTheLogAgainAfterTheDelayedFenceOfAnEarlierLeader) {
  write_records(1, 'a');
  wire::Holder holder;
  holder.set_host_name("deposed");
  ASSERT_OK(storage.get_admin_node().run(repair::raise_promised_epoch(
      storage.get_admin_pool(), witness.layout(), Epoch(witness.position().epoch()) + 3, holder)));
  const MetadataWriter* const first_writer = writer;
  EXPECT_TRUE(commit_transaction({make_record(0, "new")}));
  EXPECT_EQ(writer, first_writer);
  EXPECT_EQ(read_etcd_records().at("/records/0"), "new");
}

class RandomCatalogLogTest : public CatalogLogTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomCatalogLogTest() : CatalogLogTest(GetParam()) {}

  uint64_t draw_below(uint64_t limit) { return leader.get_runtime().generate_random() % limit; }

  std::vector<Mutation> draw_transaction() {
    std::vector<Mutation> mutations;
    const uint64_t first_index = draw_below(kKeyCount);
    for (uint64_t count = 1 + draw_below(4); count > 0; --count) {
      const std::string value(draw_below(40) == 0 ? 300 * kKiB : draw_below(8 * kKiB), 'a' + draw_below(26));
      mutations.push_back(make_record((first_index + count) % kKeyCount,
                                      draw_below(5) == 0 ? std::nullopt : std::optional(value)));
    }
    return mutations;
  }

  static constexpr uint64_t kKeyCount = 200;
};

// The crashes also hit compactions and replays.
TEST_P(RandomCatalogLogTest, KeepsEveryAcknowledgedTransactionInBoundedSpace) {
  RecordSet expected;
  std::vector<sim::MemoryMetadataStore::Backup> backups{{}};
  uint64_t written_size = 0;
  uint64_t max_size = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::vector<Mutation> mutations = draw_transaction();
    RecordSet changed = expected;
    for (const Mutation& mutation : mutations) {
      changed.apply_mutation(mutation);
      written_size += mutation.get_size();
    }
    const bool has_crash = draw_below(10) == 0;
    const bool is_acknowledged =
        commit_transaction(mutations, has_crash ? 1us + draw_below(3000) * 1us : 10s);
    ASSERT_TRUE(is_acknowledged || has_crash);
    for (uint64_t crash_count = has_crash ? 1 + draw_below(3) : 0; crash_count > 0; --crash_count) {
      backups.push_back(store.create_backup());
      restore_backup(draw_below(2) == 0 ? backups.back() : backups[draw_below(backups.size())]);
      simulation.run_for(draw_below(30'000) * 1us);
    }
    ASSERT_TRUE(wait_until_writable());
    if (is_acknowledged || catalog->get_records() != expected.get_values()) {
      expected = std::move(changed);
    }
    ASSERT_TRUE(catalog->get_records() == expected.get_values()) << "index=" << index;
    ASSERT_TRUE(!has_crash || read_etcd_records() == expected.get_values()) << "index=" << index;
    max_size = std::max(max_size, expected.get_size());
  }
  simulation.run_for(1min);
  const uint64_t max_live_bytes = 2 * max_size + CatalogLog::kCompactionSlack;
  ASSERT_GT(written_size, 2 * max_live_bytes);
  EXPECT_LE(storage.get_status(0).live_bytes(), max_live_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCatalogLogTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace handoff::controller

#include "base/io/file_util.h"
#include "replication/repair/repair.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

// Server 2 alone has applied a write and a discard. The others have continued in a later epoch.
class LostWritesTest : public StorageTest {
 protected:
  LostWritesTest() {
    first_host.replicate_record({0, 1, 2}, {.commit_sequence = Sequence(1)});
    first_host.replicate_record({2}, lost_write);
    first_host.replicate_record({2}, {{Epoch(3), Sequence(2)}, Epoch(3), 0, {2 * kMiB, kMiB}, Sequence(3)});
    second_host.replicate_record({0, 1},
                                 {{Epoch(3), Sequence(1)}, Epoch(6), 3, {3 * kMiB, kBlockSize}, Sequence(2)});
  }

  std::string get_saved_path(std::string_view extension) const {
    return fmt::format("/storage/{:016x}/shard-1/lost-writes-{}-3-3.{}", storage.get_server(2).server_id(),
                       log.log_id(), extension);
  }

  Result<Buffer> read_saved_file(std::string_view extension) {
    return node.run(read_file(node.get_runtime().get_file_system(), get_saved_path(extension)));
  }

  const TestWrite lost_write{{Epoch(3), Sequence(1)}, Epoch(3), 2, {kMiB, kBlockSize}, Sequence(2)};
  sim::Node& node = storage.get_node(2);
};

TEST_F(LostWritesTest, CatchUpSavesThemDurablyBeforeItEmptiesTheReplica) {
  ASSERT_OK(admin.run(repair::synchronize_log(pool, log)));
  EXPECT_TRUE(check_replicas_are_identical());
  node.cut_power();
  restart_server(2);

  ASSERT_OK_AND_ASSIGN(const Buffer index, read_saved_file("index"));
  EXPECT_EQ(index.as_string_view(), "1048576 4096 data\n2097152 1048576 zero\n");
  ASSERT_OK_AND_ASSIGN(const Buffer data, read_saved_file("data"));
  EXPECT_TRUE(data.as_string_view() == lost_write.get_data().as_string_view());
}

TEST_F(LostWritesTest, ReplicaKeepsThemWhileTheyCannotBeSaved) {
  ASSERT_OK(node.run(node.get_runtime().get_file_system().create_directories(get_saved_path("index"))));

  EXPECT_EQ(admin.run(repair::synchronize_log(pool, log)).value().failed_server_ids.size(), 1);
  EXPECT_TRUE(first_host.check_data(2, lost_write));
}

}  // namespace
}  // namespace handoff::storage

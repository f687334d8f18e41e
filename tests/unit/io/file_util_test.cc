#include "base/io/file_util.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff {
namespace {

TEST(FileUtilTest, ReplacementIsAtomicAndDurableAcrossPowerLoss) {
  std::set<std::string> observed_contents;
  for (const uint64_t seed : sim::list_seeds(300)) {
    sim::Simulation simulation(seed);
    sim::Node& node = simulation.get_default_node();
    sim::Disk& disk = node.get_disk();
    ASSERT_OK(node.run(create_directories_durably(disk, "/data/shard/")));
    ASSERT_OK(node.run(replace_file(disk, "/data/shard/state", Buffer::copy_from("old contents"))));
    bool is_replaced = false;
    node.spawn([&](Runtime&) -> Task<> {
      is_replaced = (co_await replace_file(disk, "/data/shard/state", Buffer::copy_from("new"))).has_value();
    });
    simulation.run_for(seed % 300 * 3us);
    node.cut_power();
    node.restart();
    ASSERT_OK_AND_ASSIGN(const Buffer contents, node.run(read_file(disk, "/data/shard/state")));
    EXPECT_TRUE(!is_replaced || contents.as_string_view() == "new") << "seed=" << seed;
    observed_contents.emplace(contents.as_string_view());
  }
  EXPECT_THAT(observed_contents, testing::ElementsAre("new", "old contents"));
}

TEST(FileUtilTest, ReadRejectsMissingAndOversizedFiles) {
  sim::Simulation simulation;
  sim::Disk& disk = simulation.get_default_node().get_disk();
  EXPECT_ERROR(simulation.run(read_file(disk, "state")), ErrorCode::kNotFound);
  ASSERT_OK(simulation.run(replace_file(disk, "state", Buffer::copy_from("12345"))));
  EXPECT_ERROR(simulation.run(read_file(disk, "state", 4)), ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace handoff

// An export that advances is neither silent nor timed out.

#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using LongExportTest = ControllerTest;

TEST_F(LongExportTest, ReportsItsProgressThroughALongHole) {
  constexpr uint64_t kSize = 256 * kGiB;
  const std::string block(kBlockSize, 'x');
  import_image("sparse", kSize, {{0, block}, {kSize - kBlockSize, block}});
  // The search for data takes a round trip to storage for each range.
  std::string request = "image: 'sparse'";
  for (uint64_t offset = 0; offset < kSize; offset += kGiB) {
    request += fmt::format(" ranges {{ offset: {} length: {} }}", offset, kGiB);
  }
  for (Node* controller : controllers.get_nodes()) {
    for (Node* server : storage.get_nodes()) {
      simulation.get_topology().set_link_options(*controller, *server, LinkOptions{.delay = 30ms});
    }
  }
  const Duration start_time = simulation.get_elapsed_time();
  const auto messages = get_value(
      simulation.run(controllers.call_leader("ExportVolume", {encode_request("ExportVolume", request)})));
  const Duration duration = simulation.get_elapsed_time() - start_time;
  ASSERT_GT(duration, 5s);
  EXPECT_GE(messages.size(), duration / 2s);
  Chunks chunks;
  uint64_t end = 0;
  for (const std::string& message : messages) {
    v1::DataChunk chunk;
    ASSERT_TRUE(chunk.ParseFromString(message));
    EXPECT_GE(chunk.offset(), std::exchange(end, chunk.offset() + chunk.data().size()));
    if (!chunk.data().empty()) {
      chunks[chunk.offset()] = chunk.data();
    }
  }
  EXPECT_EQ(chunks, (Chunks{{0, block}, {kSize - kBlockSize, block}}));
}

}  // namespace
}  // namespace handoff::sim

#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

Task<Result<rpc::Reply<wire::LogResponse>>> start_catch_up(TestHost& host,
                                                           const wire::StorageServer& source) {
  wire::CatchUpRequest request;
  *request.mutable_source() = source;
  return host.start_call(2, wire::kCatchUp, request);
}

class CollectedSourceTest : public StorageTest {
 protected:
  CollectedSourceTest() : StorageTest({.shard_count = 1, .capacity_bytes = 96 * kMiB}) {}

  // Writes 64 KiB of the second host's log on the source.
  void overwrite_neighbor() {
    neighbor_write = {.previous = neighbor_write.get_position(),
                      .seed = neighbor_write.seed + 1,
                      .range = {neighbor_write.seed * 37 % 256 * 64 * kKiB, 64 * kKiB},
                      .commit_sequence = neighbor_write.previous.sequence + 1};
    second_host.replicate_record({0}, neighbor_write);
  }

  TestWrite neighbor_write;
};

TEST_F(CollectedSourceTest, CopyKeepsItsProgressWhileTheSourceRelocatesTheLog) {
  constexpr uint64_t kSize = 24 * kMiB;
  second_host.log = storage.create_log({0, 1, 2});
  second_host.replicate_record({0}, neighbor_write);
  // Every segment gets data of both logs.
  wire::Position last;
  for (uint64_t offset = 0; offset < kSize; offset += 32 * kKiB) {
    const TestWrite write{last, Epoch(3), offset + 1, {2 * offset, 32 * kKiB}, last.sequence + 1};
    first_host.replicate_record({0, 1}, write);
    last = write.get_position();
    overwrite_neighbor();
  }
  storage.get_node(2).get_disk().get_options().bytes_per_second = kMiB;
  const uint64_t initial_relocated_bytes = storage.get_status(0).relocated_bytes();
  const Future<bool> has_copied;
  first_host.node.spawn([&](Runtime&) -> Task<> {
    has_copied.set_value((co_await start_catch_up(first_host, storage.get_server(0))).has_value());
  });
  while (!has_copied.is_ready()) {
    overwrite_neighbor();
    simulation.run_for(5ms);
  }
  EXPECT_GT(storage.get_status(0).relocated_bytes() - initial_relocated_bytes, kSize);
  EXPECT_EQ(wire::decode_position(get_state(2).last()), last);
  EXPECT_EQ(storage.get_status(2).appended_bytes(), kSize);
  EXPECT_TRUE(check_replicas_are_identical());
}

}  // namespace
}  // namespace handoff::storage

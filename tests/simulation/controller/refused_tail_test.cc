// One server has stored records that the two others, which are full, have refused.

#include "host/nbd/client.h"
#include "tests/simulation/controller/repair_test.h"

namespace handoff::sim {
namespace {

class RefusedTailTest : public RepairTest {
 protected:
  RefusedTailTest() : RepairTest(3) {}
};

TEST_F(RefusedTailTest, DiskOfACrashedHostCanBeExportedAndTakenOver) {
  create_disk("large");
  fill_disk("large", 64 * kMiB, 'b');
  simulation.run_for(2s);
  storage.get_node(0).kill();
  storage.get_node(1).kill();
  Node& host = hosts[0].get_node();
  ASSERT_OK_AND_ASSIGN(const auto device,
                       host.run(nbd::connect_to_uri(host.get_runtime().get_network(), attachment.nbd_uri())));
  EXPECT_ERROR(host.run(run_with_timeout(device->write(0, Buffer::copy_from(std::string(kMiB, 'c')), true),
                                         1s, "the write")),
               ErrorCode::kTimeout);
  host.cut_power();
  for (const size_t index : {0, 1}) {
    storage.get_options(index).capacity_bytes = 64 * kMiB;
    storage.restart_server(index);
  }
  simulation.run_for(15s);
  const auto get_last_sequence = [&](size_t index) {
    return storage.probe_replica(index, LogId(get_data_log("data").log_id()))
        .value()
        .state()
        .last()
        .sequence();
  };
  ASSERT_GT(get_last_sequence(2), std::max(get_last_sequence(0), get_last_sequence(1)));

  EXPECT_TRUE(export_volume("disk: 'data'") == (Chunks{{0, block}}));
  EXPECT_OK(try_call("AttachDisk", "name: 'data' host: 'host-1' mode: ATTACH_MODE_TAKEOVER"));
}

}  // namespace
}  // namespace handoff::sim

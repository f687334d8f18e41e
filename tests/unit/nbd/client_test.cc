#include <gmock/gmock.h>

#include "tests/unit/nbd/server_fixture.h"

namespace handoff::nbd {
namespace {

class NbdClientTest : public ServerFixture {
 protected:
  void start_writes(int count, const Buffer& data) {
    for (int index = 0; index < count; ++index) {
      scope.spawn(
          [this, data]() -> Task<> { write_results.push_back(co_await client->write(0, data, false)); });
    }
    simulation.run_for(10ms);
  }

  std::unique_ptr<BlockDevice> client = open_client().value();
  std::vector<Result<>> write_results;
  TaskScope scope;
};

TEST_F(NbdClientTest, WritesAreVisibleOnAnotherConnection) {
  for (const uint64_t size : {kSectorSize, 32 * kMiB}) {
    const Buffer data = sim::generate_test_data(size, size);
    ASSERT_OK(simulation.run(client->write(kDiskSize - size, data, size == kSectorSize)));
    EXPECT_TRUE(read_bytes(*open_client().value(), {kDiskSize - size, size}) == data.as_string_view());
  }
  ASSERT_OK(simulation.run(client->flush()));
  EXPECT_EQ(device->fua_write_count, 1);
  EXPECT_EQ(device->flush_count, 1);
}

TEST_F(NbdClientTest, BlockStatusMergesExtentsAndReflectsZeroing) {
  for (const uint64_t offset : {kBlockSize, 2 * kBlockSize, 3 * kBlockSize, 7 * kGiB}) {
    ASSERT_OK(simulation.run(client->write(offset, block, false)));
  }
  ASSERT_OK(simulation.run(client->write_zeroes({3 * kBlockSize, 7 * kGiB}, false)));
  EXPECT_THAT(simulation.run(client->get_block_status({0, 5 * kBlockSize}, StatusScope::kAllExtents)).value(),
              testing::ElementsAre(Extent{{0, kBlockSize}, ExtentKind::kZero},
                                   Extent{{kBlockSize, 2 * kBlockSize}, ExtentKind::kData},
                                   Extent{{3 * kBlockSize, 2 * kBlockSize}, ExtentKind::kZero}));
  EXPECT_EQ(read_bytes(*client, {7 * kGiB, kBlockSize}), std::string(kBlockSize, 0));
}

TEST_F(NbdClientTest, BlockStatusEndsAtTheLimitOfDescriptors) {
  constexpr uint64_t kReplyExtentCount = 8192;
  const ByteRange range{0, (kReplyExtentCount + 8) * kBlockSize};
  for (uint64_t offset = 0; offset < range.end(); offset += 2 * kBlockSize) {
    ASSERT_OK(simulation.run(client->write(offset, block, false)));
  }
  ASSERT_OK_AND_ASSIGN(const auto extents,
                       simulation.run(client->get_block_status(range, StatusScope::kAllExtents)));
  ASSERT_EQ(extents.size(), kReplyExtentCount);
  for (uint64_t index = 0; index < kReplyExtentCount; ++index) {
    ASSERT_EQ(extents[index], (Extent{{index * kBlockSize, kBlockSize},
                                      index % 2 == 0 ? ExtentKind::kData : ExtentKind::kZero}));
  }
}

TEST_F(NbdClientTest, MapsDeviceErrors) {
  using enum ErrorCode;
  for (const auto& [device_code, expected_code] : {std::pair(kNoSpace, kNoSpace),
                                                   {kNotOwner, kPermissionDenied},
                                                   {kPermissionDenied, kPermissionDenied},
                                                   {kCorruption, kIoError}}) {
    device->write_result = make_error(device_code, "injected");
    EXPECT_ERROR(simulation.run(client->write(0, block, false)), expected_code);
  }
}

TEST_F(NbdClientTest, RefusesUnknownAndDuplicateExportNames) {
  EXPECT_ERROR(open_client("other"), ErrorCode::kNotFound);
  EXPECT_ERROR(server.add_export("disk", device), ErrorCode::kAlreadyExists);
}

TEST_F(NbdClientTest, ServerBoundsRequestCountAndBytes) {
  device->write_delay = 1s;
  start_writes(10, block);
  EXPECT_EQ(device->in_flight_write_count, 4);
  simulation.run_for(10s);
  start_writes(10, Buffer::allocate_zeroed(kMiB));
  EXPECT_EQ(device->in_flight_write_count, 2);
  simulation.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(write_results, [](const Result<>& result) { return result.has_value(); }),
            20);
}

TEST_F(NbdClientTest, ConnectionSurvivesASlowAndCancelledRequest) {
  device->write_delay = 1s;
  start_writes(1, block);
  EXPECT_EQ(read_bytes(*client, {0, kBlockSize}), std::string(kBlockSize, 0));
  scope.cancel_all();
  simulation.run_for(2s);
  EXPECT_EQ(read_bytes(*client, {0, kBlockSize}), block.as_string_view());
}

TEST_F(NbdClientTest, RemovingAnExportCancelsItsRequestsOnly) {
  ASSERT_OK(server.add_export("other", std::make_shared<sim::MemoryBlockDevice>(kMiB)));
  ASSERT_OK_AND_ASSIGN(const auto other_client, open_client("other"));
  device->write_delay = 1s;
  start_writes(1, block);
  server.remove_export("disk");
  EXPECT_EQ(device->in_flight_write_count, 0);
  EXPECT_EQ(device.use_count(), 1);
  simulation.run_for(1ms);
  EXPECT_ERROR(write_results.at(0), ErrorCode::kUnavailable);
  EXPECT_ERROR(simulation.run(client->flush()), ErrorCode::kUnavailable);
  EXPECT_ERROR(open_client(), ErrorCode::kNotFound);
  EXPECT_OK(simulation.run(other_client->flush()));
}

// The larger count exceeds max_in_flight_requests, so the server is not reading at the disconnection.
TEST_F(NbdClientTest, WritesOfALostConnectionDoNotOverwriteLaterWrites) {
  for (const int write_count : {2, 10}) {
    device->write_delay = 1s;
    start_writes(write_count, sim::generate_test_data(kBlockSize, 2));
    scope.cancel_all();
    client.reset();

    device->write_delay = 0s;
    client = open_client().value();
    ASSERT_OK(simulation.run(client->write(0, block, true)));
    simulation.run_for(10s);
    EXPECT_TRUE(read_bytes(*client, {0, kBlockSize}) == block.as_string_view())
        << "write_count=" << write_count;
  }
}

}  // namespace
}  // namespace handoff::nbd

// What the controller accepts for one VM fits in every message.

#include "base/io/combinators.h"
#include "host/cache/region/layout.h"
#include "protocol/membership.h"
#include "tests/simulation/controller/snapshot_fixture.h"

namespace handoff::sim {
namespace {

class GroupLimitsTest : public SnapshotFixture<ControllerTest> {
 protected:
  GroupLimitsTest() : SnapshotFixture(FleetOptions{.host_count = 2}) {}

  // Returns the request for a VM on `count` new clones of `snapshot`, whose names begin with `prefix`.
  std::string create_clones(const std::string& prefix, int count, const std::string& snapshot) {
    std::string request = "spec { name: 'vm' workload {} } host: 'host-0'";
    for (int index = 0; index < count; ++index) {
      call("CreateDisk", fmt::format("name: '{}{}' snapshot: '{}'", prefix, index, snapshot));
      request += fmt::format(" disks: '{}{}'", prefix, index);
    }
    return request;
  }
  void expect_refusal(const std::string& method_name, const std::string& request) {
    EXPECT_TRUE(is_refused(method_name, request, ErrorCode::kLimitExceeded, "the limit is 8192"))
        << method_name;
  }
};

TEST_F(GroupLimitsTest, NoCommandTakesAVmBeyondTheLogLimit) {
  call("CreateDisk", fmt::format("name: 'origin' size: {}", 256 * kGiB));
  for (int index = 1; index <= 67; ++index) {
    create_snapshot(fmt::format("s{}", index), "origin");
  }
  expect_refusal("CreateVm", create_clones("deep", 16, "s64"));

  // 15 chains of 68 volumes have 8,160 logs. The last disk has one log in each of its volumes.
  call("CreateDisk", fmt::format("name: 'small' size: {}", kGiB));
  for (int index = 1; index <= 32; ++index) {
    create_snapshot(fmt::format("small{}", index), "small");
  }
  call("RevertDisk", "name: 'small' snapshot: 'small30'");
  call("CreateVm", create_clones("full", 15, "s67") + " disks: 'small'");
  create_snapshot("last", "small");
  expect_refusal("CreateSnapshot", "name: 'beyond' disk: 'small'");
  expect_refusal("ResizeDisk", fmt::format("name: 'small' size: {}", 33 * kGiB));
  call("StopVm", "name: 'vm'");
  expect_refusal("RevertDisk", "name: 'small' snapshot: 'small32'");
  call("RevertDisk", "name: 'small' snapshot: 'small31'");
  call("StartVm", "name: 'vm'");
}

TEST_F(GroupLimitsTest, HostRefusesAGroupBeyondItsRecordsUntilOneLeaves) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "16,384 attachments take several minutes with AddressSanitizer";
#endif
  const auto attach_new_disk = [&](size_t index) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await call_async("CreateDisk", fmt::format("name: 'd{}' size: {}", index, kGiB)));
    CO_RETURN_IF_ERROR(co_await call_async("AttachDisk", fmt::format("name: 'd{}' host: 'host-0'", index)));
    co_return {};
  };
  constexpr size_t kBatchSize = 512;
  for (size_t index = 0; index < cache::kMaxGroupRecordCount;) {
    std::vector<Task<Result<>>> attachments;
    while (attachments.size() < kBatchSize) {
      attachments.push_back(attach_new_disk(index++));
    }
    ASSERT_OK(simulation.run(run_all(std::move(attachments))));
  }
  call("CreateDisk", fmt::format("name: 'last' size: {}", kGiB));
  EXPECT_TRUE(is_refused("AttachDisk", "name: 'last' host: 'host-0'", ErrorCode::kLimitExceeded, "16384"));
  call("DetachDisk", "name: 'd0'");
  attach_to_host("last");
}

TEST(GroupLayoutSizeTest, TheLargestLayoutFitsInAMessage) {
  wire::LogLayout log;
  log.set_log_id(UINT64_MAX);
  log.mutable_membership()->set_number(UINT64_MAX);
  *log.mutable_known_end() = wire::encode_position({Epoch(UINT64_MAX), Sequence(UINT64_MAX)});
  for (size_t index = 0; index < 2 * wire::kReplicaCount; ++index) {
    wire::Membership& membership = *log.mutable_membership();
    wire::StorageServer& server = index % 2 == 0 ? *membership.add_members() : *membership.add_next_members();
    server.set_server_id(index + 1);
    server.set_name(std::string(63, 'n'));
    server.set_zone(std::string(63, 'z'));
    server.set_address(std::string(253, 'a') + ":65535");
    server.set_shard_count(1024);
    server.set_address_version(UINT64_MAX);
    log.add_declared_lost_server_ids(index + 1);
  }
  const auto fill_volume = [&](wire::VolumeLayout& volume, int log_count) {
    volume.set_volume_id(UINT64_MAX);
    volume.set_size(kMaxDiskSize);
    volume.set_segment_size(32 * kGiB);
    for (int index = 0; index < log_count; ++index) {
      *volume.add_logs() = log;
      *volume.add_sealed_positions() = log.known_end();
    }
  };
  wire::GroupLayout layout;
  *layout.mutable_ownership_log() = log;
  for (int index = 0; index < wire::kMaxDisksPerGroup; ++index) {
    wire::DiskLayout& disk = *layout.add_disks();
    disk.set_name(std::string(63, 'd'));
    fill_volume(*disk.mutable_overlay(), wire::kMaxLogsPerDisk);
    fill_volume(*disk.mutable_base(), wire::kMaxLogsPerImage);
    while (disk.layers_size() * wire::kMaxLogsPerDisk < wire::kMaxGroupLogCount / wire::kMaxDisksPerGroup) {
      fill_volume(*disk.add_layers(), wire::kMaxLogsPerDisk);
    }
  }
  EXPECT_LE(layout.ByteSizeLong(), wire::kMaxGroupLayoutSize);
  EXPECT_LT(layout.ByteSizeLong(), rpc::kMaxMessageSize);
}

}  // namespace
}  // namespace handoff::sim

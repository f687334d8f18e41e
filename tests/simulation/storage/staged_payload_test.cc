#include "base/memory/checksum.h"
#include "storage/messages/peer_methods.h"
#include "storage/replica/payload_table.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

constexpr TestWrite kStagedWrite{.seed = 1, .range = {0, kMiB}};

class StagedPayloadTest : public StorageTest {
 protected:
  wire::ForwardPayloadResponse forward_payload(const TestWrite& write,
                                               const std::vector<size_t>& peer_indexes) {
    wire::ForwardPayloadRequest request;
    request.set_payload_sha256(compute_sha256({write.get_data()}));
    for (const size_t index : peer_indexes) {
      request.add_peer_server_ids(storage.get_server(index).server_id());
    }
    return first_host.call(0, wire::kForwardPayload, request, {write.get_data()});
  }

  wire::LogStatus append_staged(size_t server_index, const std::string& sha256) {
    wire::AppendRequest request = TestHost::make_append(kStagedWrite);
    request.set_payload_sha256(sha256);
    return first_host.call(server_index, wire::kAppend, request).status();
  }

  const std::string sha256_ = compute_sha256({kStagedWrite.get_data()});
};

TEST_F(StagedPayloadTest, ReachesOnlyMembersAndHasNoEffectBeforeTheAppend) {
  EXPECT_EQ(forward_payload(kStagedWrite, {1, 3}).server_ids_size(), 2);
  EXPECT_EQ(get_state(1).last().sequence(), 0U);
  EXPECT_EQ(append_staged(1, sha256_), wire::LOG_STATUS_OK);
  EXPECT_TRUE(first_host.check_data(1, kStagedWrite));
  EXPECT_EQ(append_staged(2, sha256_), wire::LOG_STATUS_PAYLOAD_MISSING);
}

TEST_F(StagedPayloadTest, PeerPayloadWithTheRightCrcAndAnotherSha256IsNotAppended) {
  wire::StagePayloadRequest request;
  request.set_payload_sha256(compute_sha256({TestWrite{.seed = 2}.get_data()}));
  second_host.call(1, wire::kStagePayload, request, {kStagedWrite.get_data()});
  EXPECT_EQ(append_staged(1, request.payload_sha256()), wire::LOG_STATUS_PAYLOAD_MISSING);
  EXPECT_EQ(get_state(1).last().sequence(), 0U);
}

TEST_F(StagedPayloadTest, DoesNotBypassAFence) {
  forward_payload(kStagedWrite, {1});
  second_host.fence_replica(1, kStagedWrite.epoch + 3);
  EXPECT_EQ(append_staged(1, sha256_), wire::LOG_STATUS_STALE_EPOCH);
}

TEST_F(StagedPayloadTest, IsEvictedByAgeAndBySize) {
  forward_payload(kStagedWrite, {});
  simulation.run_for(PayloadTable::kRetentionTime);
  EXPECT_EQ(append_staged(0, sha256_), wire::LOG_STATUS_PAYLOAD_MISSING);

  forward_payload(kStagedWrite, {});
  for (uint64_t size = 0; size < PayloadTable::kMaxSize; size += kMiB) {
    forward_payload({.seed = 2, .range = kStagedWrite.range}, {});
  }
  EXPECT_EQ(append_staged(0, sha256_), wire::LOG_STATUS_PAYLOAD_MISSING);
}

TEST_F(StagedPayloadTest, RequestWithoutASha256IsInvalid) {
  EXPECT_ERROR(first_host.try_call(0, wire::kForwardPayload), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace handoff::storage

#include "host/directory/record_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/common/sizes.h"
#include "base/uring/descriptor.h"
#include "host/directory/clean_stop_file.h"
#include "host/directory/revocation_list.h"
#include "tests/support/require_success.h"

namespace handoff::host {
namespace {

using test::require_success;
using testing::ElementsAre;
using testing::Pair;

constexpr off_t kSecondCopyOffset = 64 * kMiB;

class RecordStoreTest : public testing::Test {
 protected:
  std::map<uint64_t, std::string> reopen_store() {
    store = require_success(RecordStore::open(memory.get()));
    return store->take_initial_records();
  }

  const uring::Descriptor memory{memfd_create("records", MFD_CLOEXEC)};
  std::shared_ptr<RecordStore> store = require_success(RecordStore::open(memory.get()));
};

TEST_F(RecordStoreTest, NextProcessFindsTheLastRecordOfEachKey) {
  for (const char* contents : {"a long first record", "second", "third"}) {
    require_success(store->save_record(7, contents));
  }
  require_success(store->save_record(0, ""));
  EXPECT_THAT(reopen_store(), ElementsAre(Pair(0, ""), Pair(7, "third")));
  require_success(store->save_record(7, "fourth"));
  EXPECT_THAT(reopen_store(), ElementsAre(Pair(0, ""), Pair(7, "fourth")));
}

TEST_F(RecordStoreTest, ErasedRecordDoesNotReturnInAReusedSlot) {
  for (int count = 0; count < 4; ++count) {
    require_success(store->save_record(1, "old"));
  }
  store->erase_record(1);
  struct stat status{};
  ASSERT_EQ(fstat(memory.get(), &status), 0);
  EXPECT_EQ(status.st_blocks, 0);
  require_success(store->save_record(2, "new"));
  EXPECT_THAT(reopen_store(), ElementsAre(Pair(2, "new")));
}

TEST_F(RecordStoreTest, InterruptedWriteLeavesThePreviousRecord) {
  require_success(store->save_record(1, "previous"));
  require_success(store->save_record(1, std::string(3 * kBlockSize, 'n')));
  // The kernel copies a page at a time.
  const std::string unwritten_page(kBlockSize, '\0');
  ASSERT_EQ(pwrite(memory.get(), unwritten_page.data(), kBlockSize, 2 * kBlockSize), kBlockSize);
  EXPECT_THAT(reopen_store(), ElementsAre(Pair(1, "previous")));
}

TEST_F(RecordStoreTest, FailedSaveLeavesNoOutdatedRecord) {
  require_success(store->save_record(1, "outdated"));
  EXPECT_FALSE(store->save_record(1, std::string(kSecondCopyOffset, 'x')));
  EXPECT_THAT(reopen_store(), ElementsAre());
}

TEST_F(RecordStoreTest, FailedRefreshLeavesThePreviousRecord) {
  require_success(store->save_record(1, "previous"));
  EXPECT_FALSE(store->refresh_record(1, std::string(kSecondCopyOffset, 'x')));
  EXPECT_THAT(reopen_store(), ElementsAre(Pair(1, "previous")));
}

// The daemon has crashed between the two writes of a revocation.
TEST_F(RecordStoreTest, GroupWhoseCommitWasRevokedIsNotReopened) {
  for (const uint64_t group_id : {1, 2}) {
    SuspendedGroup group;
    group.mutable_definition()->mutable_layout()->set_group_id(group_id);
    group.set_incoming_token(100 + group_id);
    require_success(store->save_record(group_id, group.SerializeAsString()));
  }
  RevocationList(store.get()).add_token(101);
  store = require_success(RecordStore::open(memory.get()));
  CleanStop clean_stop;
  require_success(merge_stored_records(*store, clean_stop));
  EXPECT_THAT(clean_stop.revoked_tokens(), ElementsAre(101));
  ASSERT_EQ(clean_stop.groups_size(), 1);
  EXPECT_EQ(clean_stop.groups(0).incoming_token(), 102);
  EXPECT_FALSE(reopen_store().contains(1));
}

TEST_F(RecordStoreTest, RefusesALaterFormat) {
  require_success(store->save_record(1, "record"));
  const uint32_t format_version = 2;
  ASSERT_EQ(pwrite(memory.get(), &format_version, 4, kSecondCopyOffset + 4), 4);
  EXPECT_FALSE(RecordStore::open(memory.get()));
}

}  // namespace
}  // namespace handoff::host

// Files and running daemons of version 0.2.0 use these numbers, and nothing detects another meaning at run
// time.

#include <google/protobuf/descriptor.h>
#include <gtest/gtest.h>

#include "controller/state/records.pb.h"
#include "host/directory/clean_stop.pb.h"
#include "host/hypervisor/qemu/state.pb.h"
#include "protocol/host.pb.h"
#include "protocol/methods/migration_methods.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/report.pb.h"
#include "storage/messages/peer.pb.h"
#include "storage/messages/state.pb.h"

namespace handoff {
namespace {

TEST(ReleasedNumbersTest, StoredFieldsKeepTheirNumbers) {
  EXPECT_EQ(host::CleanStop::kIncomingGroupsFieldNumber, 4);
  EXPECT_EQ(qemu::DetachedState::kConsoleLogOffsetFieldNumber, 4);
  EXPECT_EQ(qemu::GuestState::kHasStartedCrashKernelFieldNumber, 5);
  EXPECT_EQ(storage::ReplicaAttributes::kLegacySequenceFieldNumber, 11);
  EXPECT_EQ(stored::DrainHost::kWasUncordonedFieldNumber, 5);
}

TEST(ReleasedNumbersTest, WireFieldsKeepTheirNumbers) {
  EXPECT_EQ(wire::HostStatus::kWitnessesFieldNumber, 80);
  EXPECT_EQ(wire::QemuSupport::kNeedsMemoryPaddingFieldNumber, 4);
  EXPECT_EQ(wire::QemuSupport::kCanCopyInSinglePassFieldNumber, 7);
  EXPECT_EQ(wire::ReadExportPageRequest::kIncludesUnappliedVersionsFieldNumber, 7);
}

TEST(ReleasedNumbersTest, RemovedFieldsStayReserved) {
  EXPECT_TRUE(wire::MigrationOptions::descriptor()->IsReservedNumber(6));
  EXPECT_TRUE(wire::StorageStatus::descriptor()->IsReservedNumber(80));
}

TEST(ReleasedNumbersTest, MethodsKeepTheirIds) {
  EXPECT_EQ(wire::kRecoverSectors.id, 123);
  EXPECT_EQ(wire::kMeasureLink.id, 309);
}

}  // namespace
}  // namespace handoff

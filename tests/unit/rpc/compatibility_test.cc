#include <gtest/gtest.h>

#include "protocol/migration.pb.h"

namespace handoff::wire {
namespace {

// During an upgrade, VMs migrate between hosts of different versions.
TEST(CompatibilityTest, AcquireRequestOfVersion01KeepsItsMeaning) {
  AcquireRequest request;
  ASSERT_TRUE(request.ParseFromString("\x1a\x08\x0a\x06\x12\x04\x08\x03\x10\x07\x22\x01\x73"));
  EXPECT_EQ(request.ShortDebugString(), "updates { delta { to { epoch: 3 sequence: 7 } } } vm_state: \"s\"");
}

}  // namespace
}  // namespace handoff::wire

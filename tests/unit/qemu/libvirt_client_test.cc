#include <gtest/gtest.h>

#include "base/runtime/shard_group.h"
#include "host/hypervisor/qemu/libvirt/client.h"
#include "tests/support/thread_creation_failure.h"

namespace handoff::qemu {
namespace {

TEST(LibvirtClientTest, CallsFailOnlyWhileNoThreadCanBeCreated) {
  const auto shards = ShardGroup::start({}).value();
  const auto mailbox = std::make_shared<Mailbox>(shards->get_runtime(0));
  shards->run_and_wait(0, [&]() -> Task<> {
    const auto get_number = [](Session& /*session*/) -> Result<int> { return 7; };
    std::optional<test::ThreadCreationFailure> failure(std::in_place);
    Client client(mailbox, "");
    const Result<int> refused = co_await client.call(get_number);
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::kUnavailable);

    failure.reset();
    EXPECT_EQ((co_await client.call(get_number)).value_or(0), 7);
  });
  mailbox->close();
}

// libvirt's test driver runs inside the process, and needs no daemon.
TEST(LibvirtClientTest, ConnectsOnceTheEventThreadCanBeCreated) {
  Session session("test:///default");
  {
    const test::ThreadCreationFailure failure;
    EXPECT_NO_THROW(std::ignore = session.get_connection());
  }
  EXPECT_TRUE(session.get_connection());
}

}  // namespace
}  // namespace handoff::qemu

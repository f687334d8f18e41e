#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>

#include "base/uring/socket_address.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

class ListenerTest : public ShardFixture {
 protected:
  Task<Result<>> check_connection(Listener& listener, std::string address) {
    CO_ASSIGN_OR_RETURN(const auto client, co_await get_network().connect(std::move(address)));
    CO_ASSIGN_OR_RETURN(const auto server, co_await listener.accept());
    co_return co_await check_transfer(*server, *client, {Buffer::copy_from("data")});
  }

  const std::string socket_path_ = directory_.get_child_path("socket");
  const std::string unix_address_ = "unix:" + socket_path_;
};

TEST(SocketAddressTest, ParsesFormatsAndClassifiesAddresses) {
  const std::map<std::string, bool> is_local_by_address = {
      {"127.0.0.1:80", true}, {"127.9.9.9:65535", true}, {"[::1]:1", true},       {"unix:a:b", true},
      {"0.0.0.0:80", false},  {"[::]:80", false},        {"192.0.2.127:1", false}};
  for (const auto& [text, is_local] : is_local_by_address) {
    ASSERT_OK_AND_ASSIGN(const auto addresses, uring::parse_numeric_address(text));
    EXPECT_EQ(addresses.front().to_string(), text);
    EXPECT_EQ(addresses.front().is_local(), is_local) << text;
  }
}

TEST(SocketAddressTest, RejectsMalformedAddresses) {
  for (const char* text : {"", ":", "host", ":80", "host:", "host:65536", "host:-1", "host:8x", "::1:80",
                           "[]:80", "[::1]", "unix:"}) {
    EXPECT_ERROR(uring::parse_numeric_address(text), ErrorCode::kInvalidArgument) << text;
  }
  expect_error_message(uring::parse_numeric_address("unix:" + std::string(108, 'a')),
                       ErrorCode::kInvalidArgument, "1 to 107 bytes: length=108");
}

TEST_F(ListenerTest, RefusesANonLoopbackAddressWithoutTls) {
  run_task([&]() -> Task<> {
    expect_error_message(get_network().listen("0.0.0.0:0"), ErrorCode::kPermissionDenied, "without TLS");
    expect_error_message(get_network().listen_for_peers("[::]:0"), ErrorCode::kPermissionDenied,
                         "without TLS");
    co_return;
  });
}

TEST_F(ListenerTest, ResolvesHostNames) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    const std::string address = "localhost" + listener->get_address().substr(kEphemeralAddress.find(':'));
    co_await cancel_after_iterations(1, [&] { return get_network().connect(address); });
    EXPECT_OK(co_await check_connection(*listener, address));
  });
}

TEST_F(ListenerTest, AddressIsExclusiveUntilTheListenerIsDestroyed) {
  run_task([&]() -> Task<> {
    for (const std::string& requested_address : {kEphemeralAddress, unix_address_}) {
      CO_ASSERT_OK_AND_ASSIGN(auto listener, get_network().listen(requested_address));
      const std::string address = listener->get_address();
      EXPECT_OK(co_await check_connection(*listener, address));
      co_await cancel_after_iterations(3, [&] { return listener->accept(); });
      EXPECT_ERROR(get_network().listen(address), ErrorCode::kAlreadyExists);
      listener.reset();
      EXPECT_OK(get_network().listen(address));
    }
    EXPECT_FALSE(std::filesystem::exists(socket_path_));
    expect_error_message(co_await get_network().connect(unix_address_), ErrorCode::kUnavailable,
                         socket_path_);
  });
}

TEST_F(ListenerTest, ReplacesAStaleSocketFileWithAPrivateOne) {
  ASSERT_EQ(mknod(socket_path_.c_str(), S_IFSOCK | 0666, 0), 0);
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(unix_address_));
    EXPECT_EQ(get_file_mode(socket_path_), 0600);
    EXPECT_OK(co_await check_connection(*listener, unix_address_));
  });
}

TEST_F(ListenerTest, KeepsARegularFileAtTheSocketPath) {
  std::ofstream(socket_path_) << "data";
  run_task([&]() -> Task<> {
    EXPECT_ERROR(get_network().listen(unix_address_), ErrorCode::kAlreadyExists);
    co_return;
  });
  EXPECT_EQ(std::filesystem::file_size(socket_path_), 4);
}

TEST_F(ListenerTest, CancelledAcceptLosesNoConnection) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    CO_ASSERT_OK_AND_ASSIGN(const auto client, co_await get_network().connect(listener->get_address()));
    // The kernel sees the operation before its cancellation, while a connection is pending.
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      std::ignore = co_await listener->accept();
      ADD_FAILURE() << "a cancelled accept resumed";
    });
    scope.spawn([&]() -> Task<> { co_return scope.cancel_all(); });
    co_await sleep_for(1ms);
    EXPECT_OK(co_await run_with_timeout(listener->accept(), 60s, "accept"));
  });
}

TEST_F(ListenerTest, AcceptSurvivesDescriptorExhaustion) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit exhausted_limit{.rlim_cur = 0, .rlim_max = original_limit.rlim_max};
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(unix_address_));
    // UBSan needs a free descriptor for its first check of a type, so use the listener and the logger now.
    CO_ASSERT_OK(co_await check_connection(*listener, unix_address_));
    log_warning("this test makes accept fail: error={}", std::generic_category().message(EMFILE));
    CO_ASSERT_OK_AND_ASSIGN(const auto client, co_await get_network().connect(unix_address_));
    CO_ASSERT_TRUE(setrlimit(RLIMIT_NOFILE, &exhausted_limit) == 0);
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      co_await sleep_for(100ms);
      setrlimit(RLIMIT_NOFILE, &original_limit);
    });
    EXPECT_OK(co_await listener->accept());
    EXPECT_TRUE(scope.empty());
  });
}

}  // namespace
}  // namespace handoff::test

#include <dlfcn.h>
#include <netdb.h>
#include <netinet/in.h>

#include <condition_variable>
#include <mutex>

#include "base/uring/descriptor.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

constexpr std::string_view kHostName = "server.handoff.test";
// Resolves to 127.0.0.2 and then 127.0.0.1.
constexpr std::string_view kTwoAddressName = "two-addresses.handoff.test";

// Answers the lookups of kHostName, each once the test has released it.
class MockNameServer {
 public:
  // An ip_address of nullptr makes the lookup fail.
  void release_answer(const char* ip_address) {
    const std::lock_guard lock(mutex_);
    answers_.push_back(ip_address);
    changed_.notify_all();
  }

  const char* take_answer() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return !answers_.empty() || is_stopped_; });
    if (answers_.empty()) {
      return nullptr;
    }
    const char* answer = answers_.front();
    answers_.erase(answers_.begin());
    return answer;
  }

  // While it is stopped, a lookup without an answer fails at once.
  void set_stopped(bool is_stopped) {
    const std::lock_guard lock(mutex_);
    is_stopped_ = is_stopped;
    answers_.clear();
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<const char*> answers_;
  bool is_stopped_ = false;
};

MockNameServer name_server;

class NameResolutionTest : public ShardFixture {
 protected:
  NameResolutionTest() { name_server.set_stopped(false); }
  ~NameResolutionTest() override { name_server.set_stopped(true); }

  static std::string get_port_suffix(const Listener& listener) {
    const std::string address = listener.get_address();
    return address.substr(address.find(':'));
  }

  Task<Result<>> connect_by_name(const Listener& listener, Duration timeout) {
    CO_RETURN_IF_ERROR(co_await run_with_timeout(
        get_network().connect(std::string(kHostName) + get_port_suffix(listener)), timeout, "connect"));
    co_return {};
  }
};

TEST_F(NameResolutionTest, AnswerThatOutlastsItsCallerServesTheNextAttempts) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    EXPECT_ERROR(co_await connect_by_name(*listener, 200ms), ErrorCode::kTimeout);
    name_server.release_answer("127.0.0.1");
    EXPECT_OK(co_await connect_by_name(*listener, 20s));
    // The next lookup is pending, and then fails.
    EXPECT_OK(co_await connect_by_name(*listener, 20s));
    name_server.set_stopped(true);
    EXPECT_OK(co_await connect_by_name(*listener, 20s));
  });
}

TEST_F(NameResolutionTest, NewAnswerReplacesTheLastKnownAddress) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    name_server.release_answer("127.0.0.2");
    EXPECT_ERROR(co_await connect_by_name(*listener, 20s), ErrorCode::kUnavailable);
    name_server.release_answer("127.0.0.1");
    for (const TimePoint deadline = get_time() + 20s; !co_await connect_by_name(*listener, 20s);) {
      CO_ASSERT_TRUE(get_time() < deadline);
    }
  });
}

TEST_F(NameResolutionTest, FailedFirstLookupNamesTheAddress) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    name_server.release_answer(nullptr);
    expect_error_message(co_await connect_by_name(*listener, 20s), ErrorCode::kUnavailable,
                         "resolve " + std::string(kHostName));
  });
}

TEST_F(NameResolutionTest, AddressThatDropsPacketsDoesNotHideTheNextOne) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto listener, get_network().listen(kEphemeralAddress));
    const std::string port_suffix = get_port_suffix(*listener);
    // The kernel drops the SYNs for a socket whose accept queue is full.
    sockaddr_in address{.sin_family = AF_INET,
                        .sin_port = htons(std::stoi(port_suffix.substr(1))),
                        .sin_addr = {htonl(INADDR_LOOPBACK + 1)}};
    const uring::Descriptor full_socket(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    CO_ASSERT_TRUE(bind(full_socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0);
    CO_ASSERT_TRUE(listen(full_socket.get(), 0) == 0);
    CO_ASSERT_OK_AND_ASSIGN(const auto queued, co_await get_network().connect("127.0.0.2" + port_suffix));
    EXPECT_ERROR(
        co_await run_with_timeout(get_network().connect("127.0.0.2" + port_suffix), 200ms, "connect"),
        ErrorCode::kTimeout);

    EXPECT_OK(co_await run_with_timeout(get_network().connect(std::string(kTwoAddressName) + port_suffix),
                                        20s, "connect"));
    EXPECT_OK(co_await run_with_timeout(listener->accept(), 20s, "accept"));
  });
}

}  // namespace
}  // namespace handoff::test

// Replaces the C library's function in this program, so that no name server is contacted for kHostName.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** entries) {
  static const auto original = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != nullptr && name == handoff::test::kHostName && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    name = handoff::test::name_server.take_answer();
    if (name == nullptr) {
      return EAI_AGAIN;
    }
  }
  if (name != nullptr && name == handoff::test::kTwoAddressName && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    const int error = original("127.0.0.2", service, hints, entries);
    return error != 0 ? error : original("127.0.0.1", service, hints, &(*entries)->ai_next);
  }
  return original(name, service, hints, entries);
}

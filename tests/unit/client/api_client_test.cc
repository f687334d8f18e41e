#include "client/api_client.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include "api/channel.h"
#include "api/controller.grpc.pb.h"
#include "tests/support/require_success.h"

namespace handoff::client {
namespace {

using grpc::ServerContext;
using grpc::Status;
using test::require_success;
using testing::HasSubstr;

constexpr int kPageCount = 3;

class MockController : public v1::Controller::Service {
 public:
  MockController() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_).RegisterService(this);
    server_ = builder.BuildAndStart();
  }

  std::string get_address() const { return fmt::format("127.0.0.1:{}", port_); }

  Status CheckLeader(ServerContext*, const wire::Empty*, wire::Empty*) override {
    return is_leader ? Status::OK : Status(failure_code, "not the leader");
  }

  Status CreateDisk(ServerContext*, const v1::CreateDiskRequest*, v1::Disk*) override {
    return handle_call();
  }

  Status ListVms(ServerContext*, const v1::ListRequest* request, v1::VmList* list) override {
    list->add_vms()->set_name(request->page_token() + "a");
    if (list->vms(0).name().size() < kPageCount) {
      list->set_next_page_token(list->vms(0).name());
    }
    return handle_call();
  }

  std::atomic<bool> is_leader = false;
  std::atomic<grpc::StatusCode> failure_code = grpc::UNAVAILABLE;
  std::atomic<int> call_count = 0;
  // The call with this number fails. If there is a successor, it becomes the leader at that moment.
  std::atomic<int> failing_call_number = 0;
  std::atomic<MockController*> successor = nullptr;

 private:
  Status handle_call() {
    if (++call_count != failing_call_number) {
      return Status::OK;
    }
    if (successor != nullptr) {
      is_leader = false;
      successor.load()->is_leader = true;
    }
    return {failure_code, "injected failure"};
  }

  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

class ApiClientTest : public testing::Test {
 protected:
  ApiClientTest() { leader_.is_leader = true; }

  std::unique_ptr<ApiClient> create_client(Duration failover_timeout = 2min) const {
    return require_success(
        ApiClient::create({.controller_addresses = {standby_.get_address(), leader_.get_address()},
                           .failover_timeout = failover_timeout}));
  }

  MockController standby_;
  MockController leader_;
};

TEST_F(ApiClientTest, SendsACallOnlyToTheLeader) {
  EXPECT_TRUE(create_client()->call(kCreateDisk));
  EXPECT_EQ(standby_.call_count, 0);
  EXPECT_EQ(leader_.call_count, 1);
}

TEST_F(ApiClientTest, DoesNotRepeatACallThatMayHaveTakenEffect) {
  leader_.failing_call_number = 1;
  leader_.successor = &standby_;
  const auto result = create_client()->call(kCreateDisk);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("may have taken effect"));
  EXPECT_EQ(leader_.call_count + standby_.call_count, 1);
}

TEST_F(ApiClientTest, ContinuesAListOnTheNextLeader) {
  leader_.failing_call_number = 2;
  leader_.successor = &standby_;
  const v1::VmList list = require_success(create_client()->list_all(kListVms));
  ASSERT_EQ(list.vms_size(), kPageCount);
  EXPECT_EQ(list.vms(2).name(), "aaa");
  EXPECT_EQ(standby_.call_count, 2);
}

TEST_F(ApiClientTest, TreatsTheCancellationsOfAStoppingControllerAsAFailover) {
  leader_.failure_code = grpc::CANCELLED;
  standby_.failure_code = grpc::UNKNOWN;
  leader_.failing_call_number = 1;
  leader_.successor = &standby_;
  EXPECT_TRUE(create_client()->call(kListVms));
  EXPECT_EQ(standby_.call_count, 1);
}

TEST_F(ApiClientTest, NamesEveryControllerIfThereIsNoLeader) {
  leader_.is_leader = false;
  const auto result = create_client(0s)->call(kCreateDisk);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message,
              AllOf(HasSubstr(standby_.get_address()), HasSubstr(leader_.get_address())));
  EXPECT_EQ(leader_.call_count + standby_.call_count, 0);
}

TEST(ChannelDeathTest, ExitFlushesOutputButRunsNoFinalizerThatPrecedesTheFirstChannel) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto create_channel_and_exit = [] {
    ASSERT_EQ(std::atexit(std::abort), 0);
    require_success(api::create_channel("unix:unused.sock", std::nullopt));
    fmt::print(fdopen(dup(STDERR_FILENO), "w"), "buffered");
    std::exit(7);
  };
  EXPECT_EXIT(create_channel_and_exit(), testing::ExitedWithCode(7), "buffered");
}

}  // namespace
}  // namespace handoff::client

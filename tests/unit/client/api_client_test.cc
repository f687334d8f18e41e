#include "cli/client/api_client.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <fstream>
#include <thread>

#include "api/channel.h"
#include "api/commands.h"
#include "api/controller.grpc.pb.h"
#include "api/controller_hint.h"
#include "api/status.h"
#include "base/uring/socket_address.h"
#include "cli/client/volume_transfer.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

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

  Status CheckLeader(ServerContext* context, const wire::Empty*, v1::Leader* leader) override {
    leader->set_command_id(next_command_id == 0 ? 0 : next_command_id++);
    if (should_freeze_on_probe) {
      is_frozen_ = true;
      ++frozen_probe_count;
    }
    wait_while_frozen(*context);
    leader->mutable_controller_addresses()->Assign(known_addresses.begin(), known_addresses.end());
    return is_leader ? Status::OK
                     : Status(failure_code, "not the leader" + api::format_controller_hint(known_addresses));
  }

  Status GetCommand(ServerContext*, const v1::OperationRequest*, v1::Command* command) override {
    command->set_state(command_state);
    return Status::OK;
  }

  Status CreateDisk(ServerContext* context, const v1::CreateDiskRequest*, v1::Disk*) override {
    if (const auto id = context->client_metadata().find(api::kCommandIdKey);
        id != context->client_metadata().end()) {
      last_command_id = std::stoull(std::string(id->second.data(), id->second.size()));
    }
    if (pending_answer_count-- > 0) {
      return api::encode_status(api::make_pending_answer(last_command_id, "injected").value());
    }
    return handle_call();
  }

  Status CordonHost(ServerContext*, const v1::NameRequest*, v1::Host*) override { return handle_call(); }

  Status ResizeDisk(ServerContext*, const v1::ResizeDiskRequest*, v1::Disk*) override {
    return handle_call();
  }

  Status AttachVmDisk(ServerContext*, const v1::VmDiskRequest*, wire::ChangeDomainResponse*) override {
    return handle_call();
  }

  Status SetVmAntiAffinity(ServerContext*, const v1::SetVmAntiAffinityRequest*, v1::Vm*) override {
    return handle_call();
  }

  // If there is a successor, it becomes the leader, and this controller answers nothing more.
  Status StopVm(ServerContext* context, const v1::StopVmRequest*, v1::Vm*) override {
    if (successor != nullptr) {
      is_frozen_ = true;
      successor.load()->is_leader = true;
    }
    wait_while_frozen(*context);
    return handle_call();
  }

  // Answers no probe until it returns, like a controller behind a slow link.
  Status GetVm(ServerContext*, const v1::NameRequest*, v1::Vm*) override {
    is_frozen_ = true;
    std::this_thread::sleep_for(13s);
    is_frozen_ = false;
    return handle_call();
  }

  Status ImportImage(ServerContext*, grpc::ServerReader<v1::ImportImageRequest>* reader,
                     v1::Image*) override {
    for (v1::ImportImageRequest request; reader->Read(&request);) {
      chunk_count += request.has_chunk() ? 1 : 0;
      if (request.finish()) {
        break;
      }
    }
    return Status::OK;
  }

  Status ListVms(ServerContext*, const v1::ListRequest* request, v1::VmList* list) override {
    list->add_vms()->set_name(request->page_token() + "a");
    if (list->vms(0).name().size() < kPageCount) {
      list->set_next_page_token(list->vms(0).name());
    }
    return handle_call();
  }

  // 0 stands for a controller of version 0.2.
  std::atomic<uint64_t> next_command_id = 0;
  std::atomic<uint64_t> last_command_id = 0;
  std::atomic<v1::CommandState> command_state = v1::COMMAND_STATE_PENDING;
  std::atomic<int> pending_answer_count = 0;
  std::atomic<bool> is_leader = false;
  std::atomic<bool> should_freeze_on_probe = false;
  std::atomic<int> frozen_probe_count = 0;
  std::atomic<grpc::StatusCode> failure_code = grpc::UNAVAILABLE;
  std::atomic<int> call_count = 0;
  std::atomic<int> chunk_count = 0;
  // The call with this number fails. If there is a successor, it becomes the leader at that moment.
  std::atomic<int> failing_call_number = 0;
  std::vector<std::string> known_addresses;
  std::atomic<MockController*> successor = nullptr;

 private:
  void wait_while_frozen(const ServerContext& context) const {
    while (is_frozen_ && !context.IsCancelled()) {
      std::this_thread::sleep_for(10ms);
    }
  }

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

  std::atomic<bool> is_frozen_ = false;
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

TEST_F(ApiClientTest, LearnsAnUnlistedLeaderFromAStandby) {
  standby_.known_addresses = {standby_.get_address(), leader_.get_address()};
  const auto client = require_success(ApiClient::create({.controller_addresses = {standby_.get_address()}}));
  EXPECT_TRUE(client->call(kCreateDisk));
  EXPECT_EQ(leader_.call_count, 1);
}

TEST_F(ApiClientTest, LearnsAnUnlistedSuccessorFromTheLeader) {
  leader_.known_addresses = {standby_.get_address()};
  const auto client = require_success(ApiClient::create({.controller_addresses = {leader_.get_address()}}));
  EXPECT_TRUE(client->call(kCreateDisk));
  leader_.known_addresses.clear();
  leader_.is_leader = false;
  standby_.is_leader = true;
  EXPECT_TRUE(client->call(kCreateDisk));
  EXPECT_EQ(standby_.call_count, 1);
}

TEST_F(ApiClientTest, DoesNotRepeatACallThatMayHaveTakenEffect) {
  leader_.failing_call_number = 1;
  leader_.successor = &standby_;
  const auto result = create_client()->call(kCreateDisk);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("may have taken effect"));
  EXPECT_EQ(leader_.call_count + standby_.call_count, 1);
}

TEST_F(ApiClientTest, RepeatsACommandWithItsIdOnTheNextLeader) {
  leader_.next_command_id = 100;
  standby_.next_command_id = 200;
  leader_.failing_call_number = 1;
  leader_.successor = &standby_;
  EXPECT_TRUE(create_client()->call(kCreateDisk));
  EXPECT_EQ(leader_.last_command_id, 100);
  EXPECT_EQ(standby_.last_command_id, 100);
}

TEST_F(ApiClientTest, RefusalOfARepeatedCommandIsARejectionOnlyIfItsRecordSaysSo) {
  for (const v1::CommandState state : {v1::COMMAND_STATE_PENDING, v1::COMMAND_STATE_REJECTED}) {
    standby_.is_leader = true;
    standby_.next_command_id = 100;
    standby_.successor = &leader_;
    standby_.failing_call_number = standby_.call_count + 1;
    leader_.failing_call_number = leader_.call_count + 1;
    leader_.failure_code = grpc::FAILED_PRECONDITION;
    leader_.command_state = state;
    const Error error = create_client()->call(kCreateDisk).error();
    const bool is_pending = state == v1::COMMAND_STATE_PENDING;
    EXPECT_EQ(error.code, is_pending ? ErrorCode::kPending : ErrorCode::kFailedPrecondition);
    EXPECT_EQ(error.message.find("handoff command wait 100") != std::string::npos, is_pending);
  }
}

TEST_F(ApiClientTest, WaitsForAPendingCommandOnlyWithAPendingTimeout) {
  leader_.next_command_id = 100;
  leader_.pending_answer_count = 3;
  EXPECT_EQ(create_client()->call(kCreateDisk).error().code, ErrorCode::kPending);
  const auto client = require_success(
      ApiClient::create({.controller_addresses = {leader_.get_address()}, .pending_timeout = 2min}));
  const uint64_t command_id = leader_.next_command_id;
  EXPECT_TRUE(client->call(kCreateDisk));
  EXPECT_EQ(leader_.last_command_id, command_id);
}

TEST_F(ApiClientTest, RefusalOfARepeatedChangeLeavesTheOutcomeUnknown) {
  standby_.is_leader = true;
  standby_.successor = &leader_;
  standby_.failing_call_number = 1;
  leader_.failing_call_number = 1;
  leader_.failure_code = grpc::FAILED_PRECONDITION;
  const auto client = create_client();
  const auto repeated = client->call(kCordonHost);
  ASSERT_FALSE(repeated);
  EXPECT_EQ(repeated.error().code, ErrorCode::kPending);
  EXPECT_THAT(repeated.error().message, HasSubstr("may have taken effect"));
  leader_.failing_call_number = 2;
  const auto refused = client->call(kCordonHost);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().message, "injected failure");
}

TEST_F(ApiClientTest, LossOfEveryLeaderLeavesOnlyTheOutcomeOfAChangeUnknown) {
  MockController unlisted_controller;
  leader_.successor = &unlisted_controller;
  leader_.failing_call_number = 1;
  const auto read = create_client(0s)->call(kListVms);
  ASSERT_FALSE(read);
  EXPECT_THAT(read.error().message, Not(HasSubstr("may have taken effect")));
  leader_.is_leader = true;
  leader_.failing_call_number = 2;
  const auto change = create_client(0s)->call(kCordonHost);
  ASSERT_FALSE(change);
  EXPECT_THAT(change.error().message, HasSubstr("may have taken effect"));
}

TEST_F(ApiClientTest, LossOfEveryLeaderLeavesARepeatableCommandPending) {
  MockController unlisted_controller;
  leader_.successor = &unlisted_controller;
  leader_.next_command_id = 100;
  const auto expect_pending = [this](const auto& method) {
    leader_.is_leader = true;
    leader_.failing_call_number = leader_.call_count + 1;
    const uint64_t command_id = leader_.next_command_id;
    const auto result = create_client(0s)->call(method);
    ASSERT_FALSE(result) << method.name;
    EXPECT_EQ(result.error().code, ErrorCode::kPending) << method.name;
    EXPECT_THAT(result.error().message, HasSubstr(fmt::format("handoff command wait {}", command_id)));
  };
  expect_pending(kResizeDisk);
  expect_pending(kAttachVmDisk);
  expect_pending(kSetVmAntiAffinity);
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

TEST_F(ApiClientTest, ALostConnectionToALiveLeaderLeavesTheOutcomeUnknown) {
  leader_.failing_call_number = 1;
  const auto result = create_client()->call(kCreateDisk);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("may have taken effect"));
  leader_.failing_call_number = 2;
  EXPECT_TRUE(create_client()->call(kStopVm));
  EXPECT_EQ(leader_.call_count, 3);
}

TEST_F(ApiClientTest, RepeatsACallLongBeforeItsTimeoutIfTheLeaderFallsSilent) {
  leader_.successor = &standby_;
  const TimePoint start_time = TimePoint::clock::now();
  EXPECT_TRUE(create_client()->call(kStopVm, {}, 2min));
  EXPECT_LT(TimePoint::clock::now() - start_time, 1min);
  EXPECT_EQ(standby_.call_count, 1);
}

TEST_F(ApiClientTest, FindsALeaderThatIsElectedDuringTheLastProbeOfASilentController) {
  leader_.should_freeze_on_probe = true;
  // The first two probes time out after 1 s and 2 s, and the third at the failover timeout.
  const std::jthread election([this](const std::stop_token& stop_token) {
    while (leader_.frozen_probe_count < 3 && !stop_token.stop_requested()) {
      std::this_thread::sleep_for(1ms);
    }
    standby_.is_leader = true;
  });
  EXPECT_TRUE(create_client(7s)->call(kCreateDisk));
  EXPECT_EQ(standby_.call_count, 1);
}

TEST_F(ApiClientTest, WaitsForASlowLeaderThatHasNoSuccessor) {
  EXPECT_TRUE(create_client()->call(kGetVm));
  EXPECT_EQ(leader_.call_count, 1);
}

TEST_F(ApiClientTest, TheKernelEndsAConnectionWhosePacketsAreLost) {
  const auto client = create_client();
  ASSERT_TRUE(client->call(kCreateDisk));
  std::vector<unsigned> timeouts_ms;
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    uring::SocketAddress peer;
    socklen_t size = sizeof(unsigned);
    if (getpeername(descriptor, peer.as_sockaddr(), &peer.length) == 0 &&
        peer.to_string().ends_with(leader_.get_address().substr(leader_.get_address().find(':')))) {
      getsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeouts_ms.emplace_back(), &size);
    }
  }
  EXPECT_THAT(timeouts_ms, testing::ElementsAre(testing::AllOf(testing::Gt(0), testing::Le(10'000))));
}

TEST_F(ApiClientTest, AnImportIsNotIdleWhileItReadsZeros) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_child_path("zeros.raw");
  std::ofstream(path) << std::string(8 * kMiB, '\0');
  ImportOptions options{.name = "zeros", .path = path};
  options.report_progress = [](const TransferProgress&) {
    std::this_thread::sleep_for(600ms);
    return Result<>();
  };
  ASSERT_TRUE(import_image(*create_client(), options));
  EXPECT_GE(leader_.chunk_count, 3);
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

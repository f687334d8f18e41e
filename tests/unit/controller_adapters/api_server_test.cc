#include "controller/grpc/api_server.h"

#include <filesystem>
#include <future>
#include <thread>

#include "api/channel.h"
#include "api/controller.grpc.pb.h"
#include "api/status.h"
#include "base/runtime/shard_group.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/test_authority.h"

namespace handoff::controller {
namespace {

using test::require_success;
using Tls = std::optional<security::TlsFiles>;

class ApiServerTest : public testing::Test {
 protected:
  ~ApiServerTest() override { stop_server(); }

  Result<> start_server(const Tls& tls, const std::string& address = "127.0.0.1:0") {
    return shards_->run_and_wait(0, [&]() -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(server_, start_api_server(shards_->get_runtime(0), address, tls,
                                                    std::bind_front(&ApiServerTest::handle_call, this)));
      co_return {};
    });
  }

  void stop_server() {
    shards_->run_and_wait(0, [&]() -> Task<> {
      server_.reset();
      co_return;
    });
  }

  std::string get_address(std::string_view host = "127.0.0.1") const {
    const std::string& bound_address = server_->get_address();
    return fmt::format("{}{}", host, bound_address.substr(bound_address.rfind(':')));
  }

  static Result<v1::Host> get_host(const std::string& address, const Tls& tls, const std::string& name) {
    grpc::ClientContext context;
    v1::NameRequest request;
    request.set_name(name);
    v1::Host host;
    v1::Controller::Stub stub(require_success(api::create_channel(address, tls)));
    RETURN_IF_ERROR(api::decode_status(stub.GetHost(&context, request, &host)));
    return host;
  }

  test::TestAuthority authority;
  std::promise<void> call_blocked;

 private:
  Task<Result<>> handle_call(std::string method_name, std::shared_ptr<ApiStream> stream) {
    v1::NameRequest request;
    CO_RETURN_IF_ERROR(co_await stream->read_message(request));
    if (request.name() == "missing") {
      co_return make_error(ErrorCode::kNotFound, "no such host");
    }
    if (request.name() == "blocked") {
      call_blocked.set_value();
      co_await sleep_until(kNoDeadline);
    }
    v1::Host host;
    host.set_name(method_name + " " + request.name());
    co_return co_await stream->write_message(host);
  }

  std::unique_ptr<ShardGroup> shards_ = require_success(ShardGroup::start({}));
  std::unique_ptr<ApiServer> server_;
};

TEST_F(ApiServerTest, PassesMessagesAndErrors) {
  ASSERT_OK(start_server({}));
  EXPECT_EQ(get_host(get_address(), {}, "a").value().name(), "GetHost a");
  EXPECT_ERROR(get_host(get_address(), {}, "missing"), ErrorCode::kNotFound);
  EXPECT_ERROR(get_host(get_address(), {}, std::string(17 * kMiB, 'a')), ErrorCode::kLimitExceeded);
  EXPECT_ERROR(start_server({}, get_address()), ErrorCode::kUnavailable);
}

TEST_F(ApiServerTest, ServesOnlyOperatorsOfItsAuthority) {
  ASSERT_OK(start_server(authority.issue_files({Role::kController, "controller"})));
  const security::TlsFiles operator_files = authority.issue_files({Role::kOperator, "operator"});
  EXPECT_OK(get_host(get_address(), operator_files, "a"));
  EXPECT_ERROR(get_host(get_address(), authority.issue_files({Role::kHost, "host"}), "a"),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(get_host(get_address(), {}, "a"), ErrorCode::kUnavailable);

  const test::TestAuthority other_authority;
  security::TlsFiles foreign_files = other_authority.issue_files({Role::kOperator, "operator"});
  foreign_files.ca = operator_files.ca;
  EXPECT_ERROR(get_host(get_address(), foreign_files, "a"), ErrorCode::kUnavailable);
}

TEST(LocalAddressTest, AcceptsOnlyLoopbackAndUnixAddresses) {
  EXPECT_OK(api::check_local_address("[::1]:7400"));
  EXPECT_OK(api::check_local_address("unix:api.sock"));
  EXPECT_ERROR(api::check_local_address("0.0.0.0:7400"), ErrorCode::kPermissionDenied);
}

TEST_F(ApiServerTest, ShutdownMakesACallInProgressUnavailable) {
  ASSERT_OK(start_server({}));
  auto result = std::async(std::launch::async, get_host, get_address(), Tls(), "blocked");
  call_blocked.get_future().wait();
  stop_server();
  EXPECT_ERROR(result.get(), ErrorCode::kUnavailable);
}

TEST_F(ApiServerTest, AClientAcceptsOnlyAControllerAtTheAddress) {
  const security::TlsFiles operator_files = authority.issue_files({Role::kOperator, "operator"});
  ASSERT_OK(start_server(authority.issue_files({Role::kHost, "host"})));
  EXPECT_ERROR(get_host(get_address(), operator_files, "a"), ErrorCode::kUnavailable);
  // The certificate is valid only for 127.0.0.1.
  ASSERT_OK(start_server(authority.issue_files({Role::kController, "controller"}), "127.0.0.2:0"));
  EXPECT_ERROR(get_host(get_address("127.0.0.2"), operator_files, "a"), ErrorCode::kUnavailable);
}

TEST_F(ApiServerTest, BothSidesIgnoreIncompleteTlsFiles) {
  const security::TlsFiles server_files = authority.issue_files({Role::kController, "controller"});
  const security::TlsFiles operator_files = authority.issue_files({Role::kOperator, "operator"});
  ASSERT_OK(start_server(server_files));
  const auto idle_channel = require_success(api::create_channel(get_address(), operator_files));
  ASSERT_TRUE(idle_channel->WaitForConnected(std::chrono::system_clock::now() + 1min));
  for (const size_t size : {200, 0}) {
    std::filesystem::resize_file(server_files.certificate, size);
    std::filesystem::resize_file(operator_files.certificate, size);
    std::this_thread::sleep_for(2 * security::kTlsReloadInterval);
    EXPECT_OK(get_host(get_address(), operator_files, "a")) << "size=" << size;
  }
}

}  // namespace
}  // namespace handoff::controller

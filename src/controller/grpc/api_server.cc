#include "controller/grpc/api_server.h"

#include <fcntl.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <charconv>

#include "api/channel.h"
#include "api/commands.h"
#include "api/status.h"
#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/security/peer_identity.h"
#include "base/uring/event_loop.h"
#include "base/uring/listening_socket.h"
#include "controller/grpc/completion_poller.h"

namespace handoff::controller {
namespace {

using google::protobuf::Message;

constexpr std::string_view kMethodPrefix = "/handoff.v1.Controller/";
constexpr int kMaxRequestSize = 16 * kMiB;
constexpr size_t kMaxCallCount = 32'768;
constexpr size_t kPendingAcceptCount = 32;
constexpr size_t kMaxClientLength = 128;
constexpr Duration kMessageTimeout = 2min;

// Returns a non-blocking duplicate for gRPC to own, or -1. The last eighth of the descriptors is left to the
// connections of nodes and etcd, without which no VM is restarted.
int duplicate_socket(const uring::Descriptor& socket) {
  // The kernel assigns the lowest free number, so all lower ones are in use.
  const int number = fcntl(socket.get(), F_DUPFD_CLOEXEC, 0);
  if (number >= 0 && (number >= sysconf(_SC_OPEN_MAX) / 8 * 7 || fcntl(number, F_SETFL, O_NONBLOCK) != 0)) {
    close(number);
    return -1;
  }
  return number;
}

// Binds each address of a host name that is available on this machine.
Result<std::vector<std::shared_ptr<uring::ListeningSocket>>> create_listeners(const std::string& address) {
  ASSIGN_OR_RETURN(const auto socket_addresses, uring::resolve_address(address));
  std::vector<std::shared_ptr<uring::ListeningSocket>> listeners;
  std::string cause;
  for (const uring::SocketAddress& socket_address : socket_addresses) {
    if (const auto listener = uring::ListeningSocket::create(socket_address)) {
      listeners.push_back(*listener);
    } else {
      cause = listener.error().message;
    }
  }
  if (listeners.empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot listen for API calls on {}: {}", address, cause);
  }
  return listeners;
}

class GrpcCall : public ApiStream, public std::enable_shared_from_this<GrpcCall> {
 public:
  explicit GrpcCall(const CompletionPoller& poller) : poller_(poller) {}

  Future<bool> accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue) {
    return start_operation([&](void* tag) { service.RequestCall(&context_, &stream_, &queue, &queue, tag); });
  }

  const std::string& get_method() const { return context_.method(); }

  bool has_expired() const { return context_.deadline() < std::chrono::system_clock::now(); }

  // Returns the client's verified certificate, or an empty string.
  std::string get_certificate() const {
    const auto values = context_.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
    return values.empty() ? "" : std::string(values[0].data(), values[0].size());
  }

  Result<uint64_t> get_command_id() const override {
    const auto entry = context_.client_metadata().find(api::kCommandIdKey);
    if (entry == context_.client_metadata().end()) {
      return 0;
    }
    uint64_t id = 0;
    const auto [end, error] = std::from_chars(entry->second.begin(), entry->second.end(), id);
    if (error != std::errc() || end != entry->second.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a decimal ID", api::kCommandIdKey);
    }
    return id;
  }

  void set_operator_name(const std::string& name) { operator_name_ = name; }

  Caller get_caller() const override {
    Caller caller{operator_name_};
    if (const auto entry = context_.client_metadata().find(api::kClientMetadataKey);
        entry != context_.client_metadata().end()) {
      caller.client.assign(entry->second.data(), std::min(entry->second.size(), kMaxClientLength));
      std::erase_if(caller.client, [](char character) { return character < ' ' || character > '~'; });
    }
    return caller;
  }

  Task<Result<>> read_message(Message& message) override {
    CO_RETURN_IF_ERROR(
        co_await wait_for_client(start_operation([this](void* tag) { stream_.Read(&input_, tag); })));
    if (!grpc::SerializationTraits<Message>::Deserialize(&input_, &message).ok()) {
      co_return make_error(ErrorCode::kInvalidArgument, "the request is not a valid {}",
                           message.GetTypeName());
    }
    co_return {};
  }

  Task<Result<>> write_message(const Message& message) override {
    const grpc::Slice slice(message.SerializeAsString());
    return wait_for_client(
        start_operation([&](void* tag) { stream_.Write(grpc::ByteBuffer(&slice, 1), tag); }));
  }

  void finish(const grpc::Status& status) {
    start_operation([&](void* tag) { stream_.Finish(status, tag); });
  }

 private:
  Future<bool> start_operation(const std::function<void(void* tag)>& start) {
    return poller_.start_operation(shared_from_this(), start);
  }

  Task<Result<>> wait_for_client(Future<bool> completion) {
    const std::optional<bool> is_ok = co_await completion.wait_until(get_time() + kMessageTimeout);
    if (!is_ok) {
      context_.TryCancel();
    }
    if (!is_ok.value_or(false)) {
      co_return make_error(ErrorCode::kCancelled, "the client {} the stream",
                           is_ok ? "ended" : "stopped using");
    }
    co_return {};
  }

  const CompletionPoller& poller_;
  std::string operator_name_ = Caller().operator_name;
  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter stream_{&context_};
  grpc::ByteBuffer input_;
};

Result<std::shared_ptr<grpc::ServerCredentials>> make_credentials(
    const std::string& address, const std::optional<security::TlsFiles>& tls) {
  if (!tls) {
    RETURN_IF_ERROR(api::check_local_address(address));
    return grpc::InsecureServerCredentials();
  }
  grpc::experimental::TlsServerCredentialsOptions options(nullptr);
  RETURN_IF_ERROR(api::watch_tls_files(*tls, options));
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return grpc::experimental::TlsServerCredentials(options);
}

class GrpcApiServer : public ApiServer {
 public:
  GrpcApiServer(ApiHandler handler, bool has_tls) : handler_(std::move(handler)), has_tls_(has_tls) {}

  ~GrpcApiServer() override {
    tasks_.cancel_all();
    if (server_) {
      server_->Shutdown(std::chrono::system_clock::now() + 100ms);
    }
  }

  Result<> start(Runtime& runtime, const std::string& address,
                 std::shared_ptr<grpc::ServerCredentials> credentials) {
    ASSIGN_OR_RETURN(const auto listeners, create_listeners(address));
    address_ = listeners.front()->get_address();
    grpc::ServerBuilder builder;
    // gRPC's own listener stops permanently after one failed accept, such as with EMFILE.
    acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
        grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, std::move(credentials));
    builder.SetMaxReceiveMessageSize(kMaxRequestSize);
    builder.RegisterAsyncGenericService(&service_);
    queue_ = builder.AddCompletionQueue();
    server_ = builder.BuildAndStart();
    poller_.emplace(runtime, *queue_);
    if (!server_) {
      return make_error(ErrorCode::kUnavailable, "cannot start the gRPC server for {}", address);
    }
    for (const auto& listener : listeners) {
      tasks_.spawn(accept_connections(listener));
    }
    for (size_t index = 0; index < kPendingAcceptCount; ++index) {
      tasks_.spawn(accept_calls());
    }
    return {};
  }

  const std::string& get_address() const override { return address_; }

 private:
  Task<> accept_connections(std::shared_ptr<uring::ListeningSocket> listener) {
    set_task_priority(TaskPriority::kHigh);
    bool is_refusing = false;
    while (true) {
      const uring::ConnectedSocket socket =
          co_await listener->accept(uring::EventLoop::get_current().get_ring());
      grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters connection;
      connection.fd = duplicate_socket(*socket.descriptor);
      const bool was_refusing = std::exchange(is_refusing, connection.fd < 0);
      if (!is_refusing) {
        acceptor_->HandleNewConnection(&connection);
      } else if (!was_refusing) {
        log_warning("refusing API connections near the descriptor limit: address={}", address_);
      }
    }
  }

  Task<> accept_calls() {
    set_task_priority(TaskPriority::kHigh);
    while (true) {
      auto call = std::make_shared<GrpcCall>(*poller_);
      if (!co_await call->accept(service_, *queue_).wait()) {
        co_return;
      }
      tasks_.spawn(serve_call(std::move(call)));
    }
  }

  Task<> serve_call(std::shared_ptr<GrpcCall> call) {
    Result<> result = make_error(ErrorCode::kUnavailable, "the controller is shutting down");
    ++call_count_;
    const ScopeExit finish_call([&] {
      --call_count_;
      call->finish(result ? grpc::Status::OK : api::encode_status(result.error()));
    });
    result = co_await run_handler(call);
  }

  Result<> check_is_operator(std::string certificate) {
    if (certificate != last_operator_certificate_) {
      const Result<PeerIdentity> peer = security::parse_peer_identity(certificate);
      if (!peer) {
        return make_error(ErrorCode::kPermissionDenied, "the certificate is not an operator's: {}",
                          peer.error().message);
      }
      RETURN_IF_ERROR(security::check_peer_identity(*peer, {Role::kOperator}));
      last_operator_certificate_ = std::move(certificate);
      last_operator_name_ = peer->name;
    }
    return {};
  }

  Task<Result<>> run_handler(std::shared_ptr<GrpcCall> call) {
    if (has_tls_) {
      CO_RETURN_IF_ERROR(check_is_operator(call->get_certificate()));
      call->set_operator_name(last_operator_name_);
    }
    if (call_count_ > kMaxCallCount) {
      co_return make_error(ErrorCode::kLimitExceeded, "more than {} API calls are in progress",
                           kMaxCallCount);
    }
    if (call->has_expired()) {
      co_return make_error(ErrorCode::kTimeout, "the call's deadline has passed in the controller's queue");
    }
    const std::string& path = call->get_method();
    co_return co_await handler_(path.substr(path.starts_with(kMethodPrefix) ? kMethodPrefix.size() : 0),
                                call);
  }

  const ApiHandler handler_;
  const bool has_tls_;
  // Avoids parsing the same certificate for every call.
  std::optional<std::string> last_operator_certificate_;
  std::string last_operator_name_;
  std::string address_;
  size_t call_count_ = 0;
  grpc::AsyncGenericService service_;
  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::unique_ptr<grpc::Server> server_;
  std::optional<CompletionPoller> poller_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<ApiServer>> start_api_server(Runtime& runtime, const std::string& address,
                                                    const std::optional<security::TlsFiles>& tls,
                                                    ApiHandler handler) {
  ASSIGN_OR_RETURN(auto credentials, make_credentials(address, tls));
  auto server = std::make_unique<GrpcApiServer>(std::move(handler), tls.has_value());
  RETURN_IF_ERROR(server->start(runtime, address, std::move(credentials)));
  return server;
}

}  // namespace handoff::controller

#include "cli/client/api_client.h"

#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <pwd.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <thread>

#include "api/channel.h"
#include "api/commands.h"
#include "api/controller_hint.h"
#include "api/status.h"
#include "base/common/log.h"
#include "base/common/units.h"
#include "base/security/certificate_validity.h"

namespace handoff::client {
namespace {

using google::protobuf::Message;

// A frozen controller delays the search by this much. It doubles after each probe that times out.
constexpr Duration kInitialProbeTimeout = 1s;
constexpr Duration kProbeInterval = 25ms;
constexpr Duration kLivenessInterval = 1s;
constexpr Duration kLivenessTimeout = 3s;

std::string get_method_path(std::string_view name, const Message& request, const Message& response) {
  const auto* service = v1::NameRequest::descriptor()->file()->service(0);
  const auto* method = service->FindMethodByName(std::string(name));
  HANDOFF_CHECK(method != nullptr && method->input_type() == request.GetDescriptor() &&
                    method->output_type() == response.GetDescriptor(),
                "method {} does not match controller.proto", name);
  return fmt::format("/{}/{}", service->full_name(), name);
}

// Returns USER@MACHINE in printable ASCII, which gRPC requires of metadata.
std::string describe_client() {
  utsname system{};
  uname(&system);
  const passwd* const user = getpwuid(getuid());
  std::string text =
      fmt::format("{}@{}", user == nullptr ? std::to_string(getuid()) : user->pw_name, system.nodename);
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

Result<> invoke_method(const std::shared_ptr<grpc::Channel>& channel, std::string_view name, Duration timeout,
                       const Message& request, Message& response,
                       const std::function<Result<>()>& check_progress, uint64_t command_id = 0) {
  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  add_metadata(context, command_id);
  context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
  grpc::TemplatedGenericStub<Message, Message> stub(channel);
  const auto call =
      stub.PrepareUnaryCall(&context, get_method_path(name, request, response), request, &queue);
  grpc::Status status;
  call->StartCall();
  call->Finish(&response, &status, nullptr);
  RETURN_IF_ERROR(wait_for_completion(context, queue, check_progress));
  // gRPC reports these for a call that a stopping server has not passed to its handler, or has not answered.
  if (status.error_code() == grpc::CANCELLED || status.error_code() == grpc::UNKNOWN) {
    return make_error(ErrorCode::kUnavailable, "the controller ended the call: {}", status.error_message());
  }
  return api::decode_status(status);
}

Result<v1::Leader> probe_leader(const std::shared_ptr<grpc::Channel>& channel, Duration timeout) {
  // A call on a failed channel returns at once, and gRPC advances a reconnection only while a thread waits.
  channel->WaitForConnected(gpr_time_from_nanos(kProbeInterval.count(), GPR_TIMESPAN));
  v1::Leader leader;
  RETURN_IF_ERROR(
      invoke_method(channel, "CheckLeader", timeout, wire::Empty(), leader, [] { return Result<>(); }));
  return leader;
}

bool is_catalog_outage(std::string_view message) {
  return message.find("the catalog is read-only") != std::string_view::npos;
}

}  // namespace

Result<> check_host_was_asked(const v1::Host& host) {
  if (!host.is_fresh() && is_catalog_outage(host.reason())) {
    return make_error(ErrorCode::kUnavailable, "host {}: {}", host.name(), host.reason());
  }
  return {};
}

void add_metadata(grpc::ClientContext& context, uint64_t command_id) {
  static const std::string kClient = describe_client();
  context.AddMetadata(api::kClientMetadataKey, kClient);
  if (command_id != 0) {
    context.AddMetadata(api::kCommandIdKey, std::to_string(command_id));
  }
}

Failure make_unknown_outcome_error(std::string_view method_name, uint64_t command_id, const Error& cause) {
  if (command_id != 0) {
    return api::make_pending_answer(command_id, cause.message);
  }
  return make_error(ErrorCode::kPending,
                    "{} did not finish, and may have taken effect: {}; repeat the command for its outcome",
                    method_name, cause.message);
}

Result<bool> wait_for_completion(grpc::ClientContext& context, grpc::CompletionQueue& queue,
                                 const std::function<Result<>()>& check_progress) {
  void* tag = nullptr;
  bool is_ok = false;
  const auto is_pending = [&](Duration duration) {
    return queue.AsyncNext(&tag, &is_ok, gpr_time_from_nanos(duration.count(), GPR_TIMESPAN)) ==
           grpc::CompletionQueue::TIMEOUT;
  };
  while (is_pending(kLivenessInterval)) {
    if (const Result<> progress = check_progress(); !progress) {
      if (!is_pending(0s)) {
        break;
      }
      context.TryCancel();
      queue.Next(&tag, &is_ok);
      return Failure(progress.error());
    }
  }
  return is_ok;
}

Result<std::unique_ptr<ApiClient>> ApiClient::create(const ClientConfig& config) {
  HANDOFF_CHECK(!config.controller_addresses.empty(), "controller_addresses is empty");
  // A controller that rejects the certificate would only close the connection.
  if (config.tls) {
    RETURN_IF_ERROR(security::check_tls_files(*config.tls));
  }
  std::unique_ptr<ApiClient> client(new ApiClient(config));
  for (const std::string& address : config.controller_addresses) {
    RETURN_IF_ERROR(client->add_controller(address));
  }
  return client;
}

std::vector<ApiClient::Controller> ApiClient::list_controllers() const {
  const std::lock_guard lock(controllers_mutex_);
  return controllers_;
}

Result<> ApiClient::add_controller(const std::string& address) const {
  const std::lock_guard lock(controllers_mutex_);
  if (std::ranges::count(controllers_, address, &Controller::address) == 0) {
    ASSIGN_OR_RETURN(auto channel, api::create_channel(address, config_.tls));
    controllers_.push_back({address, std::move(channel)});
  }
  return {};
}

Result<std::shared_ptr<grpc::Channel>> ApiClient::find_leader(uint64_t* command_id) const {
  const TimePoint deadline = TimePoint::clock::now() + config_.failover_timeout;
  size_t index = leader_index_;
  std::vector<Controller> controllers = list_controllers();
  std::vector<std::string> failures;
  Duration probe_timeout = kInitialProbeTimeout;
  // A silent controller's probe can span the election, so each controller's last probe ends after `deadline`.
  size_t final_probe_count = 0;
  for (size_t attempt = 0; final_probe_count < controllers.size();
       ++attempt, index = (index + 1) % controllers.size()) {
    if (attempt >= controllers.size()) {
      std::this_thread::sleep_for(kProbeInterval);
    }
    const Result<v1::Leader> probe =
        probe_leader(controllers[index].channel,
                     std::clamp(deadline - TimePoint::clock::now(), kInitialProbeTimeout, probe_timeout));
    for (const std::string& address :
         probe ? std::vector(probe->controller_addresses().begin(), probe->controller_addresses().end())
               : api::parse_controller_hint(probe.error().message)) {
      // The configured controllers remain if a learned address is unusable from this machine.
      std::ignore = add_controller(address);
    }
    controllers = list_controllers();
    failures.resize(controllers.size());
    if (probe) {
      leader_index_ = index;
      if (command_id != nullptr) {
        *command_id = probe->command_id();
      }
      return controllers[index].channel;
    }
    failures[index] = fmt::format("{}: {}", controllers[index].address, probe.error().message);
    // A learned address may lead to another program from this machine.
    if (!is_transient(probe.error()) &&
        std::ranges::count(config_.controller_addresses, controllers[index].address) > 0) {
      return make_error(probe.error().code, "{}", failures[index]);
    }
    probe_timeout *= probe.error().code == ErrorCode::kTimeout ? 2 : 1;
    final_probe_count += TimePoint::clock::now() >= deadline ? 1 : 0;
  }
  return make_error(ErrorCode::kUnavailable, "no controller answered as the leader within {}: {}",
                    format_duration(config_.failover_timeout), fmt::join(failures, "; "));
}

// Silence alone proves nothing, because a probe waits behind the data of a slow transfer. The probe also lets
// the kernel end a connection whose packets are lost.
Result<> ApiClient::check_is_not_replaced(const std::shared_ptr<grpc::Channel>& leader) const {
  if (probe_leader(leader, kLivenessTimeout)) {
    return {};
  }
  const std::vector<Controller> controllers = list_controllers();
  for (size_t index = 0; index < controllers.size(); ++index) {
    if (controllers[index].channel != leader &&
        probe_leader(controllers[index].channel, kInitialProbeTimeout)) {
      leader_index_ = index;
      return make_error(ErrorCode::kUnavailable,
                        "the controller stopped responding, and {} is now the leader",
                        controllers[index].address);
    }
  }
  return {};
}

Result<> ApiClient::call_leader(const MethodProperties& method, const Message& request, Message& response,
                                const InterruptCheck& check_interrupt) const {
  HANDOFF_CHECK(method.retry != Retry::kOnFailover || !api::is_recorded_command(method.name),
                "Retry::kOnFailover would report the lost answer of a command as a rejection: method={}",
                method.name);
  const TimePoint deadline = TimePoint::clock::now() + config_.pending_timeout;
  for (uint64_t command_id = 0;; std::this_thread::sleep_for(kProbeInterval)) {
    Result<> result = attempt_call(method, request, response, check_interrupt, command_id);
    // Like a missing leader, it says nothing about the request. The status UNAVAILABLE would mean a lost
    // answer.
    if (!result && result.error().code == ErrorCode::kFailedPrecondition &&
        is_catalog_outage(result.error().message)) {
      result.error().code = ErrorCode::kUnavailable;
    }
    if (result || result.error().code != ErrorCode::kPending || command_id == 0 || !check_interrupt() ||
        TimePoint::clock::now() >= deadline) {
      return result;
    }
  }
}

Result<> ApiClient::attempt_call(const MethodProperties& method, const Message& request, Message& response,
                                 const InterruptCheck& check_interrupt, uint64_t& command_id) const {
  constexpr int kMaxAttemptCount = 3;
  const bool was_sent = command_id != 0;
  for (int attempt = 1;; ++attempt) {
    const bool is_first = attempt == 1 && !was_sent;
    const auto leader =
        find_leader(is_first && api::is_recorded_command(method.name) ? &command_id : nullptr);
    if (is_first) {
      RETURN_IF_ERROR(check_interrupt());
    }
    const auto check_progress = [&]() -> Result<> {
      RETURN_IF_ERROR(check_interrupt());
      return check_is_not_replaced(*leader);
    };
    Result<> result = leader ? invoke_method(*leader, method.name, method.timeout, request, response,
                                             check_progress, command_id)
                             : Failure(leader.error());
    if (result || result.error().code == ErrorCode::kPending) {
      return result;
    }
    const Error& error = result.error();
    if (const Result<> interrupt = check_interrupt(); !interrupt && (leader || !is_first)) {
      return make_unknown_outcome_error(method.name, command_id, interrupt.error());
    }
    const bool is_refused = !leader || !is_transient(error);
    // The controller reports its own refusals with other codes, so the outcome is unknown.
    if (!is_refused && (method.retry != Retry::kNever || command_id != 0) && attempt < kMaxAttemptCount &&
        !(error.code == ErrorCode::kTimeout && probe_leader(*leader, kInitialProbeTimeout))) {
      continue;
    }
    // The refusal of a repetition, as by a read-only leader, does not undo an earlier attempt.
    if (method.retry == Retry::kOnFailover ||
        (is_refused && (is_first || (leader && has_ended_without_success(command_id))))) {
      return result;
    }
    return make_unknown_outcome_error(method.name, command_id, error);
  }
}

bool ApiClient::has_ended_without_success(uint64_t command_id, Duration timeout) const {
  if (command_id == 0) {
    return false;
  }
  const v1::CommandState state =
      call(kGetCommand, make_operation_request(command_id, timeout)).value_or(v1::Command()).state();
  return state == v1::COMMAND_STATE_REJECTED || state == v1::COMMAND_STATE_SUPERSEDED;
}

v1::NameRequest make_name_request(const std::string& name) {
  v1::NameRequest request;
  request.set_name(name);
  return request;
}

v1::OperationRequest make_operation_request(uint64_t id, Duration wait_duration) {
  v1::OperationRequest request;
  request.set_id(id);
  request.set_wait_ns(wait_duration.count());
  return request;
}

}  // namespace handoff::client

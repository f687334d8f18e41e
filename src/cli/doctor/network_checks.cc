#include <fmt/ranges.h>

#include "base/config/document.h"
#include "base/io/combinators.h"
#include "base/rpc/client.h"
#include "base/runtime/shard_group.h"
#include "base/security/certificate_validity.h"
#include "base/security/peer_identity.h"
#include "base/uring/event_loop.h"
#include "base/uring/listening_socket.h"
#include "cli/doctor/checks.h"
#include "protocol/methods/report_methods.h"

namespace handoff::doctor {
namespace {

constexpr Duration kPeerTimeout = 5s;
constexpr int64_t kMinRemainingDayCount = 30;

std::optional<security::TlsFiles> get_tls_files(const DaemonConfig& daemon) {
  if (!daemon.keys.contains("tls_cert")) {
    return std::nullopt;
  }
  return security::TlsFiles{daemon.keys.get_path("tls_ca"), daemon.keys.get_path("tls_cert"),
                            daemon.keys.get_path("tls_key")};
}

std::vector<std::string> list_peer_addresses(const DaemonConfig& daemon) {
  return daemon.keys.get_strings(daemon.role == "controller" ? "etcd_endpoints" : "controller");
}

bool is_loopback(const std::string& address) {
  const auto resolved = uring::resolve_address(address);
  return resolved && resolved->front().is_local();
}

// The call has no effect. Any answer shows that both sides accept each other's certificate.
Task<Result<>> call_controller(Runtime& runtime, std::string address) {
  rpc::Client client(runtime, {std::move(address), 0, {Role::kController, ""}});
  bool is_answered = false;
  const auto reply = co_await client.call(wire::kGetClusterId, {}, kPeerTimeout, {}, &is_answered);
  co_return is_answered ? Result<>() : Failure(reply.error());
}

Task<Result<>> connect_to_etcd(std::string address) {
  CO_ASSIGN_OR_RETURN(const auto candidates, uring::resolve_address(address));
  CO_RETURN_IF_ERROR(co_await run_with_timeout(
      uring::connect_socket(uring::EventLoop::get_current().get_ring(), candidates.front()), kPeerTimeout,
      "connect to " + address));
  co_return {};
}

}  // namespace

Result<Finding> check_certificate(const DaemonConfig& daemon) {
  const std::optional<security::TlsFiles> files = get_tls_files(daemon);
  if (!files) {
    return make_warning("without tls_cert, the daemon can use only loopback addresses");
  }
  ASSIGN_OR_RETURN(const security::CertificateValidity validity, security::read_certificate_validity(*files));
  RETURN_IF_ERROR(validity.check_is_accepted());
  ASSIGN_OR_RETURN(const std::string pem, config::read_text_file(files->certificate));
  ASSIGN_OR_RETURN(const PeerIdentity identity, security::parse_peer_identity(pem));
  const std::string name = daemon.keys.get_string("name");
  if (security::get_role_name(identity.role) != daemon.role || identity.name != name) {
    return make_error(ErrorCode::kPermissionDenied, "{} is that of {} {}, and not of {} {}",
                      files->certificate, security::get_role_name(identity.role), identity.name, daemon.role,
                      name);
  }
  const int64_t day_count =
      (Duration(validity.expiry_time_ns) - std::chrono::system_clock::now().time_since_epoch()) / 24h;
  const std::string detail = fmt::format("it expires in {} days", day_count);
  return day_count < kMinRemainingDayCount ? make_warning(detail + "; see 'handoff cert renew'")
                                           : make_success(detail);
}

Result<Finding> check_addresses(const DaemonConfig& daemon) {
  std::vector<std::string> addresses;
  std::vector<std::string> used_addresses;
  for (const char* key : {"listen", "api_listen", "metrics_listen"}) {
    if (!daemon.keys.contains(key)) {
      continue;
    }
    ASSIGN_OR_RETURN(const auto resolved,
                     uring::resolve_address(addresses.emplace_back(daemon.keys.get_string(key))));
    if (!resolved.front().is_local() && !get_tls_files(daemon)) {
      return make_error(ErrorCode::kPermissionDenied, "{} = {} needs tls_cert", key, addresses.back());
    }
    const auto socket = uring::ListeningSocket::create(resolved.front());
    if (!socket && socket.error().code != ErrorCode::kAlreadyExists) {
      return make_error(socket.error().code, "{}: {}", key, socket.error().message);
    }
    if (!socket) {
      used_addresses.push_back(addresses.back());
    }
  }
  const std::string advertised =
      daemon.keys.get_string("advertise", daemon.keys.get_string("listen", "127.0.0.1:0"));
  RETURN_IF_ERROR(uring::resolve_address(advertised));
  if (is_loopback(advertised) && !std::ranges::all_of(list_peer_addresses(daemon), is_loopback)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is a loopback address, which no other machine can reach; set listen or advertise",
                      advertised);
  }
  return used_addresses.empty() ? make_success(fmt::to_string(fmt::join(addresses, ", ")))
                                : make_warning(fmt::format("in use, unless the daemon already runs: {}",
                                                           fmt::join(used_addresses, ", ")));
}

Result<Finding> check_peers(const DaemonConfig& daemon) {
  const std::vector<std::string> addresses = list_peer_addresses(daemon);
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({.tls = get_tls_files(daemon)}));
  const std::vector<Result<>> results = shards->run_and_wait(0, [&] {
    std::vector<Task<Result<>>> calls;
    calls.reserve(addresses.size());
    for (const std::string& address : addresses) {
      calls.push_back(daemon.role == "controller" ? connect_to_etcd(address)
                                                  : call_controller(shards->get_runtime(0), address));
    }
    return collect_results(std::move(calls));
  });
  std::string errors;
  for (const Result<>& result : results) {
    errors += result ? "" : "; " + result.error().message;
  }
  const auto answer_count =
      std::ranges::count_if(results, [](const Result<>& result) { return result.has_value(); });
  const std::string detail = fmt::format("{} of {} answer{}", answer_count, addresses.size(), errors);
  if (answer_count == 0) {
    return make_error(ErrorCode::kUnavailable, "{}", detail);
  }
  return errors.empty() ? make_success(detail) : make_warning(detail);
}

}  // namespace handoff::doctor

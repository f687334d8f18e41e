#include "api/channel.h"

#include <grpcpp/create_channel.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "api/status.h"
#include "api/validated_tls_files.h"
#include "base/common/clock.h"
#include "base/security/peer_identity.h"
#include "base/uring/socket_address.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/lsan_interface.h>
#endif

namespace handoff::api {
namespace {

// gRPC's threads outlive the last channel and cannot be joined. If exit() finalized OpenSSL and the other
// libraries while they run, the process could crash after it has succeeded.
void exit_without_finalizers(int exit_code, void* /*argument*/) {
  std::ignore = std::fflush(nullptr);
#if __has_feature(address_sanitizer)
  __lsan_do_leak_check();
#endif
  std::_Exit(exit_code);
}

void skip_finalizers_at_exit() {
  static std::once_flag registration;
  std::call_once(registration, on_exit, exit_without_finalizers, nullptr);
}

// Controllers and etcd members have the same role. A host on their machine can have their address too.
class ControllerVerifier : public grpc::experimental::ExternalCertificateVerifier {
 public:
  bool Verify(grpc::experimental::TlsCustomVerificationCheckRequest* request,
              std::function<void(grpc::Status)> callback, grpc::Status* status) override {
    const auto peer =
        security::parse_peer_identity({request->peer_cert().data(), request->peer_cert().size()});
    if (const Result<> role =
            peer ? security::check_peer_identity(*peer, {Role::kController}) : Failure(peer.error());
        !role) {
      *status = encode_status(role.error());
      return true;
    }
    return address_verifier_.Verify(request, std::move(callback), status);
  }

  void Cancel(grpc::experimental::TlsCustomVerificationCheckRequest* request) override {
    address_verifier_.Cancel(request);
  }

 private:
  grpc::experimental::HostNameCertificateVerifier address_verifier_;
};

}  // namespace

void select_system_resolver() { setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0); }

Result<> watch_tls_files(const security::TlsFiles& files,
                         grpc::experimental::TlsCredentialsOptions& options) {
  skip_finalizers_at_exit();
  ASSIGN_OR_RETURN(const security::TlsFiles copy, get_validated_tls_files(files));
  options.set_certificate_provider(std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      copy.key, copy.certificate, copy.ca, kTlsPollInterval.count()));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  return {};
}

Result<> check_local_address(const std::string& address) {
  ASSIGN_OR_RETURN(const auto socket_addresses, uring::resolve_address(address));
  if (!std::ranges::all_of(socket_addresses, &uring::SocketAddress::is_local)) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not a loopback address, so it requires TLS",
                      address);
  }
  return {};
}

Result<std::shared_ptr<grpc::Channel>> create_channel(const std::string& address,
                                                      const std::optional<security::TlsFiles>& tls,
                                                      grpc::ChannelArguments arguments) {
  skip_finalizers_at_exit();
  arguments.SetMaxReceiveMessageSize(kMaxMessageSize);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // It connects to all addresses of a name at once. The default policy waits 20 s for one that drops packets.
  arguments.SetLoadBalancingPolicyName("round_robin");
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // With keepalive enabled, gRPC also uses its timeout as TCP_USER_TIMEOUT. A connection whose packets are
  // lost is then replaced, instead of waiting for TCP's backoff. The pings are too rare for any server to
  // refuse them.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, std::chrono::milliseconds(2h).count());
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, std::chrono::milliseconds(8s).count());
  if (!tls) {
    RETURN_IF_ERROR(check_local_address(address));
    return grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), arguments);
  }
  grpc::experimental::TlsChannelCredentialsOptions options;
  RETURN_IF_ERROR(watch_tls_files(*tls, options));
  options.set_certificate_verifier(ControllerVerifier::Create<ControllerVerifier>());
  return grpc::CreateCustomChannel(address, grpc::experimental::TlsCredentials(options), arguments);
}

}  // namespace handoff::api

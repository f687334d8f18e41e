#include "api/channel.h"

#include <grpcpp/create_channel.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "io/uring/socket_address.h"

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

}  // namespace

void select_system_resolver() { setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0); }

void watch_tls_files(const security::TlsFiles& files, grpc::experimental::TlsCredentialsOptions& options) {
  options.set_certificate_provider(std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      files.key, files.certificate, files.ca, security::kTlsReloadInterval.count()));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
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
                                                      const std::optional<security::TlsFiles>& tls) {
  static std::once_flag registration;
  std::call_once(registration, on_exit, exit_without_finalizers, nullptr);
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxMessageSize);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  if (!tls) {
    RETURN_IF_ERROR(check_local_address(address));
    return grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), arguments);
  }
  grpc::experimental::TlsChannelCredentialsOptions options;
  watch_tls_files(*tls, options);
  return grpc::CreateCustomChannel(address, grpc::experimental::TlsCredentials(options), arguments);
}

}  // namespace handoff::api

#include "api/channel.h"

#include <grpcpp/create_channel.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "io/uring/socket_address.h"
#include "security/certificate_authority.h"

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

Result<grpc::SslCredentialsOptions> read_tls_files(const security::TlsFiles& files) {
  grpc::SslCredentialsOptions options;
  ASSIGN_OR_RETURN(options.pem_root_certs, security::read_pem_file(files.ca));
  ASSIGN_OR_RETURN(options.pem_cert_chain, security::read_pem_file(files.certificate));
  ASSIGN_OR_RETURN(options.pem_private_key, security::read_pem_file(files.key));
  return options;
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
  ASSIGN_OR_RETURN(const auto options, read_tls_files(*tls));
  return grpc::CreateCustomChannel(address, grpc::SslCredentials(options), arguments);
}

}  // namespace handoff::api

#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/support/channel_arguments.h>

#include <optional>

#include "base/common/result.h"
#include "base/common/sizes.h"
#include "base/security/tls_files.h"

namespace handoff::api {

// The metadata key of AuditEvent.client.
inline constexpr char kClientMetadataKey[] = "handoff-client";

inline constexpr int kMaxMessageSize = 64 * kMiB;

// Makes gRPC resolve host names with getaddrinfo, as all other connections do. Its default resolver queries
// DNS even for a name in /etc/hosts, and so waits for seconds while DNS is unreachable. Call this before any
// thread starts.
void select_system_resolver();

// The remaining functions block: they read files and resolve host names.

// Makes new connections use the last valid contents of `files`.
Result<> watch_tls_files(const security::TlsFiles& files, grpc::experimental::TlsCredentialsOptions& options);

// Fails unless `address` is a loopback or "unix:" address, the only ones that are allowed without TLS.
Result<> check_local_address(const std::string& address);

// Returns a channel that uses mutual TLS if `tls` is set, accepts only the role controller, ignores HTTP
// proxies and reconnects quickly. After the first call, exit() skips the static destructors and exit handlers
// that were registered earlier.
Result<std::shared_ptr<grpc::Channel>> create_channel(const std::string& address,
                                                      const std::optional<security::TlsFiles>& tls,
                                                      grpc::ChannelArguments arguments = {});

}  // namespace handoff::api

#pragma once

// Mutual TLS over any Stream. The handshakes have no timeout of their own.

#include <functional>
#include <memory>

#include "base/io/network.h"
#include "base/security/tls_context.h"

namespace handoff::security {

// Runs a step of a handshake as Runtime::run_blocking does. A step takes up to milliseconds of CPU time.
using StepRunner = std::function<Task<>(std::function<void()> step)>;

// Returns kPermissionDenied unless the server's certificate is valid and matches endpoint.expected_peer.
// In TLS 1.3 the server verifies the client afterwards, so its rejection makes the first read fail.
Task<Result<std::unique_ptr<Stream>>> connect_tls(TlsContext context, std::unique_ptr<Stream> transport,
                                                  Endpoint endpoint, StepRunner run_step);

// What a server sends in place of its handshake, so that connect_tls returns kLimitExceeded: the record of a
// fatal internal_error alert.
inline constexpr std::string_view kRefusalRecord{"\x15\x03\x03\x00\x02\x02\x50", 7};

// Accepts every valid certificate: the caller authorizes by Stream::get_peer_identity.
Task<Result<std::unique_ptr<Stream>>> accept_tls(TlsContext context, std::unique_ptr<Stream> transport,
                                                 StepRunner run_step);

}  // namespace handoff::security

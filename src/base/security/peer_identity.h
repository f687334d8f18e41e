#pragma once

// A certificate's subject carries the role as its organizational unit and the name as its common name.

#include <string_view>

#include "base/common/result.h"
#include "base/io/network.h"

namespace handoff::security {

// Returns "operator", "controller", "storage" or "host".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view role_name);

// Does not verify the certificate: pass only one that a TLS handshake has verified.
Result<PeerIdentity> parse_peer_identity(std::string_view certificate_pem);

// Returns kPermissionDenied unless `actual` has the expected role, and the expected name if that is set.
Result<> check_peer_identity(const PeerIdentity& actual, const PeerIdentity& expected);

}  // namespace handoff::security

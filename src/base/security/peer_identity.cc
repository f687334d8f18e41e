#include "base/security/peer_identity.h"

#include "base/security/openssl_support.h"

namespace handoff::security {

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kOperator:
      return "operator";
    case Role::kController:
      return "controller";
    case Role::kStorage:
      return "storage";
    case Role::kHost:
      return "host";
  }
  return "unknown";
}

Result<Role> parse_role(std::string_view role_name) {
  for (const Role role : {Role::kOperator, Role::kController, Role::kStorage, Role::kHost}) {
    if (get_role_name(role) == role_name) {
      return role;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown role '{}': expected operator, controller, storage or host", role_name);
}

Result<PeerIdentity> parse_peer_identity(std::string_view certificate_pem) {
  ASSIGN_OR_RETURN(const CertificatePointer certificate, parse_certificate(certificate_pem));
  return get_certificate_identity(*certificate);
}

Result<> check_peer_identity(const PeerIdentity& actual, const PeerIdentity& expected) {
  if (actual.role == expected.role && (expected.name.empty() || actual.name == expected.name)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "unexpected peer certificate: role={} name={} expected_role={} expected_name={}",
                    get_role_name(actual.role), actual.name, get_role_name(expected.role),
                    expected.name.empty() ? "(any)" : expected.name);
}

}  // namespace handoff::security

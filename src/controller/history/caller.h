#pragma once

#include <string>

namespace handoff::controller {

// Who makes an API call. v1.AuditEvent describes the fields.
struct Caller {
  std::string operator_name = "unauthenticated";
  std::string client;

  std::string format_name() const {
    return client.empty() ? operator_name : operator_name + " (" + client + ")";
  }
};

}  // namespace handoff::controller

#pragma once

#include <memory>

#include "base/common/result.h"
#include "base/security/tls_files.h"

namespace handoff::security {

struct TlsCredentials;

// The current credentials of a node. Thread-safe; copies share their state.
class TlsContext {
 public:
  // Blocks. See load_tls_credentials. It accepts an expired certificate, which can be renewed later.
  // Under a launcher, files that reload_files would reject do not replace the previous process's credentials.
  static Result<TlsContext> load(const TlsFiles& files);

  // Blocks. If the files have changed, later handshakes use them, and the result is true. Fails without an
  // effect if they are inconsistent, if peers would reject them, or if they name another node.
  Result<bool> reload_files() const;

  std::shared_ptr<TlsCredentials> get_credentials() const;
  int64_t get_expiry_time_ns() const;
  // Fails, naming the file and the cause, if peers reject the current certificate.
  Result<> check_certificate() const;

 private:
  struct State;

  explicit TlsContext(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace handoff::security

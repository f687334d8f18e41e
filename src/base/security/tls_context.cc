#include "base/security/tls_context.h"

#include <array>
#include <mutex>

#include "base/security/certificate_authority.h"
#include "base/security/peer_identity.h"
#include "base/security/tls_credentials.h"

namespace handoff::security {
namespace {

using FileContents = std::array<std::string, 3>;

Result<FileContents> read_files(const TlsFiles& files) {
  FileContents contents;
  ASSIGN_OR_RETURN(contents[0], read_pem_file(files.ca));
  ASSIGN_OR_RETURN(contents[1], read_pem_file(files.certificate));
  ASSIGN_OR_RETURN(contents[2], read_pem_file(files.key));
  return contents;
}

Result<PeerIdentity> get_identity(const TlsCredentials& credentials) {
  return get_certificate_identity(*SSL_CTX_get0_certificate(credentials.context.get()));
}

}  // namespace

struct TlsContext::State {
  TlsFiles files;
  std::mutex mutex;
  // Read before `credentials`, so that a change in between causes another reload.
  FileContents contents;
  std::shared_ptr<TlsCredentials> credentials;
};

Result<TlsContext> TlsContext::load(const TlsFiles& files) {
  auto state = std::make_shared<State>();
  state->files = files;
  // load_tls_credentials reports an unreadable file, with its purpose.
  state->contents = read_files(files).value_or(FileContents());
  ASSIGN_OR_RETURN(state->credentials, load_tls_credentials(files));
  return TlsContext(std::move(state));
}

Result<bool> TlsContext::reload_files() const {
  ASSIGN_OR_RETURN(FileContents contents, read_files(state_->files));
  if (const std::lock_guard lock(state_->mutex); contents == state_->contents) {
    return false;
  }
  ASSIGN_OR_RETURN(auto credentials, load_tls_credentials(state_->files));
  RETURN_IF_ERROR(credentials->validity.check_is_accepted());
  ASSIGN_OR_RETURN(const PeerIdentity identity, get_identity(*credentials));
  ASSIGN_OR_RETURN(const PeerIdentity expected_identity, get_identity(*get_credentials()));
  RETURN_IF_ERROR(check_peer_identity(identity, expected_identity));
  const std::lock_guard lock(state_->mutex);
  state_->contents = std::move(contents);
  state_->credentials.swap(credentials);
  return true;
}

std::shared_ptr<TlsCredentials> TlsContext::get_credentials() const {
  const std::lock_guard lock(state_->mutex);
  return state_->credentials;
}

int64_t TlsContext::get_expiry_time_ns() const { return get_credentials()->validity.expiry_time_ns; }

Result<> TlsContext::check_certificate() const { return get_credentials()->validity.check_is_accepted(); }

}  // namespace handoff::security

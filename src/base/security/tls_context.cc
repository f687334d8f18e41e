#include "base/security/tls_context.h"

#include <array>
#include <mutex>

#include "base/security/certificate_authority.h"
#include "base/security/peer_identity.h"
#include "base/security/tls_credentials.h"
#include "base/uring/descriptor_store.h"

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

std::array<std::string, 3> list_store_names(const TlsFiles& files) {
  return {"tls.ca." + files.ca, "tls.certificate." + files.certificate, "tls.key." + files.key};
}

// After a failure, the next process has only the files themselves.
void retain_contents(const TlsFiles& files, const FileContents& contents) {
  for (size_t index = 0; const std::string& name : list_store_names(files)) {
    std::ignore = uring::DescriptorStore::get_instance().add_file(name, contents[index++]);
  }
}

// Returns the credentials of the previous process, or null if it had none or `contents`.
std::shared_ptr<TlsCredentials> load_retained_credentials(const TlsFiles& files,
                                                          const FileContents& contents) {
  std::vector<uring::SharedDescriptor> copies;
  for (const std::string& name : list_store_names(files)) {
    if (!copies.emplace_back(uring::DescriptorStore::get_instance().claim_descriptor(name))) {
      return nullptr;
    }
  }
  const TlsFiles paths{uring::get_descriptor_path(*copies[0]), uring::get_descriptor_path(*copies[1]),
                       uring::get_descriptor_path(*copies[2])};
  return read_files(paths).value_or(contents) == contents ? nullptr
                                                          : load_tls_credentials(paths).value_or(nullptr);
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
  FileContents contents = read_files(files).value_or(FileContents());
  state->credentials = load_retained_credentials(files, contents);
  if (state->credentials) {
    TlsContext context(std::move(state));
    // The caller's next reload_files reports the failure.
    std::ignore = context.reload_files();
    return context;
  }
  ASSIGN_OR_RETURN(state->credentials, load_tls_credentials(files));
  retain_contents(files, contents);
  state->contents = std::move(contents);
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
  retain_contents(state_->files, contents);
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

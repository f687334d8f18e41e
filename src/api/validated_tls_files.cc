#include "api/validated_tls_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/security/certificate_authority.h"
#include "base/security/certificate_validity.h"
#include "base/security/peer_identity.h"
#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"

namespace handoff::api {
namespace {

using security::TlsFiles;
using uring::SharedDescriptor;

struct PemTexts {
  std::string ca;
  // The certificate and the key are one file, so that they change together.
  std::string identity;

  bool operator==(const PemTexts&) const = default;
};

Result<PemTexts> read_texts(const TlsFiles& files) {
  ASSIGN_OR_RETURN(std::string ca, security::read_pem_file(files.ca));
  ASSIGN_OR_RETURN(const auto credentials, security::load_credentials(files.certificate, files.key));
  return PemTexts{std::move(ca), credentials.certificate_pem + "\n" + credentials.key_pem};
}

Result<SharedDescriptor> create_memory_file(std::string_view text) {
  auto file = std::make_shared<const uring::Descriptor>(memfd_create("tls", MFD_CLOEXEC));
  const bool is_written =
      file->get() >= 0 && write(file->get(), text.data(), text.size()) == std::ssize(text);
  RETURN_IF_ERROR(uring::check_system_call(is_written ? 0 : -1, "copy", "the TLS files"));
  return file;
}

struct MemoryCopy {
  static Result<MemoryCopy> create(PemTexts texts) {
    ASSIGN_OR_RETURN(SharedDescriptor ca, create_memory_file(texts.ca));
    ASSIGN_OR_RETURN(SharedDescriptor identity, create_memory_file(texts.identity));
    return MemoryCopy{std::move(texts), std::move(ca), std::move(identity)};
  }

  TlsFiles get_paths() const {
    const std::string identity_path = fmt::format("/proc/self/fd/{}", identity->get());
    return {fmt::format("/proc/self/fd/{}", ca->get()), identity_path, identity_path};
  }

  PemTexts texts;
  SharedDescriptor ca;
  SharedDescriptor identity;
};

Result<> update_copy(const TlsFiles& files, MemoryCopy& copy) {
  ASSIGN_OR_RETURN(PemTexts texts, read_texts(files));
  if (texts == copy.texts) {
    return {};
  }
  ASSIGN_OR_RETURN(const MemoryCopy next, MemoryCopy::create(std::move(texts)));
  RETURN_IF_ERROR(security::check_tls_files(next.get_paths()));
  if (const auto expected_identity = security::parse_peer_identity(copy.texts.identity)) {
    ASSIGN_OR_RETURN(const PeerIdentity identity, security::parse_peer_identity(next.texts.identity));
    RETURN_IF_ERROR(security::check_peer_identity(identity, *expected_identity));
  }
  for (const auto& [source, target] :
       {std::pair(next.ca, copy.ca), std::pair(next.identity, copy.identity)}) {
    RETURN_IF_ERROR(
        uring::check_system_call(dup3(source->get(), target->get(), O_CLOEXEC), "replace", "the TLS files"));
  }
  copy.texts = next.texts;
  return {};
}

}  // namespace

Result<TlsFiles> get_validated_tls_files(const TlsFiles& files) {
  static std::mutex mutex;
  static std::map<std::array<std::string, 3>, TlsFiles> copies;
  const std::lock_guard lock(mutex);
  const std::array key{files.ca, files.certificate, files.key};
  if (!copies.contains(key)) {
    ASSIGN_OR_RETURN(PemTexts texts, read_texts(files));
    ASSIGN_OR_RETURN(MemoryCopy copy, MemoryCopy::create(std::move(texts)));
    // An expired certificate is accepted here, because it can be renewed later.
    if (const auto validity = security::read_certificate_validity(copy.get_paths()); !validity) {
      return make_error(validity.error().code, "TLS certificate {}: {}", files.certificate,
                        validity.error().message);
    }
    copies[key] = copy.get_paths();
    std::thread([files, copy = std::move(copy)]() mutable {
      while (true) {
        std::this_thread::sleep_for(kTlsPollInterval);
        // A daemon's CertificateWatcher logs the cause.
        std::ignore = update_copy(files, copy);
      }
    }).detach();
  }
  return copies.at(key);
}

}  // namespace handoff::api

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "common/scope_exit.h"
#include "common/sizes.h"
#include "security/certificate_authority.h"

namespace handoff::security {
namespace {

constexpr size_t kMaxPemFileSize = kMiB;
constexpr mode_t kKeyMode = S_IRUSR | S_IWUSR;
constexpr mode_t kCertificateMode = kKeyMode | S_IRGRP | S_IROTH;

Failure make_file_error(std::string_view operation, const std::string& path) {
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", operation, path));
}

bool write_and_sync(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_size = write(descriptor, text.data(), text.size());
    if (written_size < 0) {
      return false;
    }
    text.remove_prefix(written_size);
  }
  return fsync(descriptor) == 0;
}

Result<> create_file(const std::string& path, std::string_view text, mode_t mode) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) {
    return make_file_error("create", path);
  }
  const ScopeExit close_file([descriptor] { close(descriptor); });
  if (!write_and_sync(descriptor, text)) {
    Failure failure = make_file_error("write", path);
    unlink(path.c_str());
    return failure;
  }
  return {};
}

}  // namespace

Result<> save_credentials(const Credentials& credentials, const std::string& certificate_path,
                          const std::string& key_path) {
  RETURN_IF_ERROR(create_file(key_path, credentials.key_pem, kKeyMode));
  Result<> result = create_file(certificate_path, credentials.certificate_pem, kCertificateMode);
  if (!result) {
    unlink(key_path.c_str());
  }
  return result;
}

Result<Credentials> load_credentials(const std::string& certificate_path, const std::string& key_path) {
  Credentials credentials;
  ASSIGN_OR_RETURN(credentials.certificate_pem, read_pem_file(certificate_path));
  ASSIGN_OR_RETURN(credentials.key_pem, read_pem_file(key_path));
  return credentials;
}

Result<std::string> read_pem_file(const std::string& path) {
  std::string text(kMaxPemFileSize + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  if (file.read(text.data(), std::ssize(text))) {
    return make_error(ErrorCode::kLimitExceeded, "PEM file {} exceeds {} bytes", path, kMaxPemFileSize);
  }
  if (!file.eof()) {
    return make_file_error("read", path);
  }
  return text.substr(0, file.gcount());
}

}  // namespace handoff::security

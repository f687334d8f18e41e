#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>

#include "base/common/scope_exit.h"
#include "base/common/sizes.h"
#include "base/security/certificate_authority.h"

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

Result<> replace_certificate(const std::string& certificate_pem, const std::string& path) {
  const std::string temporary_path = path + ".tmp";
  unlink(temporary_path.c_str());
  RETURN_IF_ERROR(create_file(temporary_path, certificate_pem, kCertificateMode));
  return rename(temporary_path.c_str(), path.c_str()) == 0 ? Result<>() : make_file_error("replace", path);
}

Result<Credentials> load_credentials(const std::string& certificate_path, const std::string& key_path) {
  Credentials credentials;
  ASSIGN_OR_RETURN(credentials.certificate_pem, read_pem_file(certificate_path));
  ASSIGN_OR_RETURN(credentials.key_pem, read_pem_file(key_path));
  return credentials;
}

Result<std::string> read_pem_file(const std::string& path) {
  std::string text;
  std::ifstream file(path, std::ios::binary);
  for (std::array<char, kBlockSize> block; file && text.size() <= kMaxPemFileSize;) {
    file.read(block.data(), block.size());
    text.append(block.data(), file.gcount());
  }
  if (text.size() > kMaxPemFileSize) {
    return make_error(ErrorCode::kLimitExceeded, "PEM file {} exceeds {} bytes", path, kMaxPemFileSize);
  }
  if (!file.eof()) {
    return make_file_error("read", path);
  }
  return text;
}

}  // namespace handoff::security

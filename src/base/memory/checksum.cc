#include "base/memory/checksum.h"

#include <isa-l/crc.h>
#include <openssl/evp.h>

#include "base/common/log.h"

namespace handoff {

uint32_t compute_crc32c(std::span<const std::byte> bytes, uint32_t preceding_crc) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~preceding_crc);
}

uint32_t compute_crc32c(const BufferList& buffers) {
  uint32_t crc = 0;
  for (const Buffer& buffer : buffers) {
    crc = compute_crc32c(buffer.as_span(), crc);
  }
  return crc;
}

std::string compute_sha256(const BufferList& buffers) {
  const Buffer bytes = concatenate_buffers(buffers);
  std::string digest(kSha256Size, '\0');
  const int status = EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()),
                                nullptr, EVP_sha256(), nullptr);
  HANDOFF_CHECK(status == 1, "SHA-256 failed: size={}", bytes.size());
  return digest;
}

}  // namespace handoff

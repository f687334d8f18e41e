#include "tests/simulation/scale/checksum_wrappers.h"

#include <isa-l/crc.h>
#include <openssl/evp.h>

#include "tests/support/simulator/elided_bytes.h"

namespace handoff::sim {
namespace {

bool is_crc_enabled = true;

}  // namespace

void set_crc_enabled(bool is_enabled) { is_crc_enabled = is_enabled; }

// The assembler names are those of the linker option --wrap.
decltype(crc32_iscsi) compute_real_crc __asm__("__real_crc32_iscsi");
decltype(crc32_iscsi) compute_wrapped_crc __asm__("__wrap_crc32_iscsi");
decltype(EVP_Digest) compute_real_digest __asm__("__real_EVP_Digest");
decltype(EVP_Digest) compute_wrapped_digest __asm__("__wrap_EVP_Digest");

unsigned int compute_wrapped_crc(unsigned char* data, int size, unsigned int initial_crc) {
  return is_crc_enabled ? compute_real_crc(data, size, initial_crc) : initial_crc;
}

int compute_wrapped_digest(const void* data, size_t size, unsigned char* digest, unsigned int* digest_size,
                           const EVP_MD* type, ENGINE* engine) {
  const bool has_marker = find_elided_range({static_cast<const std::byte*>(data), size}).has_value();
  return compute_real_digest(data, has_marker ? kElisionMarkerSize : size, digest, digest_size, type, engine);
}

}  // namespace handoff::sim

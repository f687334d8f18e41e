#include "base/security/traffic_key.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "base/common/log.h"
#include "base/security/openssl_support.h"

namespace handoff::security {
namespace {

constexpr size_t kKeySize = 16;
using Nonce = std::array<unsigned char, 12>;

// A table of the functions for this CPU. Those for AES-GCM keep no state in it, so threads may share it.
const Result<const IMB_MGR*>& load_cipher_functions() {
  static const auto kFunctions = []() -> Result<const IMB_MGR*> {
    IMB_MGR* manager = alloc_mb_mgr(0);
    HANDOFF_CHECK(manager != nullptr, "out of memory for the AES-GCM functions");
    init_mb_mgr_auto(manager, nullptr);
    if (const int error = imb_get_errno(manager); error != 0) {
      free_mb_mgr(manager);
      return make_error(ErrorCode::kFailedPrecondition,
                        "TLS requires a processor with AES-NI, PCLMULQDQ and SSE4.2: {}",
                        imb_get_strerror(error));
    }
    return manager;
  }();
  return kFunctions;
}

const IMB_MGR* get_cipher_functions() { return load_cipher_functions().value(); }

// HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
template <size_t kSize>
void expand_secret(TrafficKey::Secret& secret, std::string label, std::array<unsigned char, kSize>& output) {
  static EVP_KDF* const kFunction = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kFunction));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  HANDOFF_CHECK(context && EVP_KDF_derive(context.get(), output.data(), kSize, parameters.data()) == 1,
                "TLS key derivation failed: label={}", label);
}

const uint8_t* get_address(TrafficKey::Bytes bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

}  // namespace

struct TrafficKey::State {
  alignas(64) gcm_key_data expanded_key;
  Secret secret;
  Nonce initialization_vector;
  uint64_t record_count;

  void derive_key() {
    std::array<unsigned char, kKeySize> key;
    expand_secret(secret, "key", key);
    IMB_AES128_GCM_PRE(get_cipher_functions(), key.data(), &expanded_key);
    OPENSSL_cleanse(key.data(), key.size());
    expand_secret(secret, "iv", initialization_vector);
    record_count = 0;
  }

  Nonce take_nonce() {
    Nonce nonce = initialization_vector;
    for (size_t index = 0; index < sizeof(record_count); ++index) {
      nonce[nonce.size() - 1 - index] ^= record_count >> (8 * index);
    }
    ++record_count;
    return nonce;
  }
};

Result<> TrafficKey::check_processor_support() {
  RETURN_IF_ERROR(load_cipher_functions());
  return {};
}

TrafficKey::TrafficKey(const Secret& secret) : state_(std::make_unique<State>()) {
  state_->secret = secret;
  state_->derive_key();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

void TrafficKey::update_key() {
  Secret next_secret;
  expand_secret(state_->secret, "traffic upd", next_secret);
  state_->secret = next_secret;
  OPENSSL_cleanse(next_secret.data(), next_secret.size());
  state_->derive_key();
}

uint64_t TrafficKey::get_record_count() const { return state_->record_count; }

void TrafficKey::skip_records(uint64_t count) { state_->record_count += count; }

void TrafficKey::encrypt_record(Bytes header, std::span<const Bytes> fragments, std::byte* output) {
  const IMB_MGR* functions = get_cipher_functions();
  const gcm_key_data* key = &state_->expanded_key;
  auto* position = reinterpret_cast<uint8_t*>(output);
  gcm_context_data context;
  IMB_AES128_GCM_INIT(functions, key, &context, state_->take_nonce().data(), get_address(header),
                      header.size());
  for (const Bytes fragment : fragments) {
    IMB_AES128_GCM_ENC_UPDATE(functions, key, &context, position, get_address(fragment), fragment.size());
    position += fragment.size();
  }
  IMB_AES128_GCM_ENC_FINALIZE(functions, key, &context, position, kTagSize);
}

bool TrafficKey::decrypt_record(Bytes header, std::span<std::byte> body, std::byte* output) {
  std::array<uint8_t, kTagSize> computed_tag;
  gcm_context_data context;
  IMB_AES128_GCM_DEC(get_cipher_functions(), &state_->expanded_key, &context,
                     reinterpret_cast<uint8_t*>(output), get_address(body), body.size() - kTagSize,
                     state_->take_nonce().data(), get_address(header), header.size(), computed_tag.data(),
                     kTagSize);
  return CRYPTO_memcmp(computed_tag.data(), body.last(kTagSize).data(), kTagSize) == 0;
}

}  // namespace handoff::security

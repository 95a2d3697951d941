#include "migration/transport/fast_cipher.h"

#if defined(__x86_64__)

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"

#include "base/trace.h"
namespace caravan {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
using Tag = std::array<uint8_t, 16>;

// Only its table of functions for this processor is used, so threads can share it.
IMB_MGR* intel() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* const made = alloc_mb_mgr(0);
    CHECK(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return manager;
}

// As much of provider-cipher(7) as TLS 1.3 calls. For each record that is `begin`, `update` for the
// header and for the text, and `finish`. The tag is set before that, or got after it.
struct Gcm {
  ~Gcm() { OPENSSL_cleanse(this, sizeof *this); }

  gcm_key_data keys;
  gcm_context_data record;
  std::array<uint8_t, kNonceBytes> nonce;
  Tag tag;
  enum class Needs { kKey, kNonce, kHeader, kText } needs = Needs::kKey;
  bool encrypts = false;
  bool has_tag = false;
};

using enum Gcm::Needs;

Gcm& gcm_of(void* context) { return *static_cast<Gcm*>(context); }
void* create(void*) { return new Gcm{}; }
void destroy(void* context) { delete &gcm_of(context); }

template <bool kEncrypts>
int begin(void* context, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
          size_t nonce_bytes, const OSSL_PARAM*) {
  Gcm& gcm = gcm_of(context);
  gcm.encrypts = kEncrypts;
  gcm.has_tag = false;
  if (key != nullptr) {
    if (key_bytes != kKeyBytes) return 0;
    IMB_AES128_GCM_PRE(intel(), key, &gcm.keys);
    gcm.needs = kNonce;
  }
  if (nonce != nullptr) {
    if (nonce_bytes != kNonceBytes || gcm.needs == kKey) return 0;
    std::copy_n(nonce, kNonceBytes, gcm.nonce.begin());
    gcm.needs = kHeader;
  }
  return 1;
}

int update(void* context, uint8_t* out, size_t* done, size_t room, const uint8_t* in,
           size_t bytes) {
  Gcm& gcm = gcm_of(context);
  if (gcm.needs != (out == nullptr ? kHeader : kText) || (out != nullptr && room < bytes)) return 0;
  if (std::exchange(gcm.needs, kText) == kHeader) {
    IMB_AES128_GCM_INIT(intel(), &gcm.keys, &gcm.record, gcm.nonce.data(), in, bytes);
  } else if (gcm.encrypts) {
    IMB_AES128_GCM_ENC_UPDATE(intel(), &gcm.keys, &gcm.record, out, in, bytes);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(intel(), &gcm.keys, &gcm.record, out, in, bytes);
  }
  *done = bytes;
  return 1;
}

int finish(void* context, uint8_t*, size_t* done, size_t) {
  Gcm& gcm = gcm_of(context);
  if (gcm.needs != kText) return 0;
  gcm.needs = kNonce;  // Each is good for one record.
  *done = 0;
  if (gcm.encrypts) {
    IMB_AES128_GCM_ENC_FINALIZE(intel(), &gcm.keys, &gcm.record, gcm.tag.data(), gcm.tag.size());
    gcm.has_tag = true;
    return 1;
  }
  Tag found{};
  IMB_AES128_GCM_DEC_FINALIZE(intel(), &gcm.keys, &gcm.record, found.data(), found.size());
  return gcm.has_tag && CRYPTO_memcmp(found.data(), gcm.tag.data(), found.size()) == 0 ? 1 : 0;
}

int describe(OSSL_PARAM* asked) {
  constexpr std::array<std::pair<const char*, size_t>, 7> kFacts = {
      {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, sizeof(Tag)},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (const auto& [name, value] : kFacts) {
    OSSL_PARAM* const fact = OSSL_PARAM_locate(asked, name);
    if (fact != nullptr && OSSL_PARAM_set_size_t(fact, value) != 1) return 0;
  }
  return 1;
}

int get(void* context, OSSL_PARAM* asked) {
  const Gcm& gcm = gcm_of(context);
  OSSL_PARAM* const tag = OSSL_PARAM_locate(asked, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return describe(asked);
  if (!gcm.encrypts || !gcm.has_tag) return 0;
  return OSSL_PARAM_set_octet_string(tag, gcm.tag.data(), gcm.tag.size());
}

// A nonce of another length is refused when it comes.
int set(void* context, const OSSL_PARAM* given) {
  Gcm& gcm = gcm_of(context);
  const OSSL_PARAM* const tag = OSSL_PARAM_locate_const(given, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return 1;
  if (gcm.encrypts || tag->data == nullptr || tag->data_size != gcm.tag.size()) return 0;
  std::copy_n(static_cast<const uint8_t*>(tag->data), gcm.tag.size(), gcm.tag.begin());
  gcm.has_tag = true;
  return 1;
}

template <typename Function>
OSSL_DISPATCH entry(int id, std::type_identity_t<Function>* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* algorithms(void*, int operation, int* no_cache) {
  static const std::array kFunctions = {
      entry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, create),
      entry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, destroy),
      entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, begin<true>),
      entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, begin<false>),
      entry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update),
      entry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish),
      entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, describe),
      entry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get),
      entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set),
      OSSL_DISPATCH{}};
  static const std::array kCiphers = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=caravan", kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** functions,
                   void**) {
  static const std::array kFunctions = {
      entry<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms),
      OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  return 1;
}

}  // namespace

OSSL_LIB_CTX* data_path_ciphers() {
  // Intel's library needs these, and an emulated processor may lack them.
  if (knob("CIPHER", 1) == 0) return nullptr;
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("sse4.2"))
    return nullptr;
  static OSSL_LIB_CTX* const ciphers = [] {
    OSSL_LIB_CTX* const made = OSSL_LIB_CTX_new();
    CHECK(made != nullptr && OSSL_PROVIDER_add_builtin(made, "caravan", start_provider) == 1);
    for (const char* name : {"default", "caravan"})
      CHECK(OSSL_PROVIDER_load(made, name) != nullptr);
    return made;
  }();
  return ciphers;
}

}  // namespace caravan

#else

OSSL_LIB_CTX* caravan::data_path_ciphers() { return nullptr; }

#endif

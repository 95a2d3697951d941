#pragma once

#include <openssl/types.h>

namespace caravan {

// The ciphers of the data path, and the property query that chooses among them.
//
// They are OpenSSL's own, except that on x86-64 AES-128-GCM comes from Intel's IPsec library. That
// uses the vector AES instructions, which OpenSSL 3.0 lacks, and is five times as fast with them.
// OpenSSL still does all of TLS, and only calls the cipher for each record.
OSSL_LIB_CTX* data_path_ciphers();
inline constexpr const char* kPreferFastCipher = "?provider=caravan";

}  // namespace caravan

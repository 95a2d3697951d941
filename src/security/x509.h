#pragma once

// Keys and certificates as OpenSSL holds them, and as PEM files.

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "security/certificate.h"

namespace caravan {

struct OpenSslFree {
  void operator()(ASN1_STRING* value) const {
    ASN1_STRING_free(value);
  }  // Also a time or a number.
  void operator()(BIGNUM* number) const { BN_free(number); }
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(PKEY_USAGE_PERIOD* period) const { PKEY_USAGE_PERIOD_free(period); }
  void operator()(SSL* connection) const { SSL_free(connection); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_CRL* list) const { X509_CRL_free(list); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_STORE* store) const { X509_STORE_free(store); }
  void operator()(X509_STORE_CTX* context) const { X509_STORE_CTX_free(context); }
};

template <typename T>
using OpenSsl = std::unique_ptr<T, OpenSslFree>;

inline constexpr size_t kMaxPemBytes = 64 << 10;  // Of a file with a key or a certificate.

// Null unless `pem` holds one. A key behind a passphrase counts as none.
OpenSsl<X509> parse_certificate(std::string_view pem);
// The second certificate, which a host's has after it if a member has signed it; see signer.h.
OpenSsl<X509> parse_signer(std::string_view pem);
OpenSsl<EVP_PKEY> parse_key(std::string_view pem);
OpenSsl<X509_CRL> parse_revocation_list(std::string_view pem);

std::string to_pem(const X509& certificate, const X509* signer = nullptr);
std::string to_pem(const EVP_PKEY& key);
std::string to_pem(const X509_CRL& list);

// Serial numbers. Null unless the text is one.
std::string to_hex(const ASN1_INTEGER& number);
OpenSsl<ASN1_INTEGER> from_hex(const std::string& text);

Result<int64_t> to_unix_s(const ASN1_TIME* time);

// Whatever their dates.
bool signed_by(X509* authority, X509* certificate, X509* signer = nullptr);
bool is_key_of(const EVP_PKEY& key, const X509& certificate);
bool have_one_key(const X509& one, const X509& other);

// Where an identity is kept in a folder of certificates.
struct IdentityFiles {
  static IdentityFiles of_authority(const std::filesystem::path& directory);
  static IdentityFiles of_operator(const std::filesystem::path& directory);
  static IdentityFiles of_host(const std::filesystem::path& directory, std::string_view host);
  static IdentityFiles of_etcd(const std::filesystem::path& directory);
  static IdentityFiles of_signer(const std::filesystem::path& directory);

  // A new key waits here until its certificate is in place. Two files cannot be replaced at once,
  // so whoever finds that `key` does not match looks here too.
  std::filesystem::path next_key() const { return key.string() + ".next"; }

  std::filesystem::path certificate;
  std::filesystem::path key;
};

std::filesystem::path revocations_file(const std::filesystem::path& directory);

struct Identity {
  OpenSsl<X509> certificate;
  OpenSsl<EVP_PKEY> key;
  OpenSsl<X509> signer;  // Null if the authority itself has signed it.
};

// These fail unless the certificate is one that Certificate::parse takes, and the key is its own.
Result<OpenSsl<X509>> read_certificate(const std::filesystem::path& path);
Result<Identity> read_identity(const IdentityFiles& files);

struct Profile {
  Principal holder;               // The subject gives its role as the unit (OU), and its name (CN).
  std::string alternative_names;  // In OpenSSL's notation: "DNS:a,IP:192.0.2.1".
  Duration life;
  uint32_t generation = 0;
  int64_t key_made_unix_s = unix_ms() / 1000;
};

OpenSsl<EVP_PKEY> make_key();  // P-256.
// A certificate for `key`, or for a fresh one. With no issuer, it is an authority that signs
// itself. An authority that has an issuer is a signer, which can vouch only for hosts.
Identity make_identity(const Profile& profile, const Identity* issuer, OpenSsl<EVP_PKEY> key = {});
// Gives a certificate a new serial number, and a life that begins now. Its names stay.
void sign_for(const Profile& profile, X509& certificate, EVP_PKEY& issuers_key);

}  // namespace caravan

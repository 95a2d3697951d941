#pragma once

// Keys and certificates as OpenSSL holds them, and as PEM files.

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

struct OpenSslFree {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* connection) const { SSL_free(connection); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_STORE* store) const { X509_STORE_free(store); }
  void operator()(X509_STORE_CTX* context) const { X509_STORE_CTX_free(context); }
};

template <typename T>
using OpenSsl = std::unique_ptr<T, OpenSslFree>;

// Null unless `pem` holds one. A key behind a passphrase counts as none.
OpenSsl<X509> parse_certificate(std::string_view pem);
OpenSsl<EVP_PKEY> parse_key(std::string_view pem);

std::string to_pem(const X509& certificate);
std::string to_pem(const EVP_PKEY& key);

// A certificate's subject says what its holder is (OU) and which one (CN).
inline constexpr std::string_view kAuthorityUnit = "authority";
inline constexpr std::string_view kOperatorUnit = "operator";
inline constexpr std::string_view kHostUnit = "host";
inline constexpr std::string_view kEtcdUnit = "etcd";

// Empty unless the subject has exactly one such field.
std::string subject_field(const X509& certificate, int nid);

// Where an identity is kept in a folder of certificates.
struct IdentityFiles {
  static IdentityFiles of_authority(const std::filesystem::path& directory);
  static IdentityFiles of_operator(const std::filesystem::path& directory);
  static IdentityFiles of_host(const std::filesystem::path& directory, std::string_view host);
  static IdentityFiles of_etcd(const std::filesystem::path& directory);

  std::filesystem::path certificate;
  std::filesystem::path key;
};

struct Identity {
  OpenSsl<X509> certificate;
  OpenSsl<EVP_PKEY> key;
};

// These fail unless the certificate is valid now, and the key is its own.
Result<OpenSsl<X509>> read_certificate(const std::filesystem::path& path);
Result<Identity> read_identity(const IdentityFiles& files);

// Replaces each file whole. Only the user can read the key.
Status write_identity(const Identity& identity, const IdentityFiles& files);

struct Profile {
  std::string_view unit;
  std::string name;
  std::string alternative_names;  // In OpenSSL's notation: "DNS:a,IP:192.0.2.1".
  Duration lifetime = 10 * 365 * 24h;
};

// A fresh P-256 key and its certificate. With no issuer, it is an authority that signs itself.
Identity make_identity(const Profile& profile, const Identity* issuer);

}  // namespace caravan

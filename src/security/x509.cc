#include "security/x509.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include "base/check.h"
#include "base/file.h"
#include "base/random.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

// A host whose clock is behind must still accept a certificate that was made a moment ago.
constexpr std::chrono::seconds kClockSkew = 24h;
constexpr size_t kMaxPemBytes = 64 << 10;

// Without this, OpenSSL would ask for one on the terminal.
int no_passphrase(char*, int, int, void*) { return -1; }

template <typename T>
OpenSsl<T> parse_pem(std::string_view pem, T* (*read)(BIO*, T**, pem_password_cb*, void*)) {
  const OpenSsl<BIO> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  OpenSsl<T> parsed(text ? read(text.get(), nullptr, no_passphrase, nullptr) : nullptr);
  ERR_clear_error();  // Or this thread's next TLS call would report it as its own.
  return parsed;
}

template <typename Print>
std::string printed(Print print) {
  const OpenSsl<BIO> text(BIO_new(BIO_s_mem()));
  CHECK(print(text.get()) == 1);
  char* start = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(text.get(), &start));
  return {start, size};
}

std::string format_time(const ASN1_TIME* time) {
  return printed([&](BIO* out) { return ASN1_TIME_print_ex(out, time, ASN1_DTFLGS_ISO8601); });
}

IdentityFiles files_named(const fs::path& directory, const std::string& stem) {
  return {directory / (stem + ".crt"), directory / (stem + ".key")};
}

Status write_pem(const fs::path& path, const std::string& text, int mode) {
  const std::string draft = fmt::format("{}.{:x}", path.string(), fresh_seed());
  ASSIGN_OR_RETURN(const Fd file, open_file(draft, O_WRONLY | O_CREAT | O_EXCL, mode));
  if (::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      ::fsync(file.get()) == 0 && ::rename(draft.c_str(), path.c_str()) == 0) {
    return ok();
  }
  Status failure = os_error("cannot write {}", path.string());
  ::unlink(draft.c_str());
  return failure;
}

void add_to_subject(X509* certificate, int nid, std::string_view value) {
  CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0) == 1);
}

void add_extensions(X509* certificate, X509* issuer, const Profile& profile) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add = [&](int nid, const char* value) {
    const OpenSsl<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, nid, value));
    CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  };
  add(NID_subject_key_identifier, "hash");
  if (certificate == issuer) {
    add(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    add(NID_key_usage, "critical,keyCertSign,cRLSign");
    return;
  }
  add(NID_authority_key_identifier, "keyid");
  add(NID_basic_constraints, "critical,CA:FALSE");
  add(NID_key_usage, "critical,digitalSignature");
  const bool serves = !profile.alternative_names.empty();
  add(NID_ext_key_usage, serves ? "clientAuth,serverAuth" : "clientAuth");
  if (serves) add(NID_subject_alt_name, profile.alternative_names.c_str());
}

}  // namespace

OpenSsl<X509> parse_certificate(std::string_view pem) { return parse_pem(pem, PEM_read_bio_X509); }

OpenSsl<EVP_PKEY> parse_key(std::string_view pem) {
  return parse_pem(pem, PEM_read_bio_PrivateKey);
}

std::string to_pem(const X509& certificate) {
  return printed([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); });
}

std::string to_pem(const EVP_PKEY& key) {
  return printed([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string subject_field(const X509& certificate, int nid) {
  const X509_NAME* const subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, nid, index) >= 0) return "";
  const ASN1_STRING* const value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

IdentityFiles IdentityFiles::of_authority(const fs::path& directory) {
  return files_named(directory, "ca");
}

IdentityFiles IdentityFiles::of_operator(const fs::path& directory) {
  return files_named(directory, "operator");
}

IdentityFiles IdentityFiles::of_host(const fs::path& directory, std::string_view host) {
  return files_named(directory, fmt::format("host-{}", host));
}

IdentityFiles IdentityFiles::of_etcd(const fs::path& directory) {
  return files_named(directory, "etcd");
}

Result<OpenSsl<X509>> read_certificate(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(path, kMaxPemBytes));
  OpenSsl<X509> certificate = parse_certificate(pem);
  if (!certificate) return invalid("{} is not a PEM certificate", path.string());

  const ASN1_TIME* const start = X509_get0_notBefore(certificate.get());
  const ASN1_TIME* const end = X509_get0_notAfter(certificate.get());
  if (X509_cmp_current_time(start) == 0 || X509_cmp_current_time(end) == 0) {
    return invalid("{} has dates that cannot be read", path.string());
  }
  if (X509_cmp_current_time(end) < 0) {
    return invalid("{} expired at {}", path.string(), format_time(end));
  }
  if (X509_cmp_current_time(start) > 0) {
    return invalid("{} is not valid until {}, so this machine's clock may be wrong", path.string(),
                   format_time(start));
  }
  return certificate;
}

Result<Identity> read_identity(const IdentityFiles& files) {
  ASSIGN_OR_RETURN(OpenSsl<X509> certificate, read_certificate(files.certificate));
  ASSIGN_OR_RETURN(const std::string pem, read_file(files.key, kMaxPemBytes));
  OpenSsl<EVP_PKEY> key = parse_key(pem);
  if (!key) return invalid("{} is not a PEM private key without a passphrase", files.key.string());
  if (X509_check_private_key(certificate.get(), key.get()) != 1) {
    ERR_clear_error();
    return invalid("{} is not the key of {}", files.key.string(), files.certificate.string());
  }
  return Identity{std::move(certificate), std::move(key)};
}

Status write_identity(const Identity& identity, const IdentityFiles& files) {
  RETURN_IF_ERROR(write_pem(files.key, to_pem(*identity.key), 0600));
  return write_pem(files.certificate, to_pem(*identity.certificate), 0644);
}

Identity make_identity(const Profile& profile, const Identity* issuer) {
  Identity made{OpenSsl<X509>(X509_new()), OpenSsl<EVP_PKEY>(EVP_EC_gen("P-256"))};
  CHECK(made.certificate && made.key);
  const Identity& signer = issuer != nullptr ? *issuer : made;
  X509* const certificate = made.certificate.get();

  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), fresh_seed() | 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkew.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate), profile.lifetime / 1s);
  add_to_subject(certificate, NID_organizationName, "Caravan");
  add_to_subject(certificate, NID_organizationalUnitName, profile.unit);
  add_to_subject(certificate, NID_commonName, profile.name);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set_pubkey(certificate, made.key.get());
  add_extensions(certificate, signer.certificate.get(), profile);
  CHECK(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return made;
}

}  // namespace caravan

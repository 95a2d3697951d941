#include "security/x509.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "base/file.h"
#include "base/random.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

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

IdentityFiles files_named(const fs::path& directory, const std::string& stem) {
  return {directory / (stem + ".crt"), directory / (stem + ".key")};
}

// With MBSTRING_UTF8, OpenSSL would refuse the longest names once they bear a generation.
void add_to_subject(X509* certificate, int nid, std::string_view value) {
  CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, V_ASN1_UTF8STRING,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0) == 1);
}

// Whoever verifies a chain then refuses any subject below it that does not begin as a host's does.
void confine_to_hosts(X509* signer) {
  const OpenSsl<X509> model(X509_new());
  add_to_subject(model.get(), NID_organizationName, "Caravan");
  add_to_subject(model.get(), NID_organizationalUnitName, name_of(Principal::Role::kHost));
  GENERAL_SUBTREE* const hosts = GENERAL_SUBTREE_new();
  GENERAL_NAME_set0_value(hosts->base, GEN_DIRNAME,
                          X509_NAME_dup(X509_get_subject_name(model.get())));
  NAME_CONSTRAINTS* const limits = NAME_CONSTRAINTS_new();
  limits->permittedSubtrees = sk_GENERAL_SUBTREE_new_null();
  CHECK(sk_GENERAL_SUBTREE_push(limits->permittedSubtrees, hosts) == 1);
  CHECK(X509_add1_ext_i2d(signer, NID_name_constraints, limits, /*crit=*/1, 0) == 1);
  NAME_CONSTRAINTS_free(limits);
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
  if (profile.holder.role == Principal::Role::kAuthority) {
    add(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    add(NID_key_usage, "critical,keyCertSign");
    return confine_to_hosts(certificate);
  }
  add(NID_basic_constraints, "critical,CA:FALSE");
  add(NID_key_usage, "critical,digitalSignature");
  const bool serves = !profile.alternative_names.empty();
  add(NID_ext_key_usage, serves ? "clientAuth,serverAuth" : "clientAuth");
  if (serves) add(NID_subject_alt_name, profile.alternative_names.c_str());
}

Result<OpenSsl<EVP_PKEY>> read_key(const fs::path& file, const X509& certificate,
                                   const fs::path& certificates_file) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(file, kMaxPemBytes));
  OpenSsl<EVP_PKEY> key = parse_key(pem);
  if (!key) return invalid("{} is not a PEM private key without a passphrase", file.string());
  if (is_key_of(*key, certificate)) return key;
  return invalid("{} is not the key of {}", file.string(), certificates_file.string());
}

Result<Identity> read_chain(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(path, kMaxPemBytes));
  OpenSsl<X509> certificate = parse_certificate(pem);
  if (!certificate) return invalid("{} is not a PEM certificate", path.string());
  if (const Status sound = Certificate::parse(pem).status(); !sound.ok())
    return invalid("{} is not one of Caravan's: {}", path.string(), message_of(sound));
  return Identity{std::move(certificate), nullptr, parse_signer(pem)};
}

}  // namespace

OpenSsl<X509> parse_certificate(std::string_view pem) { return parse_pem(pem, PEM_read_bio_X509); }

OpenSsl<X509> parse_signer(std::string_view pem) {
  const size_t second = pem.find("-----BEGIN", pem.find("-----END"));
  return second == std::string_view::npos ? nullptr : parse_certificate(pem.substr(second));
}

OpenSsl<EVP_PKEY> parse_key(std::string_view pem) {
  return parse_pem(pem, PEM_read_bio_PrivateKey);
}

OpenSsl<X509_CRL> parse_revocation_list(std::string_view pem) {
  return parse_pem(pem, PEM_read_bio_X509_CRL);
}

std::string to_pem(const X509& certificate, const X509* signer) {
  return printed([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); }) +
         (signer != nullptr ? to_pem(*signer) : "");
}

std::string to_pem(const EVP_PKEY& key) {
  return printed([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string to_pem(const X509_CRL& list) {
  return printed([&](BIO* out) { return PEM_write_bio_X509_CRL(out, &list); });
}

std::string to_hex(const ASN1_INTEGER& number) {
  const OpenSsl<BIGNUM> big(ASN1_INTEGER_to_BN(&number, nullptr));
  return absl::AsciiStrToLower(printed([&](BIO* out) { return BN_print(out, big.get()); }));
}

OpenSsl<ASN1_INTEGER> from_hex(const std::string& text) {
  BIGNUM* parsed = nullptr;
  const int digits = BN_hex2bn(&parsed, text.c_str());
  const OpenSsl<BIGNUM> big(parsed);
  if (!big || digits != std::ssize(text)) return nullptr;
  return OpenSsl<ASN1_INTEGER>(BN_to_ASN1_INTEGER(big.get(), nullptr));
}

Result<int64_t> to_unix_s(const ASN1_TIME* time) {
  std::tm parts{};
  if (time != nullptr && ASN1_TIME_to_tm(time, &parts) == 1) return ::timegm(&parts);
  return invalid("it has dates that cannot be read");
}

bool signed_by(X509* authority, X509* certificate, X509* signer) {
  STACK_OF(X509)* const between = sk_X509_new_null();
  const absl::Cleanup free_between = [between] { sk_X509_free(between); };
  if (signer != nullptr) CHECK(sk_X509_push(between, signer) == 1);
  const OpenSsl<X509_STORE> trusted(X509_STORE_new());
  const OpenSsl<X509_STORE_CTX> chain(X509_STORE_CTX_new());
  CHECK(X509_STORE_add_cert(trusted.get(), authority) == 1);
  CHECK(X509_STORE_CTX_init(chain.get(), trusted.get(), certificate, between) == 1);
  X509_STORE_CTX_set_flags(chain.get(), X509_V_FLAG_NO_CHECK_TIME);
  const bool verified = X509_verify_cert(chain.get()) == 1;
  ERR_clear_error();
  return verified;
}

bool is_key_of(const EVP_PKEY& key, const X509& certificate) {
  const bool matches = X509_check_private_key(&certificate, &key) == 1;
  ERR_clear_error();
  return matches;
}

bool have_one_key(const X509& one, const X509& other) {
  return EVP_PKEY_eq(X509_get0_pubkey(&one), X509_get0_pubkey(&other)) == 1;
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

IdentityFiles IdentityFiles::of_signer(const fs::path& directory) {
  return files_named(directory, "signer");
}

fs::path revocations_file(const fs::path& directory) { return directory / "ca.crl"; }

Result<OpenSsl<X509>> read_certificate(const fs::path& path) {
  ASSIGN_OR_RETURN(Identity keyless, read_chain(path));
  return std::move(keyless.certificate);
}

Result<Identity> read_identity(const IdentityFiles& files) {
  ASSIGN_OR_RETURN(Identity chain, read_chain(files.certificate));
  Status first_failure;
  for (const fs::path& file : {files.key, files.next_key()}) {
    Result<OpenSsl<EVP_PKEY>> key = read_key(file, *chain.certificate, files.certificate);
    if (key.ok())
      return Identity{std::move(chain.certificate), *std::move(key), std::move(chain.signer)};
    first_failure.Update(key.status());
  }
  return first_failure;
}

OpenSsl<EVP_PKEY> make_key() { return OpenSsl<EVP_PKEY>(EVP_EC_gen("P-256")); }

Identity make_identity(const Profile& profile, const Identity* issuer, OpenSsl<EVP_PKEY> key) {
  if (!key) key = make_key();
  Identity made{OpenSsl<X509>(X509_new()), std::move(key)};
  CHECK(made.certificate && made.key);
  const Identity& signer = issuer != nullptr ? *issuer : made;
  X509* const certificate = made.certificate.get();

  X509_set_version(certificate, X509_VERSION_3);
  add_to_subject(certificate, NID_organizationName, "Caravan");
  add_to_subject(certificate, NID_organizationalUnitName, name_of(profile.holder.role));
  add_to_subject(certificate, NID_commonName, profile.holder.name);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set_pubkey(certificate, made.key.get());
  add_extensions(certificate, signer.certificate.get(), profile);
  sign_for(profile, *certificate, *signer.key);
  return made;
}

void sign_for(const Profile& profile, X509& certificate, EVP_PKEY& issuers_key) {
  std::time_t now = std::time(nullptr);
  const std::string serial = fmt::format("{:x}{:016x}", profile.generation, fresh_seed() | 1);
  CHECK(X509_set_serialNumber(&certificate, from_hex(serial).get()) == 1);
  X509_time_adj(X509_getm_notBefore(&certificate), -Certificate::kClockSkew / 1s, &now);
  X509_time_adj(X509_getm_notAfter(&certificate), profile.life / 1s, &now);
  const OpenSsl<PKEY_USAGE_PERIOD> period(PKEY_USAGE_PERIOD_new());
  period->notBefore = ASN1_GENERALIZEDTIME_set(nullptr, profile.key_made_unix_s);
  CHECK(X509_add1_ext_i2d(&certificate, NID_private_key_usage_period, period.get(), 0,
                          X509V3_ADD_REPLACE) == 1);
  CHECK(X509_sign(&certificate, &issuers_key, EVP_sha256()) > 0);
}

}  // namespace caravan

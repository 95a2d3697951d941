#include "security/credentials.h"

#include <openssl/err.h>

#include "base/check.h"
#include "base/ids.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

bool signed_by(X509* authority, X509* certificate) {
  const OpenSsl<X509_STORE> trusted(X509_STORE_new());
  const OpenSsl<X509_STORE_CTX> chain(X509_STORE_CTX_new());
  CHECK(X509_STORE_add_cert(trusted.get(), authority) == 1);
  CHECK(X509_STORE_CTX_init(chain.get(), trusted.get(), certificate, nullptr) == 1);
  const bool verified = X509_verify_cert(chain.get()) == 1;
  ERR_clear_error();
  return verified;
}

Result<Credentials> load(const fs::path& directory, const IdentityFiles& files) {
  const fs::path authority_path = IdentityFiles::of_authority(directory).certificate;
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority, read_certificate(authority_path));
  ASSIGN_OR_RETURN(const Identity identity, read_identity(files));
  if (!signed_by(authority.get(), identity.certificate.get())) {
    return invalid("{} was not signed by the authority in {}", files.certificate.string(),
                   authority_path.string());
  }
  return Credentials{to_pem(*authority), to_pem(*identity.certificate), to_pem(*identity.key)};
}

// With no `name`, anyone in the role will do.
Result<Credentials> load_as(const fs::path& directory, const IdentityFiles& files,
                            Principal::Role role, std::optional<std::string_view> name) {
  ASSIGN_OR_RETURN(Credentials credentials, load(directory, files));
  const Result<Principal> holder = principal_of(credentials.certificate);
  if (!holder.ok() || holder->role != role || (name && holder->name != *name)) {
    return invalid("{} belongs to {}", files.certificate.string(),
                   holder.ok() ? describe(*holder) : "neither an operator nor a host");
  }
  return credentials;
}

}  // namespace

std::string describe(const Principal& principal) {
  return fmt::format("{} '{}'", principal.role == Principal::Role::kHost ? "host" : "operator",
                     principal.name);
}

Result<Credentials> load_operator_credentials(const fs::path& directory) {
  Result<Credentials> credentials = load_as(directory, IdentityFiles::of_operator(directory),
                                            Principal::Role::kOperator, std::nullopt);
  if (credentials.ok()) return credentials;
  return invalid(
      "no usable operator's certificate: {}; point --certs at the folder that `caravan certs init` "
      "made",
      message_of(credentials.status()));
}

Result<Credentials> load_host_credentials(const fs::path& directory, std::string_view host) {
  RETURN_IF_ERROR(check_name("host", host));
  Result<Credentials> credentials =
      load_as(directory, IdentityFiles::of_host(directory, host), Principal::Role::kHost, host);
  if (credentials.ok()) return credentials;
  return invalid(
      "no usable certificate for host '{0}': {1}; make one with `caravan certs issue {2} --host "
      "{0}`",
      host, message_of(credentials.status()), directory.string());
}

Result<Principal> principal_of(std::string_view certificate_pem) {
  if (const OpenSsl<X509> certificate = parse_certificate(certificate_pem)) {
    const std::string unit = subject_field(*certificate, NID_organizationalUnitName);
    const std::string name = subject_field(*certificate, NID_commonName);
    if (unit == kOperatorUnit && !name.empty()) return Principal{Principal::Role::kOperator, name};
    if (unit == kHostUnit && !name.empty()) return Principal{Principal::Role::kHost, name};
  }
  return error(Code::kPermissionDenied, "the certificate is neither an operator's nor a host's");
}

}  // namespace caravan

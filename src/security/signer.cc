#include "security/signer.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/units.h"
#include "security/der.h"

namespace caravan {

Result<Signer> Signer::read(const std::filesystem::path& directory) {
  const auto files = IdentityFiles::of_signer(directory);
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority,
                   read_certificate(IdentityFiles::of_authority(directory).certificate));
  Result<Identity> identity = read_identity(files);
  if (identity.ok() && !signed_by(authority.get(), identity->certificate.get()))
    identity = invalid("{} is of another authority", files.certificate.string());
  if (identity.ok() && X509_check_ca(identity->certificate.get()) != 1)
    identity = invalid("{} is not a signer's certificate", files.certificate.string());
  if (identity.ok()) return Signer(*std::move(identity));
  return invalid(
      "it cannot sign hosts' certificates ({}); run `caravan certs issue DIR --signer`, and put "
      "signer.crt and signer.key beside each member's etcd.crt",
      message_of(identity.status()));
}

Result<std::string> Signer::certify_host(const std::string& host, EVP_PKEY& key, Duration life,
                                         uint32_t generation, int64_t key_made_unix_s) const {
  ASSIGN_OR_RETURN(const Certificate own, Certificate::parse(to_pem(*identity_.certificate)));
  if (unix_ms() + life / 1ms > own.expires_unix_ms) {
    return error(Code::kFailedPrecondition,
                 "the signer ends at {}, which is too soon; run `caravan certs renew --authority`, "
                 "and copy signer.crt to each member",
                 format_utc(own.expires_unix_ms));
  }
  const Profile profile{
      {Principal::Role::kHost, host}, "DNS:" + host, life, generation, key_made_unix_s};
  EVP_PKEY_up_ref(&key);
  const Identity made = make_identity(profile, &identity_, OpenSsl<EVP_PKEY>(&key));
  return to_pem(*made.certificate, identity_.certificate.get());
}

std::string public_der(const EVP_PKEY& key) { return to_der(key, i2d_PUBKEY); }

OpenSsl<EVP_PKEY> parse_public_der(std::string_view der) {
  OpenSsl<EVP_PKEY> key = from_der(der, d2i_PUBKEY);
  const OpenSsl<EVP_PKEY> model = make_key();
  // The length rules out the point at infinity, and a curve that is spelt out.
  const bool usual = key && EVP_PKEY_parameters_eq(key.get(), model.get()) == 1 &&
                     i2d_PUBKEY(key.get(), nullptr) == i2d_PUBKEY(model.get(), nullptr);
  ERR_clear_error();
  return usual ? std::move(key) : nullptr;
}

}  // namespace caravan

#include "security/notary.h"

#include <openssl/err.h>

namespace caravan {
namespace {

// A signature is its length in two bytes, its bytes, and the signer's certificate in DER.
constexpr size_t kLengthBytes = 2;
// The same keys sign TLS handshakes, none of which begins so.
constexpr std::string_view kPreamble = "Caravan's signed order\n";

using Context = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

Context new_context() { return {EVP_MD_CTX_new(), EVP_MD_CTX_free}; }

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Status forged() { return error(Code::kPermissionDenied, "it bears no signature of the fleet's"); }

bool is_signature_of(std::string_view message, std::string_view signature,
                     const X509& certificate) {
  const Context context = new_context();
  const bool genuine = EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                            X509_get0_pubkey(&certificate)) == 1 &&
                       EVP_DigestVerify(context.get(), bytes_of(signature), signature.size(),
                                        bytes_of(message), message.size()) == 1;
  ERR_clear_error();
  return genuine;
}

}  // namespace

Result<Principal> Notary::signer_of(std::string_view text, std::string_view signature) {
  ASSIGN_OR_RETURN(const Certificate signer, past_signer_of(text, signature));
  if (const Status valid = signer.check_dates(); !valid.ok())
    return error(Code::kPermissionDenied, "{}", message_of(valid));
  return signer.holder;
}

Result<Certificate> Notary::past_signer_of(std::string_view text, std::string_view signature) {
  ASSIGN_OR_RETURN(Certificate signer, any_signer_of(text, signature));
  RETURN_IF_ERROR(keyring_.check_unrevoked(signer));
  return signer;
}

Result<Certificate> Notary::any_signer_of(std::string_view text, std::string_view signature) {
  if (signature.size() < kLengthBytes) return forged();
  const size_t size = size_t{bytes_of(signature)[0]} << 8 | bytes_of(signature)[1];
  signature.remove_prefix(kLengthBytes);
  if (signature.size() <= size) return forged();

  const std::string_view der = signature.substr(size);
  auto known = signers_.find(der);
  if (known == signers_.end()) known = signers_.emplace(der, examine(der)).first;
  const Result<Signer>& signer = known->second;
  RETURN_IF_ERROR(signer.status());

  const std::string message = std::string(kPreamble).append(text);
  if (!is_signature_of(message, signature.substr(0, size), *signer->certificate)) return forged();
  return signer->says;
}

Result<Notary::Signer> Notary::examine(std::string_view certificate_der) const {
  const unsigned char* start = bytes_of(certificate_der);
  OpenSsl<X509> certificate(d2i_X509(nullptr, &start, std::ssize(certificate_der)));
  ERR_clear_error();
  const OpenSsl<X509> authority = parse_certificate(keyring_.credentials()->authority);
  if (!certificate || !signed_by(authority.get(), certificate.get())) return forged();
  const Result<Certificate> says = Certificate::parse(to_pem(*certificate));
  if (!says.ok()) return forged();
  return Signer{*says, std::move(certificate)};
}

}  // namespace caravan

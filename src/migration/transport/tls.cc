#include "migration/transport/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "base/units.h"
#include "migration/transport/fast_cipher.h"
#include "security/x509.h"

namespace caravan {
namespace {

// OpenSSL reports only that a certificate was refused, and keeps none that it has refused.
thread_local std::string last_objection;

int note_objection(int accepted, X509_STORE_CTX* check) {
  if (accepted == 1) return accepted;
  const int cause = X509_STORE_CTX_get_error(check);
  const X509* const shown = X509_STORE_CTX_get_current_cert(check);
  const Result<Certificate> parsed = Certificate::parse(shown != nullptr ? to_pem(*shown) : "");
  if (cause != X509_V_ERR_CERT_HAS_EXPIRED && cause != X509_V_ERR_CERT_NOT_YET_VALID) {
    last_objection = fmt::format("the other host's certificate is not from this one's ca.crt ({})",
                                 X509_verify_cert_error_string(cause));
  } else {
    const Status dates = parsed.ok() ? parsed->check_dates() : ok();
    last_objection =
        fmt::format("{}; the clock here says {}",
                    dates.ok() ? X509_verify_cert_error_string(cause) : message_of(dates),
                    format_utc(unix_ms()));
  }
  return accepted;
}

std::string explain(unsigned long failure) {
  switch (ERR_GET_REASON(failure)) {
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return last_objection;
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "by the other host's clock, this one's certificate has expired; see `caravan certs "
             "list`, and check both clocks";
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
      return "by the other host's clock, this one's certificate is not valid yet; check both "
             "clocks";
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return "this host's certificate is not from the other one's ca.crt";
    case SSL_R_WRONG_VERSION_NUMBER:
      return "the other end speaks plain text, as with --insecure";
    default:
      return "";
  }
}

Result<std::shared_ptr<SSL_CTX>> context_for(const Credentials& credentials) {
  const OpenSsl<X509> authority = parse_certificate(credentials.authority);
  const OpenSsl<X509> certificate = parse_certificate(credentials.certificate);
  const OpenSsl<X509> signer = parse_signer(credentials.certificate);
  const OpenSsl<EVP_PKEY> key = parse_key(credentials.key);

  const std::shared_ptr<SSL_CTX> context(
      SSL_CTX_new_ex(data_path_ciphers(), kPreferFastCipher, TLS_method()), SSL_CTX_free);
  SSL_CTX* const raw = context.get();
  if (raw == nullptr || SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") != 1 ||
      SSL_CTX_use_certificate(raw, certificate.get()) != 1 ||
      (signer && SSL_CTX_add1_chain_cert(raw, signer.get()) != 1) ||
      SSL_CTX_use_PrivateKey(raw, key.get()) != 1 ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(raw), authority.get()) != 1) {
    return error(Code::kInternal, "cannot set up TLS: {}", tls_failure());
  }
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, note_objection);
  SSL_CTX_set_num_tickets(raw, 0);
  // Messages carry their own lengths, so a cut cannot pass for an end.
  SSL_CTX_set_options(raw, SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Its buffer is left at one record, since OpenSSL moves all that it has read ahead for each.
  SSL_CTX_set_read_ahead(raw, 1);
  return context;
}

}  // namespace

Result<TlsContext> make_tls_context(const Security& security) {
  if (!security) return TlsContext();
  const auto tls = std::make_shared<Tls>(security);
  RETURN_IF_ERROR(tls->context().status());
  return tls;
}

Result<std::shared_ptr<SSL_CTX>> Tls::context() {
  const MutexLock lock(mutex_);
  if (const auto latest = keyring_->credentials(); latest != credentials_) {
    ASSIGN_OR_RETURN(context_, context_for(*latest));
    credentials_ = latest;
  }
  return context_;
}

Result<PeerHost> Tls::peer_host(const SSL* session) const {
  const std::string pem = to_pem(*SSL_get0_peer_certificate(session));
  ASSIGN_OR_RETURN(const Principal peer, keyring_->vet(pem));
  if (peer.role != Principal::Role::kHost) {
    return error(Code::kPermissionDenied, "'{}' is not a host's identity", peer.name);
  }
  ASSIGN_OR_RETURN(Certificate certificate, Certificate::parse(pem));
  return PeerHost{std::move(certificate), keyring_};
}

std::string tls_failure() {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  const std::string meaning = explain(ERR_peek_error());
  ERR_clear_error();
  if (reason == nullptr) return "the connection was closed";
  return meaning.empty() ? reason : fmt::format("{}: {}", reason, meaning);
}

}  // namespace caravan

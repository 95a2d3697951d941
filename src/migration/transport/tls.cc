#include "migration/transport/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "security/x509.h"

namespace caravan {
namespace {

Result<std::shared_ptr<SSL_CTX>> context_for(const Credentials& credentials) {
  const OpenSsl<X509> authority = parse_certificate(credentials.authority);
  const OpenSsl<X509> certificate = parse_certificate(credentials.certificate);
  const OpenSsl<EVP_PKEY> key = parse_key(credentials.key);

  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const raw = context.get();
  if (raw == nullptr || SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") != 1 ||
      SSL_CTX_use_certificate(raw, certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(raw, key.get()) != 1 ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(raw), authority.get()) != 1) {
    return error(Code::kInternal, "cannot set up TLS: {}", tls_failure());
  }
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(raw, 0);
  // Messages carry their own lengths, so a cut cannot pass for an end.
  SSL_CTX_set_options(raw, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(raw, 1);
  SSL_CTX_set_default_read_buffer_len(raw, 256 << 10);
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
  ERR_clear_error();
  return reason != nullptr ? reason : "the connection was closed";
}

}  // namespace caravan

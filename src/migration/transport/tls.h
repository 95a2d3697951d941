#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

// The host at the other end of a connection. Thread-safe.
struct PeerHost {
  // PERMISSION_DENIED once it has been revoked.
  Status check() const { return keyring->check_unrevoked(certificate); }

  Certificate certificate;
  Security keyring;
};

// Mutual TLS 1.3 for the data path, for both ends of a connection. Thread-safe.
class Tls {
 public:
  explicit Tls(Security keyring) : keyring_(std::move(keyring)) {}

  // For a new connection, with the latest credentials.
  Result<std::shared_ptr<SSL_CTX>> context();
  // Another role's certificate is refused, as is one that has been revoked.
  Result<PeerHost> peer_host(const SSL* session) const;

 private:
  const Security keyring_;
  Mutex mutex_;
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  std::shared_ptr<SSL_CTX> context_ GUARDED_BY(mutex_);
};

// Null stands for plain text.
using TlsContext = std::shared_ptr<Tls>;

Result<TlsContext> make_tls_context(const Security& security);

// Why the last OpenSSL call on this thread failed.
std::string tls_failure();

}  // namespace caravan

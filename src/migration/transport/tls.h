#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

// Mutual TLS 1.3 for the data path, for both ends of a connection. Thread-safe.
class Tls {
 public:
  explicit Tls(Security keyring) : keyring_(std::move(keyring)) {}

  // For a new connection, with the latest credentials.
  Result<std::shared_ptr<SSL_CTX>> context();
  // The name of the host at the other end. Another role's certificate is refused, as is one that
  // has been revoked.
  Result<std::string> peer_host(const SSL* session) const;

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

#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

// Mutual TLS 1.3 for the data path, for both ends of a connection. Null stands for plain text.
using TlsContext = std::shared_ptr<SSL_CTX>;

Result<TlsContext> make_tls_context(const Security& security);

// The name of the host at the other end. An operator's certificate is refused.
Result<std::string> peer_host(const SSL* session);

// Why the last OpenSSL call on this thread failed.
std::string tls_failure();

}  // namespace caravan

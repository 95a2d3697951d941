#pragma once

// The *signer* is a second key of the authority's, which members may hold so that they can admit
// hosts and renew their certificates. Its certificate confines it to hosts, and every TLS handshake
// enforces that. It bears the authority's own name, and so holds under any ca.crt, although those
// allow no subordinate. See journal/joining.md.

#include <filesystem>
#include <string>
#include <string_view>

#include "security/x509.h"

namespace caravan {

class Signer {
 public:
  // Fails, saying what to do, unless the folder has a signer of the authority beside it.
  static Result<Signer> read(const std::filesystem::path& directory);

  // In PEM, with the signer's after it. Fails if it would outlast that.
  // Revocations go by the `generation`, and by when the key was made.
  Result<std::string> certify_host(const std::string& host, EVP_PKEY& key, Duration life,
                                   uint32_t generation, int64_t key_made_unix_s) const;

 private:
  explicit Signer(Identity identity) : identity_(std::move(identity)) {}

  Identity identity_;
};

std::string public_der(const EVP_PKEY& key);
OpenSsl<EVP_PKEY> parse_public_der(std::string_view der);  // Null unless it is of P-256.

}  // namespace caravan

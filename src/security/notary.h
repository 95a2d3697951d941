#pragma once

// The signatures that release 0.1.0 put on orders in etcd, which the upgrade checks.

#include <map>
#include <string>
#include <string_view>

#include "security/credentials.h"
#include "security/x509.h"

namespace caravan {

// Checks signatures with a keyring as it stands. It keeps the certificates that it has parsed, so
// make one for each batch of work. Not thread-safe.
class Notary {
 public:
  explicit Notary(const Keyring& keyring) : keyring_(keyring) {}

  // Fails unless `signature` is one of `text`, under a certificate of the fleet's that has neither
  // been revoked nor expired.
  Result<Principal> signer_of(std::string_view text, std::string_view signature);
  // The same, but it may have expired.
  Result<Certificate> past_signer_of(std::string_view text, std::string_view signature);
  // The same, but it may have been revoked too.
  Result<Certificate> any_signer_of(std::string_view text, std::string_view signature);

 private:
  struct Signer {
    Certificate says;
    OpenSsl<X509> certificate;
  };

  Result<Signer> examine(std::string_view certificate_der) const;

  const Keyring& keyring_;
  std::map<std::string, Result<Signer>, std::less<>> signers_;  // By their certificates.
};

}  // namespace caravan

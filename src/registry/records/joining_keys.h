#pragma once

// The keys of hosts that join with tokens, beside those of keys.h.
//
//   certs/tokens/ID           joining::Terms
//   certs/joined/HOST         the certificate with which it last joined, in PEM

#include "registry/records/keys.h"

namespace caravan::keys {

inline std::string token(Name id = "") { return certs() + "tokens/" + id; }
inline std::string joined(Name host = "") { return certs() + "joined/" + host; }

}  // namespace caravan::keys

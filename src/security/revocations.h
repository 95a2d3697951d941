#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "security/x509.h"

namespace caravan {

// The certificates that an authority has revoked, as a standard list (a CRL) that it has signed. So
// the list can travel by any way, trusted or not. It only grows: of two, the longer is the later.
struct Revocations {
  static constexpr size_t kMaxBytes = 1 << 20;

  // Fails unless that authority signed it.
  static Result<Revocations> parse(std::string_view pem, const X509& authority);
  static Revocations sign(std::set<std::string> serials, const Identity& authority);

  std::string pem;
  std::set<std::string> serials;
};

}  // namespace caravan

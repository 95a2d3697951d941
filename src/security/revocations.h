#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "security/x509.h"

namespace caravan {

// The certificates that an authority has revoked, as a standard list (a CRL) that it has signed. So
// the list can travel by any way, trusted or not. Nothing is ever taken off it.
struct Revocations {
  static constexpr size_t kMaxBytes = 1 << 20;

  // Fails unless that authority signed it.
  static Result<Revocations> parse(std::string_view pem, const X509& authority);
  // Each entry is a serial number or a lineage.
  static Revocations sign(const std::set<std::string>& entries, const Identity& authority);

  std::set<std::string> entries() const;
  bool empty() const { return serials.empty() && lineages.empty(); }
  bool includes(const Revocations& other) const;
  bool covers(const Certificate& certificate) const {
    return serials.contains(certificate.serial) || lineages.contains(certificate.lineage);
  }
  // The first that has not been revoked.
  uint32_t generation_for(const Principal& holder) const;

  std::string pem;
  std::set<std::string> serials;
  std::set<std::string> lineages;
};

}  // namespace caravan

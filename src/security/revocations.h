#pragma once

#include <map>
#include <optional>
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
  using Dates = std::map<std::string, int64_t>;  // By entry, in whole seconds since 1970.

  // Fails unless that authority signed it.
  static Result<Revocations> parse(std::string_view pem, const X509& authority);
  // Each entry is a serial number or a lineage. Those that are in `earlier` keep their dates.
  static Revocations sign(const std::set<std::string>& entries, const Identity& authority,
                          const Dates& earlier = {});

  // Takes over the other's entries, and leaves `pem` as it is.
  void add(const Revocations& other);
  std::set<std::string> entries() const;
  bool empty() const { return serials.empty() && lineages.empty(); }
  bool includes(const Revocations& other) const;
  bool covers(const Certificate& certificate) const {
    return serials.contains(certificate.serial) || lineages.contains(certificate.lineage);
  }
  // A time by which it had been revoked, if it has been.
  std::optional<int64_t> revoked_by_unix_ms(const Certificate& certificate) const;
  // The first that has not been revoked.
  uint32_t generation_for(const Principal& holder) const;

  std::string pem;
  std::set<std::string> serials;
  std::set<std::string> lineages;
  Dates dates;
};

}  // namespace caravan

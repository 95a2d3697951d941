#pragma once

// What a certificate says: whose it is, and for how long.

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Who a certificate says that its holder is.
struct Principal {
  enum class Role { kAuthority, kEtcd, kOperator, kViewer, kHost, kToken };
  Role role;
  std::string name;

  bool is_person() const { return role == Role::kOperator || role == Role::kViewer; }
  auto operator<=>(const Principal&) const = default;
};

std::string_view name_of(Principal::Role role);    // "host"
std::string describe(const Principal& principal);  // "host 'a'"
std::string describe(const std::set<Principal>& principals);
std::vector<std::string> hosts_among(const std::set<Principal>& principals);
Status needs_an_operator(const Principal& caller);  // PERMISSION_DENIED

// A person's certificate travels, and is the soonest renewed.
Duration usual_life(Principal::Role role);

// A name's certificates are of one *generation* until it is revoked, and a renewal keeps the
// generation. It is the part of the serial number above the lowest 64 bits.
uint32_t generation_of(std::string_view serial);
// A number that stands for all of a holder's certificates of one generation, including those that
// another copy of the authority's folder has made or will make. It has the form of a serial number,
// so that a list of revocations can carry it, and is longer than any real one.
std::string lineage_of(const Principal& holder, uint32_t generation);
bool is_lineage(std::string_view serial);

struct Certificate {
  // It is valid from this long before it was issued, for the sake of hosts whose clocks are behind.
  static constexpr Duration kClockSkew = 24h;

  // Reads PEM text, and does not ask who signed it.
  static Result<Certificate> parse(std::string_view pem);

  Duration life() const { return std::chrono::milliseconds(expires_unix_ms - issued_unix_ms); }
  bool expired() const { return unix_ms() >= expires_unix_ms; }
  // In its last 30 days, or in the last third of a short life.
  bool due() const;
  // Fails, with the date, unless it is valid now.
  Status check_dates() const;
  // Empty unless it is due, or is not valid now.
  std::string warning() const;

  Principal holder;
  std::string serial;  // In hexadecimal.
  int64_t issued_unix_ms = 0;
  int64_t expires_unix_ms = 0;
  std::string lineage;  // See `lineage_of`.
  // A renewal keeps it. Release 0.1.0 did not write it, and it is then when this one was issued.
  int64_t key_made_unix_s = 0;
};

}  // namespace caravan

#pragma once

// What an authority's folder (authority.h) has on record. These only read, and take no lock.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "security/revocations.h"

namespace caravan {

inline constexpr const char* kFirstOperator = "operator";

// A holder's latest certificate.
struct Issued : Certificate {
  static Result<Issued> of(const X509& certificate, const std::filesystem::path& file);

  std::filesystem::path file;
  std::string pem;
  bool revoked = false;
};

IdentityFiles files_of(const std::filesystem::path& directory, const Principal& holder);
std::filesystem::path ledger_of(const std::filesystem::path& directory, const Principal& holder);

// Empty only if the folder has no list.
Result<Revocations> revocations_in(const std::filesystem::path& directory);
// By role, and then by name. A holder who has taken their files away is known from the ledger, and
// `file` is then where a renewal would go.
Result<std::vector<Issued>> certificates_in(const std::filesystem::path& directory);
// Of every certificate that the folder knows of.
Result<std::map<Principal, std::set<std::string>>> serials_in(
    const std::filesystem::path& directory);
// The hosts' latest certificates that renew an earlier one, and have not been revoked.
Result<std::vector<Issued>> renewals_in(const std::filesystem::path& directory);
// Whether the folder shows that the holder's certificate which expires then has the key of
// `issued`.
Result<bool> had_key_of(const std::filesystem::path& directory, const Issued& issued,
                        int64_t expires_unix_ms);
// It gives nothing if there is no such file, or if that is no certificate of this authority's.
Result<std::optional<Issued>> read_issued(const std::filesystem::path& file, X509& authority,
                                          const Revocations& revoked);

}  // namespace caravan

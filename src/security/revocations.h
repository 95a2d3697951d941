#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "security/x509.h"

namespace caravan {

// The certificates that an authority has revoked, as a standard list (a CRL) that it has signed. So
// the list can travel by any way, trusted or not. No certificate that it covers is ever let off.
//
// Each revocation of a name adds the lineage of its latest generation. The folder that signs may
// not know of later ones, so that entry also has a *cutoff*, and covers the keys of every
// generation that were made by then. Clocks can be wrong, so one that is made with the fleet's list
// at hand also *closes* a whole block of generations, which no copy can have left without the
// fleet.
struct Revocations {
  // The most that can go round a fleet, since etcd takes 1.5 MiB in one request.
  static constexpr size_t kMaxBytes = 1408 << 10;
  using Dates = std::map<std::string, int64_t>;  // By entry, in whole seconds since 1970.

  // A text may have several lists, one after the other. PERMISSION_DENIED stands for one that is
  // whole, but that this authority has not signed. It gives at least one result.
  static std::vector<Result<Revocations>> parse_each(std::string_view pem, const X509& authority);
  // The text of a file of lists. It gives nothing only if there is no such file.
  static Result<std::optional<std::string>> read(const std::filesystem::path& file);

  // These two leave `pem` as it is.
  void add(const Revocations& other);
  void revoke(const Principal& holder, uint32_t generation, bool closes);  // And the earlier ones.
  void sign(const Identity& authority);

  bool empty() const { return serials.empty() && lineages.empty(); }
  size_t count() const { return std::max(serials.size(), lineages.size()); }
  bool includes(const Revocations& other) const;
  bool covers(const Certificate& certificate) const;
  // The first that has not been revoked.
  uint32_t generation_for(const Principal& holder) const;
  int64_t cutoff_for(const Principal& holder) const;  // The latest, or 0.

  std::string pem;
  Dates serials;
  Dates lineages;
  Dates cutoffs;                  // By lineage. The entries of release 0.1.0 have none.
  std::set<std::string> closers;  // Those of them that close their blocks.
};

}  // namespace caravan

#pragma once

#include <filesystem>

#include "base/status.h"
#include "member/snapshot.h"

namespace caravan::member {

struct Salvaged {
  Saved saved;
  bool has_log = true;  // False if the log is damaged, so that the latest writes may be missing.
  bool has_database = true;  // If not, nothing shows how many writes that is.
};

// Saves all that a stopped member has, and leaves its data as it is. The database lags behind the
// log, so a lone etcd first applies the log to a copy.
Result<Salvaged> salvage(const std::filesystem::path& data_dir, const std::filesystem::path& file);

}  // namespace caravan::member

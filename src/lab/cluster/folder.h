#pragma once

// A local cluster's folder. It may lie among a person's own files, so nothing in it is erased
// unless a cluster has marked the folder as its own, and made that entry.

#include <filesystem>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// What a cluster has made there, with its mark last. Nothing if the folder is not a cluster's.
Result<std::vector<std::filesystem::path>> entries_of_cluster(const std::filesystem::path& folder);

// Makes the folder private, marked and locked, and clears a dead cluster out of it. It fails if a
// cluster runs there or has left templates, or if the folder is neither empty nor a cluster's.
Result<Fd> claim_cluster_folder(const std::filesystem::path& folder);

// It ends those of Caravan's processes that still use it. The folder goes too, if nothing else is
// in it.
Status erase_cluster_folder(const std::filesystem::path& folder);

}  // namespace caravan

#pragma once

// Snapshots, in the form that `etcdctl snapshot save` writes: etcd's database, then its SHA-256.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace caravan::member {

using Sink = std::function<Status(std::string_view bytes)>;
using Source = std::function<Status(const Sink&)>;

struct Saved {
  uint64_t bytes = 0;
  std::string sha256;
  std::filesystem::path earlier;  // Where the one that it replaced is kept, if that may have more.
};

// Gives its SHA-256, or INVALID_ARGUMENT unless it is a whole snapshot.
Result<std::string> check_snapshot(const std::filesystem::path& file);

inline constexpr const char* kStandardOutput = "-";  // As a `file` to save in.

// It replaces nothing but an earlier snapshot, and only its owner can read it. DATA_LOSS, with
// `file` as it was, if the new one is damaged or `is_usable` says no.
using Trial = std::function<Result<bool>(const std::filesystem::path& snapshot)>;
Result<Saved> save_snapshot(const std::filesystem::path& file, const Source& source,
                            const Trial& is_usable = nullptr);

// A member's database as it is on the disk, without the writes that are only in its log.
Source snapshot_of_database(const std::filesystem::path& database);

struct Restored {
  Saved snapshot;
  std::filesystem::path old_data;  // Empty if there was none.
};

// Leaves the snapshot for the member's next start. The members then agree on a token, and each
// unpacks its copy. That makes a new cluster, and so the registry begins a generation.
Result<Restored> restore_snapshot(const std::filesystem::path& file,
                                  const std::filesystem::path& data_dir);

}  // namespace caravan::member

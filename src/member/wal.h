#pragma once

#include <filesystem>

#include "base/status.h"
#include "proto/member.pb.h"

namespace caravan::member {

// Whose write-ahead log etcd has in this folder, and its last entry, by which members compare their
// logs in an election. A record that a power cut has torn counts for nothing. It holds a RUIN if
// the files are no such log.
Result<Disk> read_wal(const std::filesystem::path& folder);

// Marks every entry as committed, so that etcd applies them all. A write is confirmed before any
// log says so. Do this only to a copy, which will never meet its cluster again.
// False if it had to cut off an end that was torn or damaged.
Result<bool> commit_whole_wal(const std::filesystem::path& folder);

}  // namespace caravan::member

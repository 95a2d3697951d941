#pragma once

// Whether a file of etcd's database is damaged. A snapshot is such a file too, and its checksum
// shows only that it has not changed since it was made.

#include <filesystem>

#include "base/clock.h"
#include "member/folder.h"

namespace caravan::member {

// On some damage, etcd and etcdctl neither go on nor end.
Duration patience_with(const std::filesystem::path& database);

// Neither of them notices that a database is shorter than its first page says.
bool is_cut_short(const std::filesystem::path& database);

Result<bool> is_sound(const Folder& folder);  // Its database, by etcdctl's check.

// It tries that in the folder, and leaves nothing there.
Result<bool> can_unpack(const std::filesystem::path& snapshot, const Folder& folder);

}  // namespace caravan::member

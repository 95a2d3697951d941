#pragma once

#include <filesystem>

namespace caravan::member {

// Whether every page of etcd's database is in its place, and every key's record can be parsed.
// etcd sends a snapshot without looking at either, and an operator's machine may have no etcdctl.
bool has_sound_pages(const std::filesystem::path& database);

}  // namespace caravan::member

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace caravan::member {

// How far a database has come, by the runs of registry/recovery/stamps.h.
struct History {
  bool includes(const History& earlier) const;

  int64_t revision = 0;
  uint64_t applied = 0;  // The index of the last entry of etcd's log that it has.
  uint64_t run = 0;
  std::map<std::string, int64_t> ended_runs;  // The revision of each such key.
};

// Empty unless every page of etcd's database is in its place, and every key's record can be parsed.
// etcd sends a snapshot without looking at either, and an operator's machine may have no etcdctl.
std::optional<History> read_pages(const std::filesystem::path& database);

}  // namespace caravan::member

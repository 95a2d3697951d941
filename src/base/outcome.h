#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace caravan {

// How a migration ends. It is written to etcd once, and ownership of the whole group follows from
// it.
enum class Outcome { kCommit, kAbort };

// The id under which a round of a migration is decided. Round 0 is the whole group.
inline std::string round_id(const std::string& migration, uint32_t round) {
  return round == 0 ? migration : fmt::format("{}.{}", migration, round);
}
inline std::string migration_of(const std::string& id) { return id.substr(0, id.find('.')); }
inline bool is_round(const std::string& id) { return id.find('.') != std::string::npos; }

}  // namespace caravan

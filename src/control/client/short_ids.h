#pragma once

// An id is a letter, a dash and digits. Any beginning of one that no other has will do for it, with
// or without the letter and the dash.

#include <absl/strings/str_join.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/status.h"

namespace caravan {

// `kind` is "migration" or "roll".
inline std::string with_letter(const std::string& kind, const std::string& given) {
  return given.starts_with(kind.front()) ? given : fmt::format("{}-{}", kind.front(), given);
}

// The one of `ids` that `given` stands for, or else `given` itself.
inline Result<std::string> whole_id(const std::string& kind, const std::string& given,
                                    std::vector<std::string> ids) {
  constexpr size_t kMostNamed = 5;
  const std::string prefix = with_letter(kind, given);
  std::erase_if(ids, [&](const std::string& id) { return !id.starts_with(prefix); });
  const size_t count = ids.size();
  if (count <= 1) return count == 1 ? ids.front() : given;
  ids.resize(std::min(count, kMostNamed));
  return invalid("'{}' begins the ids of {} {}s, such as {}; give more of the id", given, count,
                 kind, absl::StrJoin(ids, ", "));
}

}  // namespace caravan

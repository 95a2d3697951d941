#include "base/ids.h"

#include <algorithm>
#include <cctype>

namespace caravan {

Status check_name(std::string_view kind, std::string_view name) {
  const auto alphanumeric = [](unsigned char c) { return std::isalnum(c) != 0; };
  const auto plain = [&](char c) { return alphanumeric(c) || c == '-' || c == '_' || c == '.'; };
  if (!name.empty() && name.size() <= kMaxNameBytes && alphanumeric(name.front()) &&
      std::all_of(name.begin(), name.end(), plain)) {
    return ok();
  }
  return invalid(
      "'{}' is not a valid {} name: use 1 to {} letters, digits, '-', '_' or '.', starting with a "
      "letter or a digit",
      name.substr(0, 2 * kMaxNameBytes), kind, kMaxNameBytes);
}

}  // namespace caravan

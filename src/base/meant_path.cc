#include "base/meant_path.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace caravan {

namespace fs = std::filesystem;

Status check_path(const fs::path& path) {
  if (std::error_code unknown; fs::exists(path, unknown) && path != "-") return ok();
  if (path == "-")
    return invalid("'-' is not taken for standard input or output here; give a path, such as ./-");
  const auto is_variable = [](const fs::path& part) {
    const char* const name = part.c_str();
    return name[0] == '$' && (absl::ascii_isalpha(name[1]) || name[1] == '{');
  };
  if (!path.string().starts_with('~') && std::ranges::none_of(path, is_variable)) return ok();
  return invalid("'{}' has a ~ or a variable, which only a shell replaces; write the whole path",
                 path.string());
}

}  // namespace caravan

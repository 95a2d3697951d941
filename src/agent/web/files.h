#pragma once

#include <string_view>
#include <vector>

namespace caravan {

struct WebFile {
  std::string_view name;
  std::string_view text;
};

// What web/ held when the program was built.
std::vector<WebFile> web_files();

}  // namespace caravan

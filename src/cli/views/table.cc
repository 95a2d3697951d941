#include "cli/views/table.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

namespace caravan {

std::string format_table(const std::vector<Row>& rows) {
  constexpr size_t kGap = 2;
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  std::string line;
  for (const Row& row : rows) {
    line.clear();
    for (size_t i = 0; i < row.size(); ++i) {
      const size_t width = widths[i] + kGap;
      if (std::ranges::all_of(row[i], absl::ascii_isascii)) {
        line.append(row[i]).append(width - row[i].size(), ' ');
      } else {
        line += fmt::format("{:{}}", row[i], width);
      }
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text.append(line).push_back('\n');
  }
  return text;
}

std::string count_of(size_t count, const std::string& noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace caravan

#include "hypervisor/simulated/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <sstream>

#include "base/file.h"
#include "base/list.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
// Each dot in a key nests a table, and toml++ recurses into those without a limit.
constexpr ptrdiff_t kMaxDots = 10'000;

std::string describe(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "an array";
  std::ostringstream text;
  text << toml::toml_formatter(node);
  return text.str();
}

// To TOML, 1e6 is not an integer. toml++ converts it, but does not first check that it fits.
std::optional<int64_t> whole_number(const toml::node& node) {
  const bool fits = node.is_floating_point() && std::abs(node.as_floating_point()->get()) < 0x1p63;
  return node.is_integer() || fits ? node.value<int64_t>() : std::nullopt;
}

Status error_at(const toml::source_region& place, std::string_view message) {
  return invalid("line {}: {}", std::max(place.begin.line, 1U), message);
}

}  // namespace

template <typename Fits>
const toml::node* TableReader::take(std::string_view key, std::string_view expected, Fits fits) {
  known_keys_.push_back(key);
  const toml::node* const node = table_.get(key);
  if (node == nullptr || fits(*node)) return node;
  const bool quoted = node->is_string() && expected.find('"') == std::string_view::npos;
  check(key, invalid("{} must be {}, not {}{}", key, expected, describe(*node),
                     quoted ? ", which is in quotes" : ""));
  return nullptr;
}

bool TableReader::has_section(std::string_view key) const {
  const toml::table* const inner = table_[key].as_table();
  if (inner == nullptr) return false;
  for (const auto& [name, value] : *inner) {
    if (name.source().begin.line == inner->source().begin.line) return false;
  }
  return true;
}

void TableReader::require(std::string_view key) {
  if (!has(key)) check(key, invalid("{} needs the key '{}'", title_, key));
}

double TableReader::number(std::string_view key, double fallback, double least, double most) {
  const auto* const node =
      take(key, fmt::format("a number from {} to {}", least, most), [&](const toml::node& node) {
        const std::optional<double> value = node.value<double>();
        return value && *value >= least && *value <= most;
      });
  return node != nullptr ? *node->value<double>() : fallback;
}

int64_t TableReader::integer(std::string_view key, int64_t fallback, int64_t least, int64_t most) {
  const auto* const node = take(key, fmt::format("a whole number from {} to {}", least, most),
                                [&](const toml::node& node) {
                                  const std::optional<int64_t> value = whole_number(node);
                                  return value && *value >= least && *value <= most;
                                });
  return node != nullptr ? *whole_number(*node) : fallback;
}

bool TableReader::boolean(std::string_view key, bool fallback) {
  const auto* const node = take(key, "true or false", std::mem_fn(&toml::node::is_boolean));
  return node != nullptr ? node->as_boolean()->get() : fallback;
}

std::string TableReader::text(std::string_view key) {
  const auto* const node = take(key, "a string in quotes", std::mem_fn(&toml::node::is_string));
  return node != nullptr ? node->as_string()->get() : "";
}

std::string TableReader::list(std::string_view key) {
  const auto* const node =
      take(key, "a string in quotes, or an array of them", [](const toml::node& node) {
        return node.is_string() || (node.is_array() && node.is_homogeneous<std::string>());
      });
  if (node == nullptr) return "";
  if (node->is_string())
    return fmt::to_string(fmt::join(split_list(node->as_string()->get()), ","));
  std::vector<std::string> items;
  for (const toml::node& item : *node->as_array()) items.push_back(item.as_string()->get());
  return fmt::to_string(fmt::join(items, ","));
}

std::map<std::string, std::string> TableReader::texts(std::string_view key) {
  TableReader inner = table(key);
  std::map<std::string, std::string> values;
  for (const auto& [name, value] : inner.table_) {
    const bool bare = value.is_integer() || value.is_boolean();
    if (bare) inner.known_keys_.push_back(name.str());
    values.emplace(name.str(), bare ? describe(value) : inner.text(name.str()));
  }
  mistake_.Update(inner.finish());
  return values;
}

size_t TableReader::choice(std::string_view key, std::initializer_list<std::string_view> choices) {
  const auto index_of = [&](const toml::node& node) -> size_t {
    return std::find(choices.begin(), choices.end(), node.value_or(std::string_view())) -
           choices.begin();
  };
  const auto* const node =
      take(key, fmt::format("\"{}\"", fmt::join(choices, "\" or \"")),
           [&](const toml::node& node) { return index_of(node) < choices.size(); });
  return node != nullptr ? index_of(*node) : 0;
}

std::optional<uint64_t> TableReader::bytes(std::string_view key) {
  const auto parse = [](const toml::node& node) {
    return parse_bytes(node.value_or(std::string_view("")));
  };
  const auto* const node = take(key, "a size in quotes, such as \"256MiB\"",
                                [&](const toml::node& node) { return parse(node).ok(); });
  return node != nullptr ? std::optional(*parse(*node)) : std::nullopt;
}

TableReader TableReader::table(std::string_view key) {
  static const toml::table kEmpty;
  const auto* const node = take(key, "a table", std::mem_fn(&toml::node::is_table));
  return {node != nullptr ? *node->as_table() : kEmpty, fmt::format("[{}]", key)};
}

std::vector<TableReader> TableReader::tables(std::string_view key) {
  const std::string title = fmt::format("[[{}]]", key);
  std::vector<TableReader> readers;
  if (const auto* const node =
          take(key, "written as " + title, std::mem_fn(&toml::node::is_array_of_tables))) {
    for (const toml::node& item : *node->as_array()) readers.emplace_back(*item.as_table(), title);
  }
  return readers;
}

void TableReader::check(std::string_view key, const Status& status) {
  if (status.ok() || !mistake_.ok()) return;
  const toml::node* const node = table_.get(key);
  mistake_ = error_at((node != nullptr ? *node : table_).source(), message_of(status));
}

Status TableReader::finish() const {
  // A misspelt key comes first, because it is the cause of any that then seems to be missing.
  for (const auto& [key, value] : table_) {
    if (std::find(known_keys_.begin(), known_keys_.end(), key.str()) == known_keys_.end()) {
      return error_at(key.source(), fmt::format("'{}' is not a key of {}: try one of {}", key.str(),
                                                title_, fmt::join(known_keys_, ", ")));
    }
  }
  return mistake_;
}

Status in_file(const std::filesystem::path& path, const Status& status) {
  return status.ok() ? ok() : invalid("{}: {}", path.string(), message_of(status));
}

Result<toml::table> parse_toml(std::string_view text) {
  if (text.size() > kMaxFileBytes || std::ranges::count(text, '.') > kMaxDots) {
    return invalid("this is too large: the most is {}, with {} dots", format_bytes(kMaxFileBytes),
                   kMaxDots);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& failure) {
    return error_at(failure.source(), failure.description());
  }
}

Result<toml::table> load_toml(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileBytes + 1));
  Result<toml::table> table = parse_toml(text);
  RETURN_IF_ERROR(in_file(path, table.status()));
  return table;
}

Status read_settings_file(const std::filesystem::path& path,
                          const std::function<void(TableReader&)>& read) {
  ASSIGN_OR_RETURN(const toml::table table, load_toml(path));
  TableReader reader(table, "this file");
  read(reader);
  return in_file(path, reader.finish());
}

}  // namespace caravan

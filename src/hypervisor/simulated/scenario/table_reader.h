#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace caravan {

// Takes typed values out of one TOML table, strictly.
//
// A value that is missing or wrong yields the fallback, so reading needs no error handling.
// finish() then reports the first mistake with its line, and counts a key that nobody asked for as
// one.
class TableReader {
 public:
  // `title` is for messages, such as "[link]". The table must outlive the reader.
  TableReader(const toml::table& table, std::string title)
      : table_(table), title_(std::move(title)) {}

  bool has(std::string_view key) const { return table_.contains(key); }
  bool has_table(std::string_view key) const { return table_[key].is_table(); }
  // Whether it is written as [key], so that every later line of the file falls into it.
  bool has_section(std::string_view key) const;
  void require(std::string_view key);

  double number(std::string_view key, double fallback, double least, double most);
  int64_t integer(std::string_view key, int64_t fallback, int64_t least, int64_t most);
  bool boolean(std::string_view key, bool fallback);
  std::string text(std::string_view key);
  // "a, b" or ["a", "b"], as "a,b".
  std::string list(std::string_view key);
  // A table of strings, with any keys. Whole numbers and booleans need no quotes.
  std::map<std::string, std::string> texts(std::string_view key);
  // The index of the value among `choices`. The first is the default.
  size_t choice(std::string_view key, std::initializer_list<std::string_view> choices);
  std::optional<uint64_t> bytes(std::string_view key);
  TableReader table(std::string_view key);
  std::vector<TableReader> tables(std::string_view key);

  // Records a mistake that the caller found, at the line of `key`.
  void check(std::string_view key, const Status& status);
  [[nodiscard]] Status finish() const;

 private:
  // Null unless the key is there and passes `fits`. `expected` is what would have passed.
  template <typename Fits>
  const toml::node* take(std::string_view key, std::string_view expected, Fits fits);

  const toml::table& table_;
  std::string title_;
  std::vector<std::string_view> known_keys_;
  Status mistake_;
};

// Puts the file's name before a mistake that was found in it.
Status in_file(const std::filesystem::path& path, const Status& status);

// These are safe on any bytes. An error names the line, and the file if there is one.

Result<toml::table> parse_toml(std::string_view text);
Result<toml::table> load_toml(const std::filesystem::path& path);

// Has `read` take what it knows from a file of settings, and reports the first mistake.
Status read_settings_file(const std::filesystem::path& path,
                          const std::function<void(TableReader&)>& read);

}  // namespace caravan

#include "cli/config_file.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <map>

#include "cli/command_line.h"
#include "cli/flags.h"
#include "hypervisor/simulated/scenario/table_reader.h"

namespace caravan {
namespace {

using Values = std::vector<std::string>;
using Options = std::map<std::string, CLI::Option*>;

Options options_by_key(CLI::App& command) {
  Options options;
  for (CLI::App* owner = &command; owner != nullptr; owner = owner->get_parent()) {
    for (CLI::Option* const option : owner->get_options()) {
      for (const std::string& flag : option->get_lnames())
        options.try_emplace(absl::StrReplaceAll(flag, {{"-", "_"}}), option);
    }
  }
  for (const char* const key : {"config", "help", "output", "version"}) options.erase(key);
  return options;
}

Values read_values(TableReader& file, const std::string& key, const CLI::Option& option,
                   const Options& options) {
  if (option.get_items_expected_max() == 0) return {file.boolean(key, false) ? "true" : "false"};
  if (option.get_items_expected_max() == 1) {
    const bool is_list = absl::StrContains(option.get_type_name(), ',');  // Such as URL[,URL].
    return {is_list ? file.list(key) : file.text(key)};
  }
  Values pairs;
  for (const auto& [name, value] : file.texts(key)) {
    // A line that is added at the end of the file falls into its last section.
    if (file.has_section(key) && options.contains(absl::StrReplaceAll(name, {{"-", "_"}}))) {
      file.check(key, invalid("'{0}' is a setting, but stands under [{1}]: move it above that "
                              "line, or if it is a {1}, write all of those as {1}.KEY = \"VALUE\"",
                              name, key));
    }
    pairs.push_back(fmt::format("{}={}", name, value));
    if (std::map<std::string, std::string> read;
        parse_labels(pairs.back(), read).ok() && read.size() > 1)
      file.check(key, invalid("'{}' reads as several labels: give each its own key", pairs.back()));
  }
  return pairs;
}

}  // namespace

void add_config_file(CLI::App& command) {
  const auto apply = [&command](const std::string& path) {
    const auto options = options_by_key(command);
    const auto read = [&](TableReader& file) {
      for (const auto& [key, option] : options) {
        const Values values = read_values(file, key, *option, options);
        if (!file.has(key) || !option->empty() || values.empty()) continue;
        for (const std::string& value : values) file.check(key, check_setting(key, value));
        file.check(key, give(*option, values));
      }
    };
    reject_unless_ok("--config", read_settings_file(path, read));
  };
  command
      .add_option_function<std::string>("--config", apply,
                                        "Take the flags that are not given from this TOML file")
      ->type_name("FILE");
}

}  // namespace caravan

#include "cli/command_line.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>
#include <map>

#include "base/list.h"
#include "base/meant_path.h"
#include "cli/views/vocabulary.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

// The parser makes nothing of "," and "[]" too, and a default of "{}".
bool is_blank(const std::string& text) {
  return text.find_first_not_of(" \t\r\n,[]{}") == std::string::npos;
}

Status empty(const std::string& what) {
  return invalid("{} is empty, as from a variable that is not set; give a value, or leave it out",
                 what);
}

bool is_flag(const std::string& word) {
  return word.starts_with("--") || (word.starts_with('-') && absl::ascii_isalpha(word[1]));
}

class Reader {
 public:
  explicit Reader(CLI::App& root) : command_(&root) {}

  Status read(const std::string& word) {
    if (std::exchange(value_due_, false)) {
      if (!is_flag(word)) return check_value(word);
      return invalid("{0} has no value, since '{1}' is a flag; if that is its value, write {0}={1}",
                     flag(), printable(word));
    }
    if (word.starts_with("--")) {
      const size_t equals = word.find('=');
      if (equals == std::string::npos) return read_flag(word, std::nullopt);
      return read_flag(word.substr(0, equals), word.substr(equals + 1));
    }
    if (is_flag(word)) return read_letters(word);
    if (is_blank(word)) return empty(fmt::format("a name or value for `{}`", command_->get_name()));
    if (std::ranges::count(subcommands_of(*command_), word) > 0)
      command_ = command_->get_subcommand(word);
    return option_ != nullptr && option_->get_allow_extra_args() ? check_value(word) : ok();
  }

 private:
  std::string flag() const { return "--" + option_->get_single_name(); }

  // Such as "-yojson".
  Status read_letters(const std::string& word) {
    for (size_t i = 1; i < word.size(); ++i) {
      if (std::exchange(value_due_, false)) return check_value(word.substr(i));
      RETURN_IF_ERROR(read_flag({'-', word[i]}, std::nullopt));
    }
    return ok();
  }

  // One that the command lacks is left to the parser, which suggests another.
  Status read_flag(const std::string& name, const std::optional<std::string>& value) {
    const std::vector<CLI::Option*> options = options_of(*command_);
    const auto found = std::ranges::find_if(
        options, [&](const CLI::Option* option) { return option->check_name(name); });
    option_ = found != options.end() ? *found : nullptr;
    if (option_ == nullptr) return ok();
    if (option_->get_items_expected_max() == 0) return check_switch(value.value_or("true"));
    value_due_ = !value;
    return value ? check_value(*value) : ok();
  }

  Status check_value(const std::string& value) const {
    if (is_blank(value)) return empty(flag());
    if (option_->get_delimiter() == ',' && std::ranges::any_of(split_list(value), is_blank))
      return empty("an item of " + flag());
    return ok();
  }

  Status check_switch(const std::string& value) {
    static const std::map<std::string, bool> kMeanings = {
        {"true", true},   {"yes", true}, {"y", true},  {"on", true},   {"1", true},
        {"false", false}, {"no", false}, {"n", false}, {"off", false}, {"0", false}};
    RETURN_IF_ERROR(check_value(value));
    const auto meaning = kMeanings.find(absl::AsciiStrToLower(value));
    if (meaning == kMeanings.end())
      return invalid("{} is true or false, and not '{}'", flag(), printable(value));
    if (switches_.try_emplace(option_, meaning->second).first->second != meaning->second)
      return invalid("{} is given as both true and false", flag());
    return ok();
  }

  CLI::App* command_;
  const CLI::Option* option_ = nullptr;  // The latest.
  bool value_due_ = false;
  std::map<const CLI::Option*, bool> switches_;
};

Status check_variable(const std::string& name) {
  const char* const value = std::getenv(name.c_str());
  if (value == nullptr || !is_blank(value)) return ok();
  return invalid("the variable {} is empty; give it a value, or unset it", name);
}

}  // namespace

Status check_words(CLI::App& root, std::span<const char* const> words) {
  Reader reader(root);
  for (const char* const word : words) RETURN_IF_ERROR(reader.read(word));
  return ok();
}

void check_paths(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    if (option->get_type_name() == "FILE" || option->get_type_name() == "DIR")
      option->check([](const std::string& path) { return message_of(check_path(path)); });
  }
  for (CLI::App* const each : command.get_subcommands({})) check_paths(*each);
}

Status check_setting(const std::string& key, const std::string& value) {
  return is_blank(value) ? empty(key) : ok();
}

Status check_variables(const CLI::App& root) {
  for (const CLI::Option* const option : root.get_options()) {
    if (!option->get_envname().empty() && std::ranges::all_of(option->results(), is_blank))
      RETURN_IF_ERROR(check_variable(option->get_envname()));
  }
  RETURN_IF_ERROR(check_variable("CARAVAN_HOME"));
  const char* const home = std::getenv("CARAVAN_HOME");
  return home != nullptr ? check_path(home) : ok();
}

}  // namespace caravan

#pragma once

// The kinds of flag that commands have in common. Each is checked as it is parsed, so that an
// action sees only good values. A `target` must outlive the parsing.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace caravan {

// Makes a flag's error out of a failure, from inside one of CLI11's callbacks.
void reject_unless_ok(const std::string& flag, const Status& status);

// Sets an option as if these values had been on the command line.
Status give(CLI::Option& option, const std::vector<std::string>& values);

// An option whose text goes through `parse`, which gives a Result, into `target`.
template <typename Target, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const std::string& flag, const std::string& type,
                        Target& target, Parse parse, const std::string& help) {
  const auto store = [&target, flag, parse](const std::string& text) {
    auto value = parse(text);
    reject_unless_ok(flag, value.status());
    target = *std::move(value);
  };
  return command.add_option_function<std::string>(flag, store, help)->type_name(type);
}

// An option or positional that takes one name, or several. `kind` is "host", "VM" and so on.
CLI::Validator valid_name(const std::string& kind);
template <typename Target>
CLI::Option* add_name(CLI::App& command, const std::string& flag, const std::string& kind,
                      Target& target, const std::string& help) {
  return command.add_option(flag, target, help)->check(valid_name(kind))->type_name("NAME");
}

// An option that takes KEY=VALUE, any number of times.
void add_labels(CLI::App& command, const std::string& flag,
                std::map<std::string, std::string>& labels, const std::string& help);

// An option that takes a whole number, `least` or more.
template <typename Target>
CLI::Option* add_count(CLI::App& command, const std::string& flag, Target& target, int least,
                       const std::string& help) {
  constexpr int kMost = 1'000'000;
  return command.add_option(flag, target, help)
      ->check(CLI::Range(least, kMost).description(""))
      ->type_name("N");
}

// A size that is a whole number of pages, and at least one.
Result<uint64_t> parse_memory_size(std::string_view text);
// A decimal number that fits, with no sign: CLI11 would wrap "-1" around.
Result<uint64_t> parse_seed(std::string_view text);

}  // namespace caravan

#pragma once

// The kinds of flag that commands have in common. Each is checked as it is parsed, so that an
// action sees only good values. A `target` must outlive the parsing.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/number.h"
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
// Spaces around a name are dropped, as after a comma.
CLI::Validator valid_name(const std::string& kind);
template <typename Target>
CLI::Option* add_name(CLI::App& command, const std::string& flag, const std::string& kind,
                      Target& target, const std::string& help) {
  return command.add_option(flag, target, help)->transform(valid_name(kind))->type_name("NAME");
}

// Adds a KEY=VALUE to `labels`, or several as they are printed: "a=1,b=2". A comma that no KEY=
// follows is a part of its value. No key may get a second value.
Status parse_labels(const std::string& text, std::map<std::string, std::string>& labels);
Status check_label_key(const std::string& key);
// An option that takes KEY=VALUE, any number of times.
void add_labels(CLI::App& command, const std::string& flag,
                std::map<std::string, std::string>& labels, const std::string& help);

// A parser of decimal numbers in a range. CLI11's own would take "nan", read "010" as 8, and wrap
// "-1" around.
template <typename Number>
auto number_between(Number least, Number most) {
  return [=](std::string_view text) -> Result<Number> {
    const std::optional<Number> number = parse_number<Number>(text);
    if (number && *number >= least && *number <= most) return *number;
    return invalid("'{}' is not a {}number from {} to {}", text,
                   std::is_integral_v<Number> ? "whole " : "", least, most);
  };
}

// An option that takes a whole number, `least` or more.
template <typename Target>
CLI::Option* add_count(CLI::App& command, const std::string& flag, Target& target, uint32_t least,
                       const std::string& help) {
  constexpr uint32_t kMost = 1'000'000;
  return add_parsed(command, flag, "N", target, number_between(least, kMost), help);
}

// A size that is a whole number of pages, and at least one.
Result<uint64_t> parse_memory_size(std::string_view text);
Result<uint64_t> parse_seed(std::string_view text);
// Any text that is UTF-8. Nothing could read back a record in etcd that held other bytes.
Result<std::string> parse_text(const std::string& text);
// The same, without control characters.
Result<std::string> parse_printable(const std::string& text);

}  // namespace caravan

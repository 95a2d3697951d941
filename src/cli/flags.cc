#include "cli/flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/ids.h"
#include "base/json/json.h"
#include "base/units.h"

namespace caravan {

void reject_unless_ok(const std::string& flag, const Status& status) {
  if (!status.ok()) throw CLI::ValidationError(flag, message_of(status));
}

Status give(CLI::Option& option, const std::vector<std::string>& values) {
  try {
    option.add_result(values)->run_callback();
    return ok();
  } catch (const CLI::ParseError& failure) {
    return invalid("{}", failure.what());
  }
}

CLI::Validator valid_name(const std::string& kind) {
  const auto check = [kind](std::string& name) {
    absl::StripAsciiWhitespace(&name);
    return message_of(check_name(kind, name));
  };
  return {check, "", kind};
}

Status parse_label(const std::string& pair, std::map<std::string, std::string>& labels) {
  RETURN_IF_ERROR(parse_text(pair).status());
  const size_t equals = pair.find('=');
  if (equals == 0 || equals == std::string::npos)
    return invalid("'{}' is not KEY=VALUE: try one like site=oslo", pair);
  labels[pair.substr(0, equals)] = pair.substr(equals + 1);
  return ok();
}

void add_labels(CLI::App& command, const std::string& flag,
                std::map<std::string, std::string>& labels, const std::string& help) {
  const auto store = [&labels, flag](const std::vector<std::string>& pairs) {
    for (const std::string& pair : pairs) reject_unless_ok(flag, parse_label(pair, labels));
  };
  command.add_option_function<std::vector<std::string>>(flag, store, help)->type_name("KEY=VALUE");
}

Result<uint64_t> parse_memory_size(std::string_view text) {
  ASSIGN_OR_RETURN(const uint64_t bytes, parse_bytes(text));
  if (bytes > 0 && bytes % kPageBytes == 0) return bytes;
  return invalid("{} is {} bytes, which is not a whole number of {}-byte pages: try {}KiB", text,
                 bytes, kPageBytes, (bytes / kPageBytes + 1) * kPageBytes / kKiB);
}

Result<uint64_t> parse_seed(std::string_view text) {
  return number_between<uint64_t>(0, UINT64_MAX)(text);
}

Result<std::string> parse_text(const std::string& text) {
  try {
    Json(text).dump();
    return text;
  } catch (const Json::type_error&) {
    return invalid("'{}' is not UTF-8", absl::CHexEscape(text));
  }
}

}  // namespace caravan

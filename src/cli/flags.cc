#include "cli/flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "base/ids.h"
#include "base/json/json.h"
#include "base/units.h"
#include "registry/records/validation.h"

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
    name.erase(0, name.find_first_not_of(' '));
    name.erase(name.find_last_not_of(' ') + 1);
    return message_of(check_name(kind, name));
  };
  return {check, "", kind};
}

Status check_label_key(const std::string& key) {
  if (key.find_first_of("=,") == std::string::npos && printable(key) == key) return ok();
  return invalid("'{}' is not a key: of the label role=db, that is role", absl::CHexEscape(key));
}

Status parse_labels(const std::string& text, std::map<std::string, std::string>& labels) {
  RETURN_IF_ERROR(parse_printable(text).status());
  Status malformed = invalid("'{}' is not KEY=VALUE: try one like site=oslo", text);
  std::vector<std::string> pairs;
  for (const std::string& piece : std::vector<std::string>(absl::StrSplit(text, ','))) {
    if (piece.find('=') != std::string::npos) {
      pairs.push_back(piece);
    } else if (pairs.empty() || absl::StripAsciiWhitespace(piece).empty()) {
      return malformed;
    } else {
      pairs.back() += "," + piece;
    }
  }
  for (const std::string& pair : pairs) {
    const size_t equals = pair.find('=');
    const std::string key(absl::StripAsciiWhitespace(pair.substr(0, equals)));
    const std::string value(absl::StripAsciiWhitespace(pair.substr(equals + 1)));
    if (key.empty() || value.empty()) return malformed;
    if (const std::string& first = labels.try_emplace(key, value).first->second; first != value)
      return invalid("{} is given twice, as '{}' and '{}', but has one value", key, first, value);
  }
  return ok();
}

void add_labels(CLI::App& command, const std::string& flag,
                std::map<std::string, std::string>& labels, const std::string& help) {
  const auto store = [&labels, flag](const std::vector<std::string>& pairs) {
    for (const std::string& pair : pairs) reject_unless_ok(flag, parse_labels(pair, labels));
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

Result<std::string> parse_printable(const std::string& text) {
  RETURN_IF_ERROR(parse_text(text).status());
  if (text.find("\xef\xbb\xbf") != std::string::npos) {
    return invalid("'{:.80}' has a byte order mark (BOM), as from the start of a file",
                   absl::CHexEscape(text));
  }
  // It would be read back as other text, and so match nothing.
  if (printable(text) != text) {
    return invalid("'{:.80}' has a control character, as from a file with CRLF, or is too long",
                   absl::CHexEscape(text));
  }
  return text;
}

}  // namespace caravan

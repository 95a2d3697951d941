#include "hypervisor/simulated/guest/request_parser.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/number.h"
#include "base/units.h"

namespace caravan {
namespace {

// What a client may announce, as in Redis. Past these it is taken not to speak the protocol.
constexpr int64_t kMaxAnnouncedWords = kMiB;
constexpr size_t kMaxAnnouncedBytes = 512 * kMiB;

}  // namespace

std::optional<Request> RequestParser::parse(std::string_view& input) {
  while (!input.empty()) {
    if (expecting_ == Expecting::kWord) {
      consume_word(input);
    } else if (consume_line(input)) {
      expecting_ = Expecting::kRequest;
      return std::exchange(request_, {});
    }
  }
  return std::nullopt;
}

bool RequestParser::consume_line(std::string_view& input) {
  const std::string_view piece = input.substr(0, input.find('\n'));
  if (line_.size() + piece.size() > kMaxLineBytes) return refuse("the line is too long");
  line_ += piece;
  input.remove_prefix(piece.size());
  if (input.empty()) return false;

  input.remove_prefix(1);
  if (line_.ends_with('\r')) line_.pop_back();
  return take_line(std::exchange(line_, {}));
}

bool RequestParser::take_line(std::string_view line) {
  if (expecting_ == Expecting::kWordEnd) {
    if (!line.empty()) return refuse("a bulk string is longer than announced");
    expecting_ = Expecting::kWordLength;
    return --words_left_ == 0;
  }
  if (expecting_ == Expecting::kWordLength) {
    if (!line.starts_with('$')) return refuse("expected '$'");
    const std::optional<size_t> bytes = parse_number<size_t>(line.substr(1));
    if (!bytes || *bytes > kMaxAnnouncedBytes) return refuse("invalid bulk length");
    begin_word(*bytes);
    return false;
  }
  if (!line.starts_with('*')) return take_inline(line);
  const std::optional<int64_t> words = parse_number<int64_t>(line.substr(1));
  if (!words || *words > kMaxAnnouncedWords) return refuse("invalid multibulk length");
  if (*words > 0) {
    words_left_ = *words;
    expecting_ = Expecting::kWordLength;
  }
  return false;
}

bool RequestParser::take_inline(std::string_view line) {
  constexpr std::string_view kBlanks = " \t";
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
    if (line.empty()) return !request_.words.empty();
    // Redis would store what is between them, and we would store the quotes too.
    if (line.starts_with('"') || line.starts_with('\'')) return refuse("quotes are not understood");
    begin_word(std::min(line.find_first_of(kBlanks), line.size()));
    consume_word(line);
  }
}

bool RequestParser::refuse(std::string_view violation) {
  request_ = {.violation = violation};
  return true;
}

void RequestParser::begin_word(size_t bytes) {
  expecting_ = Expecting::kWord;
  bytes_left_ = bytes;
  if (request_.words.size() == Request::kMaxWords) return;
  request_.oversized |= bytes > Request::kMaxWordBytes;
  bytes_to_keep_ = std::min(bytes, Request::kMaxWordBytes);
  request_.words.emplace_back().reserve(bytes_to_keep_);
}

void RequestParser::consume_word(std::string_view& input) {
  const std::string_view piece = input.substr(0, bytes_left_);
  const std::string_view kept = piece.substr(0, bytes_to_keep_);
  request_.words.back() += kept;
  bytes_to_keep_ -= kept.size();
  bytes_left_ -= piece.size();
  input.remove_prefix(piece.size());
  if (bytes_left_ == 0) expecting_ = Expecting::kWordEnd;
}

}  // namespace caravan

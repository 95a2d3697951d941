#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace caravan {

struct Request {
  // No command needs more or longer words. The rest are read and dropped.
  static constexpr size_t kMaxWords = 5;
  static constexpr size_t kMaxWordBytes = kPageBytes;

  std::vector<std::string> words;  // The command first. Not empty unless there is a `violation`.
  bool oversized = false;          // A word was cut short.
  std::string_view violation;      // How the client broke the protocol. Nothing can follow it.
};

// Turns a client's bytes into requests: RESP2 arrays of bulk strings, or words on a line. It takes
// any bytes, cut anywhere, in bounded memory.
class RequestParser {
 public:
  static constexpr size_t kMaxLineBytes = 2 * kPageBytes;

  // Consumes `input` to the end of the next request, or all of it if no request ends there.
  std::optional<Request> parse(std::string_view& input);

 private:
  enum class Expecting { kRequest, kWordLength, kWord, kWordEnd };

  // Each returns whether the request is complete.
  bool consume_line(std::string_view& input);
  bool take_line(std::string_view line);
  bool take_inline(std::string_view line);
  bool refuse(std::string_view violation);

  void begin_word(size_t bytes);
  void consume_word(std::string_view& input);

  Expecting expecting_ = Expecting::kRequest;
  Request request_;
  std::string line_;
  size_t words_left_ = 0;
  size_t bytes_left_ = 0;     // Of the current word.
  size_t bytes_to_keep_ = 0;  // Of those.
};

}  // namespace caravan

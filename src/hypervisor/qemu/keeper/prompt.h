#pragma once

#include <string>
#include <string_view>

namespace caravan::qemu {

// Watches a console for a text. The echo of a command does not count, even if it has that text, and
// nor do the ends of lines, since a shell breaks a long echo wherever it likes.
class Prompt {
 public:
  explicit Prompt(std::string_view text, std::string_view command = "")
      : text_(on_one_line(text)), echo_(on_one_line(command)) {}

  // Returns whether the text has been printed.
  bool hear(std::string_view printed) {
    heard_ += on_one_line(printed);
    // What is typed before a shell reads it is echoed by the terminal, and again by the shell.
    for (size_t at = 0; !echo_.empty() && (at = heard_.find(echo_)) != std::string::npos;)
      heard_.erase(at, echo_.size());
    size_t echoing = std::min(echo_.size(), heard_.size());
    while (echoing > 0 && !heard_.ends_with(echo_.substr(0, echoing))) --echoing;
    const size_t at = heard_.find(text_);
    seen_ |= at != std::string::npos && at < heard_.size() - echoing;
    heard_.erase(0, heard_.size() - std::min(heard_.size(), kRemembered));
    return seen_;
  }

 private:
  static constexpr size_t kRemembered = 4096;

  static std::string on_one_line(std::string_view text) {
    std::string line(text);
    std::erase_if(line, [](char letter) { return letter == '\r' || letter == '\n'; });
    return line;
  }

  const std::string text_;
  const std::string echo_;
  std::string heard_;
  bool seen_ = false;
};

}  // namespace caravan::qemu

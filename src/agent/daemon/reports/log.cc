#include "agent/daemon/reports/log.h"

#include <absl/strings/ascii.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "agent/daemon/reports/log_queue.h"
#include "base/ids.h"
#include "base/json/json.h"

namespace caravan {
namespace {

class LogfmtFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& event, const std::tm&,
              spdlog::memory_buf_t& line) override {
    line.append(to_logfmt({event.payload.data(), event.payload.size()}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<LogfmtFlag>();
  }
};

bool is_field(std::string_view word) {
  const size_t equals = word.find('=');
  return equals != std::string_view::npos && check_name("key", word.substr(0, equals)).ok() &&
         check_name("value", word.substr(equals + 1)).ok();
}

}  // namespace

std::string to_logfmt(std::string_view message) {
  size_t fields = 0;
  for (size_t space = message.find(' ');
       space != std::string_view::npos && is_field(message.substr(fields, space - fields));
       space = message.find(' ', fields)) {
    fields = space + 1;
  }
  std::string text(message.substr(fields));
  absl::StripTrailingAsciiWhitespace(&text);
  if (text.empty() && fields > 0) return std::string(message.substr(0, fields - 1));
  // logfmt quotes as JSON does.
  return fmt::format("{}msg={}", message.substr(0, fields), to_line(text));
}

void start_logging(const std::string& host) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<LogfmtFlag>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%fZ level=%l host=%n %*");
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(host, std::make_shared<LogQueue>(STDERR_FILENO)));
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace caravan

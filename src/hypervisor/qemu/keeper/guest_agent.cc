#include "hypervisor/qemu/keeper/guest_agent.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sys/socket.h>

#include "base/random.h"
#include "hypervisor/qemu/keeper/hearsay.h"

namespace caravan::qemu {
namespace {

using Json = Qemu::Json;

// It resets the parser of whoever reads it.
constexpr char kSentinel = '\xff';

// The agent waits until a command's output is closed, which a daemon would never do to a pipe.
constexpr const char* kRunner =
    "export HOME=/root PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin; "
    "log=/run/caravan.$$; sh -c \"$1\" </dev/null >$log 2>&1; code=$?; "
    "tail -c 360 $log; rm -f $log; exit $code";

std::string request(std::string_view command, const Json& arguments) {
  return Json{{"execute", command}, {"arguments", arguments}}.dump(-1, ' ', false,
                                                                   Json::error_handler_t::replace);
}

}  // namespace

Status GuestAgent::send(const std::string& text) const {
  if (::send(channel_.get(), text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT) ==
      std::ssize(text))
    return ok();
  return error(Code::kInternal, "QEMU's guest agent takes no more commands");
}

Result<Json> GuestAgent::next_message(Instant until) {
  constexpr size_t kLongestMessage = 64 * kKiB;
  size_t end = 0;
  while ((end = unread_.find('\n')) == std::string::npos) {
    if (Clock::now() >= until || unread_.size() > kLongestMessage)
      return error(Code::kDeadlineExceeded, "QEMU's guest agent does not answer");
    ASSIGN_OR_RETURN(const bool readable, wait_(channel_.get(), until));
    if (!readable) continue;
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::recv(channel_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (bytes <= 0) return error(Code::kInternal, "the guest has powered off");
    unread_.append(buffer.data(), bytes);
  }
  const size_t start = unread_.rfind(kSentinel, end) + 1;
  const Json message = parse_shallow(std::string_view(unread_).substr(start, end - start));
  unread_.erase(0, end + 1);
  return message.is_object() ? message : Json::object();
}

Status GuestAgent::greet(Instant until) {
  const uint64_t id = fresh_seed() >> 12;
  RETURN_IF_ERROR(send(kSentinel + request("guest-sync-delimited", {{"id", id}})));
  while (true) {
    ASSIGN_OR_RETURN(Json message, next_message(until));
    if (message["return"] == id) return ok();
  }
}

Result<Json> GuestAgent::call(std::string_view command, const Json& arguments, Instant until) {
  RETURN_IF_ERROR(send(request(command, arguments)));
  ASSIGN_OR_RETURN(Json message, next_message(until));
  if (message["return"].is_object()) return message["return"];
  return invalid("QEMU's guest agent refused {}: {}", command, printable(message["error"].dump()));
}

Result<std::string> GuestAgent::run(std::string_view what, const std::string& script,
                                    Duration limit) {
  const Instant until = Clock::now() + limit;
  const Json order = {{"path", "/bin/sh"},
                      {"arg", Json::array({"-c", kRunner, "sh", script})},
                      {"capture-output", true}};
  ASSIGN_OR_RETURN(Json started, call("guest-exec", order, until));
  Json state;
  while (state["exited"] != true) {
    for (const Instant again = Clock::now() + 100ms; Clock::now() < again;)
      RETURN_IF_ERROR(wait_(-1, again).status());
    if (Clock::now() >= until)
      return invalid("{} has not ended after {}", what, format_duration(limit));
    ASSIGN_OR_RETURN(state, call("guest-exec-status", {{"pid", started["pid"]}}, until + 10s));
  }
  std::string printed;
  if (state["out-data"].is_string())
    absl::Base64Unescape(state["out-data"].get<std::string>(), &printed);
  if (state["exitcode"] == 0) return printed;
  absl::StripAsciiWhitespace(&printed);
  return invalid("{} ended with code {}{}{}", what, printable(state["exitcode"].dump()),
                 printed.empty() ? "" : ": ", printable(printed));
}

}  // namespace caravan::qemu

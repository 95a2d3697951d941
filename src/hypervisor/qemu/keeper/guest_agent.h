#pragma once

#include <functional>
#include <string>

#include "base/clock.h"
#include "hypervisor/qemu/keeper/qemu.h"

namespace caravan::qemu {

// A client of QEMU's guest agent, which runs inside the guest and so may say anything.
class GuestAgent {
 public:
  // Waits a while, at most until then, and says whether the descriptor is readable. That may be -1.
  using Wait = std::function<Result<bool>(int fd, Instant until)>;

  GuestAgent(const Fd& channel, Wait wait) : channel_(channel), wait_(std::move(wait)) {}

  // Call it first. It passes over whatever an earlier client has left unread. These give
  // DEADLINE_EXCEEDED if there is no answer by then.
  Status greet(Instant until);
  Result<Qemu::Json> call(std::string_view command, const Qemu::Json& arguments, Instant until);
  // Runs a script by root's /bin/sh, and gives the end of what it has printed. It fails, and quotes
  // that, unless the script's exit code is 0. What the script leaves running is not waited for.
  Result<std::string> run(std::string_view what, const std::string& script, Duration limit);

 private:
  Status send(const std::string& text) const;
  Result<Qemu::Json> next_message(Instant until);

  const Fd& channel_;
  const Wait wait_;
  std::string unread_;
};

}  // namespace caravan::qemu

#include "hypervisor/qemu/keeper/first_boot.h"

#include <poll.h>
#include <unistd.h>

#include "base/socket.h"
#include "hypervisor/qemu/keeper/prompt.h"

namespace caravan::qemu {

Status await_ready(const Qemu& qemu, const std::string& ready_on, const std::atomic<bool>& beaten) {
  constexpr Duration kBootLimit = 5min;
  constexpr size_t kQuotedBytes = 600;
  Prompt ready(ready_on);
  Prompt panic("Kernel panic - not syncing");
  std::string last;
  const auto failure = [&](std::string_view why) {
    return invalid("the guest's console never printed '{}', {}. Its last words were:\n{}", ready_on,
                   why, last);
  };
  for (const Instant until = Clock::now() + kBootLimit; Clock::now() < until;) {
    if (beaten) return error(Code::kCancelled, "it was the slower");
    if (!wait_for(qemu.console().get(), POLLIN, 100ms)) {
      if (panic.hear("")) return failure("since its kernel has panicked");
      continue;
    }
    std::array<char, 4096> buffer;
    const ssize_t bytes = ::read(qemu.console().get(), buffer.data(), buffer.size());
    if (bytes <= 0) return failure("since it has powered off");
    const std::string_view printed(buffer.data(), bytes);
    if (ready.hear(printed)) return ok();
    panic.hear(printed);
    last += printed;
    last.erase(0, last.size() - std::min(last.size(), kQuotedBytes));
  }
  return failure("within " + format_duration(kBootLimit));
}

}  // namespace caravan::qemu

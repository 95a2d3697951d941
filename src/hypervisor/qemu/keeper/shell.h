#pragma once

// What a keeper types at the shell of a new VM, and how it reads the answers.

#include <functional>
#include <string>
#include <string_view>

#include "base/socket.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/keeper/ethernet.h"

namespace caravan::qemu {

inline constexpr Duration kInitLimit = 10min;

// Gives the VM this MAC, and randomness of its own.
std::string renewal(Mac mac);
Status check_renewed(std::string_view printed);

// A fork that kept these would take its parent's clients, and go on with their connections.
inline constexpr std::string_view kDropAddresses =
    "for n in /sys/class/net/e*; do ip addr flush dev ${n##*/} scope global; done";
inline constexpr std::string_view kAddressQuery = "ip -4 addr show scope global";
Endpoint address_in(std::string_view printed);  // The first, with port 0. Zero if there is none.

// The one on the console of a VM that has no guest agent.
class Shell {
 public:
  // `wait` types the `keys`, and returns by then at the latest.
  Shell(const Scrollback& printed, std::string& keys, std::function<Status(Instant)> wait)
      : printed_(printed), keys_(keys), wait_(std::move(wait)) {}

  // The `renewal`, and the time.
  Status renew(Mac mac, bool is_fork);
  Status tell(const std::string& command, std::string_view answer, Duration limit);
  // Zero if another program has the console by now. The address then shows once it is used.
  Endpoint address();

 private:
  Result<std::string> ask(std::string_view command, Duration limit);

  const Scrollback& printed_;
  std::string& keys_;
  const std::function<Status(Instant)> wait_;
};

}  // namespace caravan::qemu

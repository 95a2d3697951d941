#pragma once

// The operator's hook.
//
// It is stored with the roll, for whoever takes over. Only operators can write a roll. But one
// operator must not run commands on another's machine either, so a hook is
// taken from etcd only if it bears a signature that takes one's own key to make.

#include <functional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "proto/fleet.pb.h"
#include "security/credentials.h"

namespace caravan {

// The same bytes for the same roll.
std::string bytes_of(const api::Roll& roll);
// What the operator has ordered: the roll's id, options and hosts, as bytes.
std::string plan_of(const api::Roll& roll);
std::string signature_of(const api::Roll& roll, const Security& security);

// INVALID_ARGUMENT if there is a hook, and nobody has said whether it reboots its host. The wrong
// guess would fill a host that is about to go down.
Status check_restart_is_stated(const api::RollOptions& options);

inline constexpr Duration kDefaultHookTimeout = 1h;
inline Duration hook_timeout(const api::RollOptions& options) {
  return options.hook_timeout_ms() > 0 ? options.hook_timeout_ms() * 1ms : kDefaultHookTimeout;
}

struct HookEnding {
  Status result;  // DEADLINE_EXCEEDED if it was stopped. What it began elsewhere may then go on.
  std::vector<std::string> last_lines;  // Few and short enough to be kept in etcd.
};

// Runs `sh -c command` to its end, with the host's name as $1 and $CARAVAN_HOST, and passes on each
// line that it prints. Neither an interrupt at the terminal nor this process's death cuts it short.
// At `limit` all its processes are ended, lest one wake up and reboot a host that has VMs again.
HookEnding run_hook(const std::string& command, const std::string& host,
                    const std::function<Duration()>& limit,
                    const std::function<void(const std::string& line)>& on_line);

}  // namespace caravan

#pragma once

// The operator's hook.
//
// It is stored with the roll, for whoever takes over. voucher.h proves that a stored roll is some
// operator's. But one operator must not run commands on another's machine either, so a hook is
// taken from etcd only if it bears a seal that takes one's own key to make.

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/fleet.pb.h"
#include "security/credentials.h"

namespace caravan {

// The same bytes for the same roll.
std::string bytes_of(const api::Roll& roll);
// What the operator has ordered: the roll's id, options and hosts, as bytes.
std::string plan_of(const api::Roll& roll);
std::string seal_of(const api::Roll& roll, const Security& security);

struct HookEnding {
  Status result;
  std::vector<std::string> last_lines;  // Few and short enough to be kept in etcd.
};

// Runs `sh -c command` to its end, with the host's name as $1 and $CARAVAN_HOST, and passes on each
// line that it prints. Neither an interrupt at the terminal nor this process's death cuts it short.
HookEnding run_hook(const std::string& command, const std::string& host,
                    const std::function<void(const std::string& line)>& on_line);

}  // namespace caravan

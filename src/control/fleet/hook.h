#pragma once

// The operator's hook.
//
// It is stored with the roll, for whoever takes over. But etcd may let hosts write there too, and
// they must not be able to run commands on an operator's machine, or to choose whom a hook is run
// for. So a stored plan is followed only if it bears a seal that takes the operator's own key to
// make.

#include <string>

#include "base/status.h"
#include "proto/fleet.pb.h"
#include "security/credentials.h"

namespace caravan {

// What the operator ordered, which never changes: the roll's id, options and hosts, as bytes.
std::string plan_of(const api::Roll& roll);
std::string seal_of(const api::Roll& roll, const Security& security);

// Runs `sh -c command` to its end, with the host's name as $1 and $CARAVAN_HOST. It has a session
// of its own, so that an interrupt at the terminal does not cut it short, and prints to standard
// error.
Status run_hook(const std::string& command, const std::string& host);

}  // namespace caravan

#pragma once

// The operator's hook.
//
// It is stored with the roll, for whoever takes over. But hosts can write to etcd too, and must not
// be able to run commands on an operator's machine. So a stored hook is run only if it bears a seal
// that takes the operator's own key to make.

#include <string>

#include "base/status.h"
#include "proto/fleet.pb.h"
#include "security/credentials.h"

namespace caravan {

std::string seal_of(const api::Roll& roll, const Security& security);

// Runs `sh -c command` to its end, with the host's name as $1 and $CARAVAN_HOST. It has a session
// of its own, so that an interrupt at the terminal does not cut it short, and prints to standard
// error.
Status run_hook(const std::string& command, const std::string& host);

}  // namespace caravan

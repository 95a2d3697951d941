#pragma once

#include <functional>
#include <stop_token>

#include "base/clock.h"
#include "base/file.h"

namespace caravan {

// The loop of every server's port. It outlives every error, which it logs, and gives each
// connection to `serve`. Several threads may run it for one listener, which `stop` shuts for good.
//
// `chores` is called before each wait for a connection, and says how long that may last.
void accept_all(const Fd& listener, const std::stop_token& stop,
                const std::function<void(Fd)>& serve, const std::function<Duration()>& chores = {});

}  // namespace caravan

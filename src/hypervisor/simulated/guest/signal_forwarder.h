#pragma once

#include "base/status.h"

namespace caravan {

// A *signal forwarder* makes other processes share the fate of its process group: they are stopped,
// continued and killed when that gets SIGSTOP, SIGCONT and SIGKILL. They are given as `count`
// pidfds, from descriptor 3 on. It ends when they all have, or when a part of it is killed alone.
Status run_signal_forwarder(int count);

}  // namespace caravan

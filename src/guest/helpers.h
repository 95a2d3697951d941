#pragma once

// Two small processes that an agent starts beside its guests. They are in this program because it
// is tiny, and because like guests they must outlive the agent.

#include "base/status.h"

namespace caravan {

// An *anchor* only keeps the arena's descriptors open, and so the memory in existence.
[[noreturn]] void run_anchor();

// A *tether* makes other processes share the fate of its process group: they are stopped,
// continued and killed when that is. They are given as `count` pidfds, from descriptor 3 on. It
// ends when they all have.
Status run_tether(int count);

}  // namespace caravan

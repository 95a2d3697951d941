#pragma once

#include "registry/store/store.h"

namespace caravan {

// For the upgrade. Release 0.1.0 left no note of a hook that may outlast its roll, as
// control/roll/cordon.cc and a host's memo now do. This writes those notes. It can be repeated.
Status note_abandoned_hooks(Store& store);

}  // namespace caravan

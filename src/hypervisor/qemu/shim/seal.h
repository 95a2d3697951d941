#pragma once

#include <sys/types.h>

namespace caravan::qemu {

// Both act on every thread of this process, for good. If they fail, errno says why.

// Gives up root, for a user and a group of this number.
bool become_user(uid_t user);
// From now on it can use its own memory, threads and descriptors, and can name nothing else: no
// path, no address and no other process.
bool filter_system_calls();

}  // namespace caravan::qemu

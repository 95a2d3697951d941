#pragma once

namespace caravan {

// How a migration ends. It is written to etcd once, and ownership of the whole group follows from
// it.
enum class Outcome { kCommit, kAbort };

}  // namespace caravan

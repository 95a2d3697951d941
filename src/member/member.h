#pragma once

// A member of the registry, as a process: the server, and behind it an etcd that is its child.
//
//   guard ──▶ etcd starts ──▶ it has caught up ──▶ the server answers, and upkeep runs
//     ▲            │
//     └────────────┘ if etcd fails on its folder: it takes a new seat, once the others work

#include <csignal>

#include "base/status.h"
#include "member/options.h"

namespace caravan::member {

// Serves until one of `endings` comes, or its etcd ends. Call it on the main thread, with those
// signals held.
Status run_member(const Options& options, const sigset_t& endings);

}  // namespace caravan::member

#pragma once

// What the registry does for a host that saves its VMs to its disk, or is shutting down.

#include <span>
#include <string>
#include <vector>

#include "proto/calls.pb.h"
#include "registry/entries.h"
#include "registry/store.h"

namespace caravan {

// Uses up the saves of these VMs: each whose record is still as given goes into the next epoch, so
// that no other copy of that save is ever cleared. Gives the records of those that are in that
// epoch now. They include any that an earlier agent has raised, so read the records first.
Result<std::vector<records::Vm>> spend_saves(Store& store, const Incarnation& self,
                                             std::span<const records::Vm> vms);

// The neighbours that take VMs, the roomiest first, each with those of the host's VMs that no rule
// keeps from it.
Result<std::vector<calls::Refuge>> find_refuges(Store& store, const std::string& host);

}  // namespace caravan

#pragma once

#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "registry/records/entries.h"
#include "registry/store/store.h"

namespace caravan {

// Uses up the saves of these VMs (P13): each whose record is still as given goes into the next
// epoch, so that no other copy of that save is ever cleared. Gives the records of those that are in
// that epoch now. They include any that an earlier agent has raised, so read the records first.
Result<std::vector<records::Vm>> spend_saves(Store& store, const Incarnation& self,
                                             std::span<const records::Vm> vms);

}  // namespace caravan

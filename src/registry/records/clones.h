#pragma once

// A machine's clone can have its disk and its address, and then looks like that machine after a
// power cut. But replies to the address still go to the original, so the clone must call from
// another. Only a member sees that.

#include <string_view>

#include "proto/records.pb.h"
#include "registry/store/store.h"

namespace caravan {

// These come before and after a registration. `peer` is the caller's address, as gRPC gives it.

// FAILED_PRECONDITION if the host has VMs, its last agent was in another network and called from
// its own address, and this one claims that address without calling from it.
Status check_not_a_clone(Store& store, const records::Host& agent, std::string_view peer);
Status note_origin(Store& store, const records::Host& agent, std::string_view peer);

}  // namespace caravan

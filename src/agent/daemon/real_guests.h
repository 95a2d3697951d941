#pragma once

// Lets whoever plans a move learn which hosts can run a real guest, without offering it to them.

#include "hypervisor/hypervisor.h"
#include "proto/model.pb.h"

namespace caravan {

// With their names, pages and `boot`.
api::Census list_real_guests(const Hypervisor& host);

// Adds `name` to the `refused_by` of those that this host could not run. It may release the lock.
api::Census check_guests(Hypervisor& host, const std::string& name, api::Census guests);

}  // namespace caravan

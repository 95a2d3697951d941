#pragma once

// A write that has failed may have recorded new VMs all the same. Those records would keep the
// names, and show VMs that were never made as lost. Call everything here without the lock.

#include <vector>

#include "agent/host/host.h"

namespace caravan {

// Removes the records. If etcd is away, that goes on in the background, and they are noted in the
// host's folder for its next agent. It fails if they could be neither removed nor noted.
Status take_back_records(Host& host, const std::vector<records::Vm>& records);
// For a new agent. It fails only if etcd is away, and may then be called again. Notes that
// cannot be read yet are tried again in the background.
Status take_back_noted_records(Host& host);

}  // namespace caravan

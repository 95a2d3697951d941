#pragma once

#include <algorithm>

#include "proto/model.pb.h"

namespace caravan {

// `committed_vms` also names VMs that a commit gave to a destination which was never heard to run
// them. This leaves those out, for whatever counts the VMs that have moved.
inline api::Migration with_only_arrived(api::Migration status) {
  auto& vms = *status.mutable_committed_vms();
  for (const auto* names :
       {&status.quarantined_vms(), &status.resolved_vms(), &status.missing_vms()}) {
    for (const std::string& name : *names)
      vms.erase(std::remove(vms.begin(), vms.end(), name), vms.end());
  }
  return status;
}

}  // namespace caravan

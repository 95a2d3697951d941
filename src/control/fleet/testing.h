#pragma once

// For tests only.

#include <string>

#include "base/ids.h"
#include "proto/model.pb.h"

namespace caravan {

// A ready host of 1,000 frames.
inline api::Host host_with(const std::string& name, uint64_t frames_used,
                           const std::string& site = "oslo") {
  api::Host host;
  host.set_name(name);
  (*host.mutable_labels())["site"] = site;
  host.set_memory_cap_bytes(1000 * kPageBytes);
  host.set_frames_used(frames_used);
  host.set_vms(frames_used / 100);
  return host;
}

}  // namespace caravan

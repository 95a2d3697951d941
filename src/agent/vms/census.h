#pragma once

#include <vector>

#include "hypervisor/hypervisor.h"
#include "proto/model.pb.h"

namespace caravan {

// Finds who shares what on a host, and what has leaked, while the host carries on.
//
// Its walks yield, so they see no single instant: a frame may be mapped behind their back, and look
// unmapped. That cannot last, so a frame counts as leaked only when two censuses in a row find it
// unmapped in the same life. A Recount is exact at once, but finds no sharing.
class Census {
 public:
  explicit Census(Hypervisor& host) : host_(host) {}

  // With the lock, and one at a time.
  api::Census take();

 private:
  Hypervisor& host_;
  std::vector<FrameIdentity> suspects_;  // In order of their frames.
};

// A group's footprint: its pools have only the frames that it maps. With the lock.
api::Census survey(Hypervisor& host, const std::vector<std::shared_ptr<Vm>>& group);

}  // namespace caravan

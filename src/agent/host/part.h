#pragma once

#include "base/status.h"
#include "proto/agent.pb.h"

namespace caravan {

// Something that an agent does beside running VMs. The agent asks the same few things of each of
// its parts, in the order of `Host::parts`, and never with the host's lock.
class Part {
 public:
  virtual ~Part() = default;

  // Takes up what the last agent left. It comes after the VMs have been reconciled with the
  // registry and before the first call, and is repeated for as long as it gives UNAVAILABLE.
  virtual Status recover() { return ok(); }
  // Starts its threads, once the agent takes calls.
  virtual void start() {}
  // The agent has been told to end, and takes no more VMs. It goes on when this returns.
  virtual void wind_up() {}
  // An audit has failed, so this host's memory may be bad. Mends what it can, and says what it
  // found.
  virtual std::vector<std::string> scrub() { return {}; }

  // A drain has begun, so `add_kept` will soon be asked. It must not block.
  virtual void expect_emptying() {}

  // These two may be asked at any time, also before `recover`, and must not block.
  virtual void describe(api::Host& /*host*/) const {}
  // No names means all.
  virtual void describe(const api::Names& /*names*/, api::VmList& /*vms*/) const {}
  // Adds what would be lost if the machine were switched off now.
  virtual void add_kept(api::Emptiness& /*kept*/) {}
};

}  // namespace caravan

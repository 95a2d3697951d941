#pragma once

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "base/environment.h"
#include "hypervisor/memory/frame_store.h"
#include "hypervisor/vm.h"

namespace caravan {

// Leaves a host with one frame for each page of a template, however many parties brought it at
// once.
//
// It walks the table of each VM once, when that has become a resident. A resident has passed its
// audit, so the claims on its frames are accepted. Where the page has a frame already, with the
// same bytes, the VM is given that one in place of its own, unless it is `mapped_by_kernel`.
//
// Call it with the host's lock, which it never releases.
class TemplateMerger {
 public:
  TemplateMerger(FrameStore& store, Environment& environment)
      : store_(store), environment_(environment) {}

  static bool is_due(const Vm& vm);
  // All that are due, in place of those that it had.
  void take_on(const std::vector<std::shared_ptr<Vm>>& vms);
  // Does a slice, and returns whether more can be done right now.
  bool merge_some();

 private:
  // Frames that a guest no longer maps. It ran while they were replaced, and may still be reading
  // one.
  struct Replaced {
    Replaced(const std::shared_ptr<Vm>& vm, FrameStore& store) : vm(vm), pins(store) {}
    std::weak_ptr<Vm> vm;
    Pins pins;
  };

  // Call it under a Vm::Stop, which the guest will end by itself if this agent freezes or dies.
  bool stops_at_once(Vm& vm);
  // False if the guest is slow to stop.
  bool merge_slice(const std::shared_ptr<Vm>& guest);

  FrameStore& store_;
  Environment& environment_;
  std::deque<std::weak_ptr<Vm>> due_;
  std::list<Replaced> replaced_;
};

}  // namespace caravan

#include "hypervisor/simulated/output.h"

namespace caravan {

void SimulatedOutput::redirect(std::optional<Endpoint> to) {
  control_.moved_to = to ? to->pack() : 0;
  if (to) execution_.ring();
}

void SimulatedOutput::seal() {
  sealed_.push_back(waiting());
  ++control_.checkpoints_taken;
}

void SimulatedOutput::release() {
  ++control_.checkpoints_acknowledged;
  if (sealed_.front()) execution_.ring();
  sealed_.pop_front();
}

void SimulatedOutput::release_all() {
  control_.checkpoints_acknowledged = ControlBlock::kUnlimited;
  sealed_.clear();
  execution_.ring();
}

void SimulatedOutput::discard() {
  ++control_.discards;
  ++control_.checkpoints_taken;  // Past the open batch too.
  sealed_.clear();
  hold();
  execution_.ring();
}

}  // namespace caravan

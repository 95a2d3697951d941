#include "hypervisor/process/output.h"

namespace caravan {

void ProcessOutput::redirect(Endpoint to, Instant until) {
  const bool lapsed = execution_.has_passed(control_.moved_until.exchange(until));
  if (control_.moved_to.exchange(control_.moved_to_ipv6.word_for(to)) == 0 || lapsed)
    execution_.ring();
}

std::optional<PageNumber> ProcessOutput::awaited_page() const {
  if (control_.client_faults.count == 0) return std::nullopt;
  return control_.client_faults.pages.front();
}

void ProcessOutput::seal() {
  sealed_.push_back(waiting());
  ++control_.checkpoints_taken;
}

void ProcessOutput::release() {
  ++control_.checkpoints_acknowledged;
  if (sealed_.front()) execution_.ring();
  sealed_.pop_front();
}

void ProcessOutput::release_all() {
  control_.checkpoints_acknowledged = ControlBlock::kUnlimited;
  sealed_.clear();
  execution_.ring();
}

void ProcessOutput::discard() {
  ++control_.discards;
  ++control_.checkpoints_taken;  // Past the open batch too.
  sealed_.clear();
  hold();
  execution_.ring();
}

void ProcessOutput::retract(Endpoint to) {
  control_.retraction = 0;
  control_.retracted_after = control_.checkpoints_acknowledged.load();
  control_.retracted_to = control_.retracted_to_ipv6.word_for(to);
  control_.retraction = control_.discards + 1;
  discard();
}

}  // namespace caravan

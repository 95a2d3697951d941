#pragma once

#include <deque>

#include "hypervisor/output.h"
#include "hypervisor/simulated/agent_area.h"
#include "hypervisor/simulated/execution.h"

namespace caravan {

// A simulated guest holds its own replies, and answers -MOVED by itself.
class SimulatedOutput final : public Output {
 public:
  SimulatedOutput(const GuestRegion& region, const SimulatedExecution& execution)
      : area_(AgentArea::of(region)), control_(region.control()), execution_(execution) {}

  Endpoint address() const override { return Endpoint::unpack(area_.address); }
  void redirect(Endpoint to, Instant until) override;
  void stop_redirecting() override { control_.moved_to = 0; }
  bool redirected() const override { return control_.moved_to != 0; }
  std::optional<PageNumber> awaited_page() const override;

  void hold() override { control_.checkpoints_acknowledged = control_.checkpoints_taken.load(); }
  bool waiting() const override { return control_.checkpoint_wanted > control_.checkpoints_taken; }
  void set_polled(bool polled) override { control_.polled = polled; }
  void seal() override;
  void release() override;
  void release_all() override;
  void discard() override;
  void retract(Endpoint to) override;

 private:
  const AgentArea& area_;
  ControlBlock& control_;
  const SimulatedExecution& execution_;
  std::deque<bool> sealed_;  // Whether each batch has a reply, and so is worth a ring.
};

}  // namespace caravan

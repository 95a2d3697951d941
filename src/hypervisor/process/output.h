#pragma once

#include <deque>

#include "hypervisor/output.h"
#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/execution.h"

namespace caravan {

// A guest's process holds its own output, and redirects clients by itself.
class ProcessOutput final : public Output {
 public:
  ProcessOutput(const GuestRegion& region, const ProcessExecution& execution)
      : region_(region), control_(region.control()), execution_(execution) {}

  Endpoint address() const override { return AgentArea::address_of(region_); }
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
  const GuestRegion& region_;
  ControlBlock& control_;
  const ProcessExecution& execution_;
  std::deque<bool> sealed_;  // Whether each batch has a reply, and so is worth a ring.
};

}  // namespace caravan

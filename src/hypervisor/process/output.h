#pragma once

#include "hypervisor/output.h"
#include "hypervisor/process/agent_area.h"
#include "hypervisor/process/execution.h"

namespace caravan {

// A guest's process redirects clients by itself.
class ProcessOutput final : public Output {
 public:
  ProcessOutput(const GuestRegion& region, const ProcessExecution& execution)
      : region_(region), control_(region.control()), execution_(execution) {}

  Endpoint address() const override { return AgentArea::address_of(region_); }
  void redirect(Endpoint to, Span span) override;
  void redirect_now() override;
  Instant redirects_until() const override;
  void prolong_redirect(Instant until) override;
  void stop_redirecting() override { control_.moved_to = control_.may_move_to = 0; }
  bool redirected() const override { return control_.moved_to != 0 || control_.may_move_to != 0; }

 private:
  const GuestRegion& region_;
  ControlBlock& control_;
  const ProcessExecution& execution_;
};

}  // namespace caravan

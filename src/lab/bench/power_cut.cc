#include "lab/bench/power_cut.h"

#include <algorithm>
#include <csignal>

namespace caravan {

PowerCut::PowerCut(const Testbed& testbed, Instant at)
    : thread_([this, &testbed, at] {
        const auto reaches = [&](Instant time) {
          return !called_off_.WaitForNotificationWithTimeout(absl::FromChrono(time - Clock::now()));
        };
        constexpr Duration kCountingTime = 100ms;
        if (!reaches(at - kCountingTime)) return;
        Result<StepCounts> steps = count_steps(testbed, /*moving=*/true);
        if (!reaches(at)) return;
        last_steps_ = std::move(steps);
        begun_ = true;
        ::kill(-testbed.source().pid, SIGKILL);
      }) {}

std::optional<Result<StepCounts>> PowerCut::call_off() {
  if (thread_.joinable()) {
    called_off_.Notify();
    thread_.join();
  }
  return last_steps_;
}

Status count_survivors(const Testbed& testbed, const api::Migration& last, Survival& survival) {
  ASSIGN_OR_RETURN(const Testbed::Vms vms, testbed.list_vms());
  for (const std::string& name : last.vms()) {
    const bool saved = vms.contains(name) && vms.at(name).host() == testbed.destination().name();
    (saved ? survival.saved : survival.lost).push_back(name);
    if (!saved && std::ranges::count(survival.called_in_time, name) > 0)
      survival.called_in_time_and_lost.push_back(name);
  }
  const auto betrayed = std::ranges::find_first_of(survival.lost, last.committed_vms());
  if (betrayed == survival.lost.end()) return ok();
  return error(Code::kDataLoss, "{} was reported as moved, and has died with the source",
               *betrayed);
}

}  // namespace caravan

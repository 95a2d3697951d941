#pragma once

#include "migration/policy/situation.h"

namespace caravan::policy {

struct Pace {
  double pages_per_s = 0;  // Of the link, over the last few seconds.
  Duration registry_round_trip{};
};

// How long it will be until each guest has committed, if the DeadlinePlanner leads them. It errs on
// the late side, since an operator counts on a VM that is called in time.
PerGuest<Duration> times_to_commit(const Situation& now, const Pace& pace);

}  // namespace caravan::policy

#include "migration/policy/throttle.h"

#include <algorithm>

namespace caravan {

void Throttle::apply(std::optional<double> pages_per_s, Instant now) {
  slowed_ = 0;
  if (!pages_per_s) {
    if (!std::exchange(last_applied_, std::nullopt)) return;
    for (const auto& vm : group_) vm->set_dirty_limit(ControlBlock::kUnlimited);
    return;
  }
  if (!last_applied_) std::ranges::fill(credit_, 0);
  const double elapsed_s = to_seconds(now - std::exchange(last_applied_, now).value_or(now));

  // What a guest has no room to save goes to those that have.
  const double most =
      std::max(4.0, *pages_per_s * to_seconds(50ms) / static_cast<double>(group_.size()));
  const auto wanting = std::ranges::count_if(credit_, [&](double credit) { return credit < most; });
  for (const GuestIndex guest : group_.indexes()) {
    double& credit = credit_[guest];
    if (credit < most)
      credit = std::min(most, credit + *pages_per_s * elapsed_s / static_cast<double>(wanting));
    Vm& vm = *group_[guest];
    const uint64_t dirtied = vm.control().pages_dirtied;
    if (dirtied >= vm.control().dirty_limit) ++slowed_;
    vm.set_dirty_limit(dirtied + static_cast<uint64_t>(std::max(credit, 0.0)));
  }
}

}  // namespace caravan

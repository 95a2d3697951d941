#include "migration/homecoming.h"

namespace caravan {
namespace {

// A client that is between two requests has this long to make the next on the same connection.
constexpr Duration kLinger = 2s;
static_assert(kLongestLease < kLinger);

}  // namespace

void Homecoming::end_copy(GuestIndex guest) {
  Vm& vm = *destination_.group()[guest];
  if (!borrower_.was_handed_over(guest) || !destination_.link_up())
    return destination_.host().destroy(vm);
  const Instant now = destination_.now();
  destination_.host().retire(vm);
  vm.execution().set_expiry(now + kLinger);
  leaving_[guest] = {borrower_.turn_away_at(guest),
                     now + destination_.lease() - borrower_.pulse(guest).silent_for()};
  attend(guest);
}

void Homecoming::tick() {
  for (auto next = leaving_.begin(); next != leaving_.end();) attend((next++)->first);
}

void Homecoming::attend(GuestIndex guest) {
  const auto found = leaving_.find(guest);
  if (found == leaving_.end() || !advance(guest, found->second)) return;
  leaving_.erase(found);
  if (over()) destination_.wake(Duty::kAttend);
}

bool Homecoming::advance(GuestIndex guest, Leaving& leaving) {
  const Vm& vm = *destination_.group()[guest];
  const Instant now = destination_.now();
  if (!vm.alive() || (leaving.told && vm.execution().has_shown_life())) return true;
  if (!leaving.told && vm.stopped() && borrower_.settle_last_replies(guest)) {
    vm.output().redirect(importer_.home_of(guest), now + kLinger);
    vm.execution().ask_for_life(/*wake=*/true);
    leaving.told = true;
  }
  if (now < leaving.life_by &&
      (leaving.told || (destination_.link_up() && now < leaving.receipt_by)))
    return false;
  vm.execution().kill();
  return true;
}

}  // namespace caravan

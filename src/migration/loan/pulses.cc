#include "migration/loan/pulses.h"

#include <algorithm>

#include "base/units.h"

namespace caravan {

using namespace protocol;

// A guest that is silent is watched even after its loan, since it is not lent again meanwhile.
void Pulses::tick() {
  using namespace destination_loan;
  const Facts& facts = protocol_.state().facts;
  const Instant now = destination_.now();
  const Duration lease = destination_.lease();
  for (const GuestIndex guest : group_.indexes()) {
    if (!is<Borrowed, Returning, Revoking>(protocol_.loan(guest)) && !silent_.contains(guest))
      continue;
    borrower_.check_life(guest, now);
    listen(guest);
    const Duration silence = borrower_.pulse(guest).silent_for();
    if (silence == 0s) silent_.erase(guest);
    if (silence > lease) silent_.insert(guest);
    // The clients that were sent to it are let go only when its process is ended.
    if (silence > kStuckLimit && !facts.trouble) {
      const Terms& terms = destination_.terms();
      destination_.tell(GiveUp{
          fmt::format("VM {} has shown no life on {} for {}; see whether its process is frozen",
                      terms.name(guest), terms.destination, format_duration(kStuckLimit))});
    }
  }
  tell_answers();
  if (!std::ranges::equal(silent_, facts.signs.silent))
    destination_.tell(Silent{{silent_.begin(), silent_.end()}});
}

Status Pulses::hear(const wire::Heartbeat& heartbeat) {
  const Instant answered_at = destination_.now() - destination_.unanswered_for();
  std::set<GuestIndex> held;
  for (const uint32_t index : heartbeat.guests_held()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(index));
    held.insert(guest);
  }
  for (const GuestIndex guest : held) {
    if (!silent_.contains(guest) || group_[guest]->execution().has_shown_life()) continue;
    destination_.tell(Held{Guests(held.begin(), held.end()), answered_at + destination_.lease(),
                           guest, borrower_.pulse(guest).silent_for()});
  }
  return ok();
}

void Pulses::call(GuestIndex guest) {
  borrower_.pulse(guest).demand(group_[guest]->execution(), destination_.now());
  called_.insert(guest);
  answered_.erase(guest);
}

void Pulses::listen(GuestIndex guest) {
  if (!called_.contains(guest) || !borrower_.pulse(guest).answered(group_[guest]->execution()))
    return;
  called_.erase(guest);
  if (contains(protocol_.state().facts.signs.unanswered, guest)) answered_.insert(guest);
  if (called_.empty() && !answered_.empty()) destination_.wake(Duty::kWork);
  importer_.note_life(guest);
}

void Pulses::tell_answers() {
  if (answered_.empty()) return;
  Answered answered{{answered_.begin(), answered_.end()}};
  answered_.clear();
  destination_.tell(std::move(answered));
  destination_.wake(Duty::kAttend);
}

void Pulses::forget(GuestIndex guest) {
  silent_.erase(guest);
  called_.erase(guest);
}

}  // namespace caravan

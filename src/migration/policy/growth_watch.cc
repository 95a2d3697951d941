#include "migration/policy/growth_watch.h"

#include <algorithm>

namespace caravan {

void GrowthWatch::describe(wire::Offer& offer) {
  for (const GuestIndex guest : group_.indexes()) {
    const Vm& vm = *group_[guest];
    once_shared_.push_back(vm.memory().pages() - sender_.backlog(guest).size() + vm.splits());
    *offer.add_growth() = growth(guest);
    offer.set_splits_per_s(offer.splits_per_s() + vm.splits_per_s());
    offer_.add_guests()->set_pages(vm.memory().pages());
  }
  offer_.set_frames(offer.frames());
  *offer_.mutable_growth() = offer.growth();
}

wire::Growth GrowthWatch::growth(GuestIndex guest) const {
  return growth_of(group_[guest]->splits_per_s(), group_[guest]->splits(), once_shared_[guest]);
}

void GrowthWatch::accepted(const wire::Capacity& capacity) { capacity_ = capacity; }

Status GrowthWatch::check_offer(double link_pages_per_s, const std::string& host) const {
  return check_growth(prospect_of(offer_, capacity_, link_pages_per_s), host);
}

Status GrowthWatch::check_copy(const wire::Capacity& room, double link_pages_per_s,
                               const std::string& host) {
  constexpr int kWarningsToBelieve = 4;
  best_pages_per_s_ = std::max(best_pages_per_s_, link_pages_per_s);
  Prospect prospect{.spare_frames = room.free_frames(),
                    .seconds = static_cast<double>(sender_.frames_left()) / best_pages_per_s_,
                    .frames_saved_by_sharing =
                        prospect_of(offer_, capacity_, best_pages_per_s_).frames_saved_by_sharing,
                    .residents = {room.residents().begin(), room.residents().end()}};
  // A lent guest splits nothing here, so its rate fades and it drops out of the forecast.
  for (const GuestIndex guest : group_.indexes()) prospect.group.push_back(growth(guest));
  const Status fits = check_growth(prospect, host);
  warnings_ = fits.ok() ? 0 : warnings_ + 1;
  return warnings_ < kWarningsToBelieve ? ok() : fits;
}

}  // namespace caravan

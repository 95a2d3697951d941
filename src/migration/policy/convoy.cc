#include "migration/policy/convoy.h"

#include <algorithm>

namespace caravan::policy {

std::shared_ptr<Convoy::Member> Convoy::join() {
  std::erase_if(joined_, [](const auto& member) { return member.expired(); });
  auto member = std::make_shared<Member>();
  joined_.push_back(member);
  return member;
}

std::vector<std::shared_ptr<const Convoy::Member>> Convoy::members() const {
  std::vector<std::shared_ptr<const Member>> members;
  for (const auto& each : joined_) {
    if (auto member = each.lock()) members.push_back(std::move(member));
  }
  return members;
}

double Convoy::frames_ahead(const Member& self, int64_t priority) const {
  double ahead = 0;
  bool earlier = true;
  for (const auto& member : members()) {
    if (member.get() == &self) {
      earlier = false;
      continue;
    }
    for (const auto& [theirs, frames] : member->frames) {
      if (theirs > priority || (theirs == priority && earlier)) ahead += frames;
    }
  }
  return ahead;
}

bool Convoy::counted() const { return std::ranges::all_of(members(), &Member::counted); }

std::optional<double> Convoy::pages_per_s() const {
  std::optional<double> least;
  for (const auto& member : members()) {
    if (member->pages_per_s && (!least || member->pages_per_s < least)) least = member->pages_per_s;
  }
  return least;
}

}  // namespace caravan::policy

#include "migration/policy/order.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

namespace caravan::policy {
namespace {

using Guests = std::vector<GuestIndex>;

class Queue {
 public:
  explicit Queue(const Sharing& sharing)
      : sharing_(sharing), family_(families(sharing)), brought_(sharing.pools.size()) {}

  void append(Guests equals) {
    for (std::optional<GuestIndex> begun; !equals.empty();) {
      const GuestIndex next = cheapest(equals, begun);
      for (const auto& [pool, frames] : sharing_.guests[next].draws)
        brought_[pool] = std::max(brought_[pool], frames);
      std::erase(equals, next);
      order_.push_back(next);
      begun = family_[next];
    }
  }
  const Guests& order() const { return order_; }

 private:
  struct Mean {
    double sum = 0;
    double count = 0;
  };

  GuestIndex cheapest(const Guests& equals, std::optional<GuestIndex> family_begun) const {
    std::vector<double> users(brought_.size());
    for (const GuestIndex guest : equals) {
      for (const Sharing::Draw& draw : sharing_.guests[guest].draws) ++users[draw.pool];
    }
    PerGuest<double> costs(family_.size());
    PerGuest<Mean> of_family(family_.size());
    for (const GuestIndex guest : equals) {
      double& cost = costs[guest] = static_cast<double>(sharing_.guests[guest].private_frames);
      for (const auto& [pool, frames] : sharing_.guests[guest].draws)
        cost += static_cast<double>(frames - std::min(frames, brought_[pool])) / users[pool];
      const double weight = 1 + sharing_.guests[guest].growth * static_cast<double>(family_.size());
      of_family[family_[guest]].sum += cost;
      of_family[family_[guest]].count += weight;
      cost /= weight;
    }
    return std::ranges::min(equals, {}, [&](GuestIndex guest) {
      const Mean& mean = of_family[family_[guest]];
      return std::tuple(family_[guest] != family_begun, mean.sum / mean.count, costs[guest]);
    });
  }

  const Sharing& sharing_;
  const PerGuest<GuestIndex> family_;
  std::vector<uint64_t> brought_;  // Of each pool, by the guests in `order_`.
  Guests order_;
};

}  // namespace

PerGuest<GuestIndex> families(const Sharing& sharing) {
  PerGuest<GuestIndex> family;
  std::map<uint32_t, GuestIndex> first_users;
  for (const GuestIndex guest : sharing.guests.indexes()) {
    family.push_back(guest);
    for (const Sharing::Draw& draw : sharing.guests[guest].draws) {
      if (sharing.pools[draw.pool].is_template) continue;
      const GuestIndex mine = family[guest];
      const GuestIndex theirs = family[first_users.try_emplace(draw.pool, guest).first->second];
      if (mine != theirs)
        std::ranges::replace(family, std::max(mine, theirs), std::min(mine, theirs));
    }
  }
  return family;
}

Guests order_of_turns(const Sharing& sharing) {
  std::map<int64_t, Guests, std::greater<>> by_priority;
  for (const GuestIndex guest : sharing.guests.indexes())
    by_priority[sharing.guests[guest].priority].push_back(guest);
  Queue queue(sharing);
  for (const auto& [priority, equals] : by_priority) queue.append(equals);
  return queue.order();
}

}  // namespace caravan::policy

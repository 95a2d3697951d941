#include "control/fleet/schedule.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include "control/client/hosts.h"
#include "control/fleet/placement.h"

namespace caravan {
namespace {

using api::RollHost;

// If a site's emptiest few hosts fit nowhere, its fuller ones will not either.
constexpr size_t kLookAhead = 8;

struct Member {
  const api::Host* host;
  const RollHost* progress;  // A host that is not in the roll counts as done.

  const std::string& name() const { return host->name(); }
  bool in_roll() const { return !progress->name().empty(); }
  bool is(RollHost::Step step) const { return progress->step() == step; }
  bool has_failed_towards(const Member& other) const {
    return progress->failed_attempts() > 0 && progress->destination() == other.name();
  }
};

class Site {
 public:
  explicit Site(const RuleMap& rules) : rules_(&rules) {}

  void add(Member member, bool receiving, int64_t now_ms) {
    const api::Host& host = *member.host;
    if (awaits_refill(*member.progress)) lodgers_.push_back(member);
    if (is_under_way(*member.progress)) return note_under_way(is_moving(*member.progress));
    if (receiving || host.state() == api::Host::UNREACHABLE) return;
    if (host.state() == api::Host::READY)
      (host.vms() == 0 && member.is(RollHost::DONE) ? spares_ : occupied_).push_back(member);
    if (!member.is(RollHost::PENDING)) return;
    through_ = false;
    if (member.progress->retry_unix_ms() <= now_ms) {
      due_.push_back(member);
    } else if (host.vms() == 0) {
      idle_ = false;  // It may yet become a spare.
    }
  }

  // Empty hosts come first. Then the fullest do, since each leaves a spare of its own size, which
  // the rest fit on.
  void sort() {
    std::ranges::stable_sort(due_, {}, [](const Member& due) {
      return std::pair(due.host->vms() > 0, due.host->vms() > 0 ? ~due.host->frames_used() : 0);
    });
  }

  size_t hosts_due() const { return due_.size(); }
  uint32_t drains() const { return drains_; }

  std::optional<Turn> take_turn() {
    std::optional<Turn> turn = along_a_chain();
    if (!turn && idle_) turn = through_ ? refill() : without_a_spare();
    if (!turn) return turn;
    for (std::vector<Member>* const members : {&due_, &spares_, &occupied_}) {
      std::erase_if(*members, [&](const Member& each) {
        return each.name() == turn->host || each.name() == turn->destination;
      });
    }
    note_under_way(true);
    return turn;
  }

 private:
  void note_under_way(bool moving) {
    idle_ = false;
    drains_ += moving ? 1 : 0;
  }

  // A spare to which a drain has failed gets one more try, if there is nothing else to wait for.
  std::optional<Turn> along_a_chain() const {
    for (const Member& due : due_) {
      if (due.host->vms() == 0) return Turn{due.name()};
      const bool forgiving = idle_ && due.progress->failed_attempts() == 1;
      if (const Member* to = best_for(due, spares_, forgiving)) return Turn{due.name(), to->name()};
    }
    return std::nullopt;
  }

  // Of the two groups, the one that will have moved less is the one to leave again.
  std::optional<Turn> without_a_spare() const {
    for (const Member& due : due_ | std::views::reverse | std::views::take(kLookAhead)) {
      if (const Member* to = best_for(due, occupied_, /*forgiving=*/false))
        return Turn{due.name(), to->name(), to->is(RollHost::PENDING) ? to->name() : due.name()};
    }
    if (due_.empty()) return std::nullopt;
    return Turn{.host = due_.back().name(), .lodgers_of = due_.back().name()};
  }

  std::optional<Turn> refill() const {
    auto own = spares_ | std::views::filter(&Member::in_roll);
    if (lodgers_.empty() || own.empty()) return std::nullopt;
    const auto room = [](const Member& spare) { return free_bytes(*spare.host); };
    return Turn{.host = std::ranges::max_element(own, {}, room)->name(),
                .lodgers_of = lodgers_.front().name(),
                .kind = Turn::Kind::kRefill};
  }

  // A serviced host is better, and then one with fewer VMs, since those will move with the rest.
  const Member* best_for(const Member& due, const std::vector<Member>& hosts,
                         bool forgiving) const {
    if (hosts.empty()) return nullptr;
    const api::Census group = estimate_footprint(*due.host);
    const Member* best = nullptr;
    std::tuple<bool, bool, uint32_t, Rating> best_rating;
    for (const Member& to : hosts) {
      const bool has_failed = due.has_failed_towards(to);
      if (to.host == due.host || (has_failed && !forgiving) ||
          need_bytes(group, *to.host) > free_bytes(*to.host) ||
          (to.host->vms() > 0 && !rules_->why_barred(rules_->on(due.name()), to.name()).empty())) {
        continue;
      }
      const std::tuple rating(has_failed, !to.is(RollHost::DONE), to.host->vms(),
                              rate(group, *to.host, due.name()));
      if (best == nullptr || rating < best_rating)
        std::tie(best, best_rating) = std::pair(&to, rating);
    }
    return best;
  }

  const RuleMap* rules_;
  std::vector<Member> due_;
  std::vector<Member> spares_;    // Ready, empty and serviced.
  std::vector<Member> occupied_;  // The other ready ones.
  std::vector<Member> lodgers_;   // Those whose VMs wait for a refill.
  uint32_t drains_ = 0;
  bool idle_ = true;     // Nothing is going on that could yield a spare.
  bool through_ = true;  // No host that answers has yet to have its turn.
};

std::vector<Site> sites_of(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules,
                           int64_t now_ms) {
  static const RollHost kOutsider = [] {
    RollHost outsider;
    outsider.set_step(RollHost::DONE);
    return outsider;
  }();
  std::map<std::string_view, const RollHost*> members;
  std::set<std::string_view> receiving;
  for (const RollHost& member : roll.hosts()) {
    members[member.name()] = &member;
    if (member.step() == RollHost::DRAINING) receiving.insert(member.destination());
  }
  std::map<std::string_view, size_t> numbers;
  std::vector<Site> sites;
  for (const auto& [name, host] : fleet) {
    const auto [number, fresh] = numbers.try_emplace(site_of(host), sites.size());
    if (fresh) sites.emplace_back(rules);
    const RollHost* const progress = members.try_emplace(name, &kOutsider).first->second;
    sites[number->second].add({&host, progress}, receiving.contains(name), now_ms);
  }
  for (Site& site : sites) site.sort();
  return sites;
}

}  // namespace

std::vector<Turn> next_turns(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules,
                             int64_t now_ms) {
  const api::RollOptions& limits = roll.options();
  const int64_t slots =
      std::min(limits.max_parallel() - std::ranges::count_if(roll.hosts(), is_moving),
               most_unavailable(limits) - count_unavailable(roll));
  std::vector<Turn> turns;
  if (slots <= 0) return turns;

  // The site with the most left to do goes first, or it would still be at it when the rest are
  // done.
  std::vector<Site> sites = sites_of(roll, fleet, rules, now_ms);
  while (std::ssize(turns) < slots && !sites.empty()) {
    const auto site = std::ranges::max_element(sites, {}, &Site::hosts_due);
    const bool full = limits.max_per_site() > 0 && site->drains() >= limits.max_per_site();
    if (std::optional<Turn> turn = full ? std::nullopt : site->take_turn()) {
      turns.push_back(*std::move(turn));
    } else {
      sites.erase(site);
    }
  }
  return turns;
}

std::vector<Turn> upcoming_drains(api::Roll roll, const Fleet& fleet, const RuleMap& rules,
                                  int64_t now_ms) {
  api::RollOptions& limits = *roll.mutable_options();
  const uint32_t parallel = limits.max_parallel();
  limits.set_max_unavailable(count_unavailable(roll) + parallel);
  limits.set_max_parallel(std::ranges::count_if(roll.hosts(), is_moving) + parallel);
  std::vector<Turn> turns = next_turns(roll, fleet, rules, now_ms);
  std::erase_if(
      turns, [](const Turn& turn) { return turn.destination.empty() || !turn.lodgers_of.empty(); });
  return turns;
}

}  // namespace caravan

#include "control/fleet/schedule.h"

#include <algorithm>
#include <optional>
#include <queue>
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
  Site(const RuleMap& rules, const Surveys* surveys) : rules_(&rules), surveys_(surveys) {}

  void add(Member member, bool receiving, int64_t now_ms) {
    const api::Host& host = *member.host;
    if (awaits_refill(*member.progress)) lodgers_.push_back(member);
    if (is_under_way(*member.progress)) return note_under_way(is_moving(*member.progress));
    if (receiving || host.state() == api::Host::UNREACHABLE) return;
    if (takes_vms(host))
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

  // Whether it has added a turn, or hosts to survey.
  bool take_turn(Turns& next) {
    if (!to_survey_.empty()) return false;
    std::optional<Turn> turn = choose();
    std::ranges::copy(to_survey_, std::back_inserter(next.to_survey));
    if (!turn) return !to_survey_.empty();
    for (std::vector<Member>* const members : {&due_, &spares_, &occupied_}) {
      std::erase_if(*members, [&](const Member& each) {
        return each.name() == turn->host || each.name() == turn->destination;
      });
    }
    note_under_way(true);
    next.turns.push_back(*std::move(turn));
    return true;
  }

 private:
  void note_under_way(bool moving) {
    idle_ = false;
    drains_ += moving ? 1 : 0;
  }

  bool waits_for_surveys(const std::vector<Member>& members) {
    for (const Member& member : members) {
      if (surveys_ != nullptr && member.host->vms() > 0 && !surveys_->contains(member.name()))
        to_survey_.push_back(member.name());
    }
    return !to_survey_.empty();
  }

  // It has no guests if there is none.
  const api::Census& survey_of(const Member& member) const {
    const bool known = surveys_ != nullptr && surveys_->contains(member.name());
    return known ? surveys_->at(member.name()) : api::Census::default_instance();
  }

  api::Census group_of(const Member& member) const {
    const api::Census& survey = survey_of(member);
    return survey.guests().empty() ? estimate_footprint(*member.host) : survey;
  }

  // A drain that could be begun.
  struct Option {
    Turn turn;
    Headroom headroom;  // On the destination that has least.
    bool cramps = false;
  };

  // Spares of the host's own size may keep a few more templates, and that must not hold a roll up.
  Option option_for(const Member& due, const Member& to, const std::string& lodgers_of = "") const {
    constexpr double kAboutAsMuch = 0.75;
    const Headroom there = headroom_with(group_of(due), *to.host);
    return {{due.name(), to.name(), lodgers_of, Turn::Kind::kDrain, there.is_tight()},
            there,
            there.is_tight() && there.cover() < kAboutAsMuch * headroom_of(*due.host).cover()};
  }

  static void keep_roomier(std::optional<Option>& best, Option other) {
    if (!best || other.headroom.risk() < best->headroom.risk()) best = std::move(other);
  }

  // A host's figures count templates that no VM maps. So before a site waits or settles for little
  // room, its hosts are surveyed.
  std::optional<Turn> choose() {
    std::optional<Option> best = along_a_chain();
    if (best && !best->cramps) return best->turn;
    if (!spares_.empty() && waits_for_surveys(due_)) return std::nullopt;
    if (!idle_) return std::nullopt;
    if (through_) return refill();
    if (std::optional<Option> doubled = doubling_up()) keep_roomier(best, *std::move(doubled));
    if ((!best || best->turn.tight) && waits_for_surveys(due_)) return std::nullopt;
    if (best) return best->turn;
    if (due_.empty()) return std::nullopt;
    return Turn{.host = due_.back().name(), .lodgers_of = due_.back().name()};
  }

  // A spare to which a drain has failed gets one more try, if there is nothing else to wait for.
  std::optional<Option> along_a_chain() const {
    std::optional<Option> best;
    for (const Member& due : due_) {
      if (due.host->vms() == 0) return Option{{due.name()}};
      const bool forgiving = idle_ && due.progress->failed_attempts() == 1;
      const Member* const to = best_for(due, spares_, forgiving);
      if (to == nullptr) continue;
      Option option = option_for(due, *to);
      if (!option.cramps) return option;
      keep_roomier(best, std::move(option));
    }
    return best;
  }

  // Of the two groups, the one that will have moved less is the one to leave again.
  std::optional<Option> doubling_up() const {
    std::optional<Option> best;
    for (const Member& due : due_ | std::views::reverse | std::views::take(kLookAhead)) {
      const Member* const to = best_for(due, occupied_, /*forgiving=*/false);
      if (to == nullptr) continue;
      const bool stays = to->is(RollHost::PENDING) && !due.progress->has_lodgers();
      Option option = option_for(due, *to, stays ? to->name() : due.name());
      if (!option.turn.tight) return option;
      keep_roomier(best, std::move(option));
    }
    return best;
  }

  std::optional<Turn> refill() const {
    auto own = spares_ | std::views::filter(&Member::in_roll);
    if (lodgers_.empty() || own.empty()) return std::nullopt;
    const auto room = [](const Member& spare) { return free_bytes(*spare.host); };
    return Turn{.host = std::ranges::max_element(own, {}, room)->name(),
                .lodgers_of = lodgers_.front().name(),
                .kind = Turn::Kind::kRefill};
  }

  // A tight fit is worst. Otherwise a serviced host is better, and then one with fewer VMs, since
  // those will move with the rest.
  const Member* best_for(const Member& due, const std::vector<Member>& hosts,
                         bool forgiving) const {
    if (hosts.empty()) return nullptr;
    const api::Census group = group_of(due);
    const Member* best = nullptr;
    std::tuple<bool, uint32_t, bool, uint32_t, Rating> best_rating;
    for (const Member& to : hosts) {
      const bool has_failed = due.has_failed_towards(to);
      if (to.host == due.host || (has_failed && !forgiving) ||
          need_bytes(group, *to.host) > free_bytes(*to.host) ||
          (to.host->vms() > 0 && !rules_->why_barred(rules_->on(due.name()), to.name()).empty())) {
        continue;
      }
      const Headroom left = headroom_with(group, *to.host);
      const std::tuple rating(has_failed, left.is_tight() ? left.risk() : 0, !to.is(RollHost::DONE),
                              to.host->vms(), rate(group, *to.host, due.name()));
      if (best == nullptr || rating < best_rating)
        std::tie(best, best_rating) = std::pair(&to, rating);
    }
    return best;
  }

  const RuleMap* rules_;
  const Surveys* surveys_;  // Null if none can be had.
  std::vector<std::string> to_survey_;
  std::vector<Member> due_;
  std::vector<Member> spares_;    // Ready, empty and serviced.
  std::vector<Member> occupied_;  // The other ready ones.
  std::vector<Member> lodgers_;   // Those whose VMs wait for a refill.
  uint32_t drains_ = 0;
  bool idle_ = true;     // Nothing is going on that could yield a spare.
  bool through_ = true;  // No host that answers has yet to have its turn.
};

std::vector<Site> sites_of(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules,
                           int64_t now_ms, const Surveys* surveys) {
  static const RollHost kOutsider = [] {
    RollHost outsider;
    outsider.set_step(RollHost::DONE);
    return outsider;
  }();
  std::map<std::string_view, const RollHost*> members;
  std::set<std::string> receiving;
  for (const RollHost& member : roll.hosts()) {
    members[member.name()] = &member;
    if (member.step() == RollHost::DRAINING) receiving.insert(member.destination());
  }
  const Neighbourhoods neighbourhoods(fleet | std::views::values);
  std::map<Neighbourhoods::Key, size_t> numbers;
  std::vector<Site> sites;
  for (const auto& [name, host] : fleet) {
    const auto [number, fresh] = numbers.try_emplace(neighbourhoods.of(host), sites.size());
    if (fresh) sites.emplace_back(rules, surveys);
    const RollHost* const progress = members.try_emplace(name, &kOutsider).first->second;
    sites[number->second].add({&host, progress}, receiving.contains(name), now_ms);
  }
  for (Site& site : sites) site.sort();
  return sites;
}

}  // namespace

Turns next_turns(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules, int64_t now_ms,
                 const Surveys* surveys) {
  const api::RollOptions& limits = roll.options();
  int64_t slots = std::min(limits.max_parallel() - std::ranges::count_if(roll.hosts(), is_moving),
                           most_unavailable(limits) - count_unavailable(roll));
  Turns next;
  if (slots <= 0) return next;
  slots = std::min(slots, kMostTurnsAtOnce);

  // The site with the most left to do goes first, or it would still be at it when the rest are
  // done.
  std::vector<Site> sites = sites_of(roll, fleet, rules, now_ms, surveys);
  const auto comes_later = [](const Site* one, const Site* other) {
    return std::pair(one->hosts_due(), other) < std::pair(other->hosts_due(), one);
  };
  std::priority_queue<Site*, std::vector<Site*>, decltype(comes_later)> queue;
  for (Site& site : sites) queue.push(&site);
  while (slots > 0 && !queue.empty()) {
    Site* const site = queue.top();
    queue.pop();
    const bool full = limits.max_per_site() > 0 && site->drains() >= limits.max_per_site();
    if (full || !site->take_turn(next)) continue;
    --slots;
    queue.push(site);
  }
  return next;
}

std::vector<Turn> upcoming_drains(api::Roll roll, const Fleet& fleet, const RuleMap& rules,
                                  int64_t now_ms) {
  api::RollOptions& limits = *roll.mutable_options();
  const uint32_t parallel = limits.max_parallel();
  limits.set_max_unavailable(count_unavailable(roll) + parallel);
  limits.set_max_parallel(std::ranges::count_if(roll.hosts(), is_moving) + parallel);
  std::vector<Turn> turns = next_turns(roll, fleet, rules, now_ms).turns;
  std::erase_if(
      turns, [](const Turn& turn) { return turn.destination.empty() || !turn.lodgers_of.empty(); });
  return turns;
}

}  // namespace caravan

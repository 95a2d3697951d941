#include "control/roll/schedule.h"

#include <algorithm>
#include <optional>
#include <queue>
#include <ranges>
#include <set>

#include "base/ids.h"
#include "control/client/hosts.h"
#include "control/roll/cordon.h"
#include "plan/placement.h"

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
  bool stays_cordoned() const {
    return host->state() == api::Host::CORDONED && !has_only_a_rolls_cordon(*host);
  }
  bool has_failed_towards(const Member& other) const {
    return progress->failed_attempts() > 0 && progress->destination() == other.name();
  }
};

// What all sites go by.
struct Givens {
  const api::Roll& roll;
  const Fleet& fleet;
  const RuleMap& rules;
  const Surveys* surveys;  // Null if none can be had.
  const MixFinder& find_mixes;
  const std::set<std::string> failed = failed_refills(roll);
};

class Site {
 public:
  explicit Site(const Givens& givens) : givens_(&givens) {}

  void add(Member member, bool receiving, int64_t now_ms) {
    const api::Host& host = *member.host;
    hosts_.push_back(member);
    if (is_under_way(*member.progress)) return note_under_way(is_moving(*member.progress));
    if (receiving || host.state() == api::Host::UNREACHABLE) return;
    if (takes_vms(host))
      (host.vms() == 0 && member.is(RollHost::DONE) ? spares_ : occupied_).push_back(member);
    has_returned_ |= member.in_roll() && member.is(RollHost::DONE);
    if (!member.is(RollHost::PENDING)) return;
    through_ = false;
    if (member.progress->retry_unix_ms() <= now_ms) {
      due_.push_back(member);
    } else if (host.vms() == 0) {
      idle_ = false;  // It may yet become a spare.
    }
  }

  // Empty hosts come first. Then the fullest do, since each leaves a spare of its own size, which
  // the rest fit on. One that leaves none comes last, if it will fit on any that is left by then.
  void sort() {
    uint64_t least_bytes = UINT64_MAX;
    for (const Member& due : due_) {
      if (due.host->vms() > 0 && !due.stays_cordoned())
        least_bytes = std::min(least_bytes, due.host->memory_cap_bytes());
    }
    std::ranges::stable_sort(due_, {}, [&](const Member& due) {
      if (due.host->vms() == 0) return std::pair(0, uint64_t{0});
      const bool last = due.stays_cordoned() && due.host->frames_used() * kPageBytes <= least_bytes;
      return std::pair(last ? 2 : 1, ~due.host->frames_used());
    });
  }

  // From now on, no turn may take another host out of service.
  void keep_to_second_turns(bool may_refill) {
    std::erase_if(due_, [](const Member& due) { return !awaits_second_turn(*due.progress); });
    may_refill_ &= may_refill;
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
      if (givens_->surveys != nullptr && member.host->vms() > 0 &&
          !givens_->surveys->contains(member.name()))
        to_survey_.push_back(member.name());
    }
    return !to_survey_.empty();
  }

  // It has no guests if there is none.
  const api::Census& survey_of(const Member& member) const {
    const bool known = givens_->surveys != nullptr && givens_->surveys->contains(member.name());
    return known ? givens_->surveys->at(member.name()) : api::Census::default_instance();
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
  Option option_for(const Member& due, const Member& to) const {
    constexpr double kAboutAsMuch = 0.75;
    const Headroom there = headroom_with(group_of(due), *to.host);
    return {{due.name(), to.name(), Turn::Kind::kDrain, there.is_tight()},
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
    if (through_) return may_refill_ ? refill() : std::nullopt;
    if (givens_->roll.options().to_disk() && spares_.empty() && may_refill_ && has_returned_) {
      const bool unknown = givens_->find_mixes && givens_->find_mixes() == nullptr;
      if (std::optional<Turn> back = refill(); back || unknown || !to_survey_.empty()) return back;
    }
    if (std::optional<Option> doubled = doubling_up()) keep_roomier(best, *std::move(doubled));
    if ((!best || best->turn.tight) && waits_for_surveys(due_)) return std::nullopt;
    if (best) return best->turn;
    if (due_.empty()) return std::nullopt;
    const std::vector<Member> hosts = emptiest_first();
    const auto first = hosts | std::views::take(kLookAhead);
    const auto found = std::ranges::find_if(first, std::bind_front(&Site::can_be_split, this));
    return Turn{(found != first.end() ? *found : hosts.front()).name()};
  }

  bool can_be_split(const Member& due) const {
    std::vector<api::Host> others;
    for (const std::vector<Member>* const members : {&spares_, &occupied_}) {
      for (const Member& other : *members) others.push_back(*other.host);
    }
    return !survey_of(due).guests().empty() &&
           !plan_for_roll(survey_of(due), {due.name(), others, givens_->rules}).legs.empty();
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

  // A drain that makes no spare is the last resort.
  std::vector<Member> emptiest_first() const {
    std::vector<Member> hosts(due_.rbegin(), due_.rend());
    std::ranges::stable_partition(hosts, std::not_fn(&Member::stays_cordoned));
    return hosts;
  }

  std::optional<Option> doubling_up() const {
    std::optional<Option> best;
    const std::vector<Member> hosts = emptiest_first();
    for (const Member& due : hosts | std::views::take(kLookAhead)) {
      const Member* const to = best_for(due, occupied_, /*forgiving=*/false);
      if (to == nullptr) continue;
      Option option = option_for(due, *to);
      if (!option.turn.tight) return option;
      keep_roomier(best, std::move(option));
    }
    return best;
  }

  // The spares, and the hosts that have only others of its group, as after half a move.
  std::vector<Member> takers_of(const Mix::Part& part) const {
    std::vector<Member> takers = spares_;
    std::ranges::copy_if(occupied_, std::back_inserter(takers), [&](const Member& other) {
      const auto kin = part.elsewhere.find(other.name());
      return other.is(RollHost::DONE) && kin != part.elsewhere.end() &&
             kin->second == other.host->vms();
    });
    std::erase_if(takers, std::not_fn(&Member::in_roll));
    return takers;
  }

  // One that seems bound to fail is tried last, and so gives the operator its reason.
  std::optional<Turn> refill() {
    const Mixes* const mixes = givens_->find_mixes ? givens_->find_mixes() : nullptr;
    if (mixes == nullptr) return std::nullopt;
    std::optional<std::pair<RefillRating, Turn>> best;
    std::set<std::string> seen;  // A host's newest mix is parted first.
    std::vector<Member> doubtful;
    for (const Mix& mix : *mixes) {
      const auto found = std::ranges::lower_bound(hosts_, mix.host, {}, &Member::name);
      if (found == hosts_.end() || found->name() != mix.host ||
          givens_->failed.contains(mix.host) || !seen.insert(mix.host).second)
        continue;
      const Member& from = *found;
      for (const Mix::Part* const part : {&mix.brought, &mix.found}) {
        for (const Member& spare : takers_of(*part)) {
          const api::Placement::Candidate whole = assess(group_of(from), *spare.host);
          if ((!whole.fits() || whole.tight()) &&
              (doubtful.empty() || doubtful.back().host != from.host))
            doubtful.push_back(from);
          const RefillRating rating = rate_refill(*mixes, from, *part, spare);
          if (best && !(rating < best->first)) continue;
          best = {rating,
                  {.host = spare.name(),
                   .kind = Turn::Kind::kRefill,
                   .source = mix.host,
                   .home = part->home}};
        }
      }
    }
    if (!best || waits_for_surveys(doubtful)) return std::nullopt;
    return best->second;
  }

  // Less is better. The VMs of a host outside the roll stay. Of the others, it is best to move
  // those that may go, fit with room to grow, need not be parted again, rejoin their group, and
  // have moved least, which are the ones whose home was drained last.
  using RefillRating = std::tuple<bool, bool, uint64_t, bool, bool, bool, int64_t, uint64_t>;
  RefillRating rate_refill(const Mixes& mixes, const Member& from, const Mix::Part& part,
                           const Member& spare) const {
    const RollHost* const home = find_host(givens_->roll, part.home);
    const api::Placement::Candidate fit = assess(part_of(survey_of(from), part.vms), *spare.host);
    const bool mixed = std::ranges::any_of(mixes, [&](const Mix& other) {
      return other.host == from.name() && std::ranges::includes(part.vms, other.brought.vms) &&
             std::ranges::includes(part.vms, other.found.vms);
    });
    return {home == nullptr && givens_->fleet.contains(part.home),
            is_held(givens_->rules, from.name(), part.vms),
            fit.fits() ? 0 : fit.need_bytes() - fit.free_bytes(),
            fit.tight(),
            mixed,
            spare.host->vms() == 0,
            home == nullptr ? 0 : -home->started_unix_ms(),
            ~fit.free_bytes()};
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
          (to.host->vms() > 0 &&
           !givens_->rules.why_barred(givens_->rules.on(due.name()), to.name()).empty())) {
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

  const Givens* givens_;
  std::vector<Member> hosts_;  // All, by name.
  std::vector<std::string> to_survey_;
  std::vector<Member> due_;
  std::vector<Member> spares_;    // Ready, empty and serviced.
  std::vector<Member> occupied_;  // The other ready ones.
  bool may_refill_ = true;
  bool has_returned_ = false;  // Some host has, from its service.
  uint32_t drains_ = 0;
  bool idle_ = true;     // Nothing is going on that could yield a spare.
  bool through_ = true;  // No host that answers has yet to have its turn.
};

std::vector<Site> sites_of(const Givens& givens, int64_t now_ms) {
  const Fleet& fleet = givens.fleet;
  static const RollHost kOutsider = [] {
    RollHost outsider;
    outsider.set_step(RollHost::DONE);
    return outsider;
  }();
  std::map<std::string_view, const RollHost*> members;
  std::set<std::string> receiving;
  for (const RollHost& member : givens.roll.hosts()) {
    members[member.name()] = &member;
    if (member.step() == RollHost::DRAINING) receiving.insert(member.destination());
  }
  const Neighbourhoods neighbourhoods(fleet | std::views::values);
  std::map<Neighbourhoods::Key, size_t> numbers;
  std::vector<Site> sites;
  for (const auto& [name, host] : fleet) {
    const auto [number, fresh] = numbers.try_emplace(neighbourhoods.of(host), sites.size());
    if (fresh) sites.emplace_back(givens);
    const RollHost* const progress = members.try_emplace(name, &kOutsider).first->second;
    sites[number->second].add({&host, progress}, receiving.contains(name), now_ms);
  }
  for (Site& site : sites) site.sort();
  return sites;
}

}  // namespace

api::DrainOrder order_for_roll(const std::string& destination) {
  api::DrainOrder order;
  order.set_destination(destination);
  order.set_split(destination.empty());
  order.set_sparing(true);
  order.set_no_cordon(true);
  return order;
}

DrainPlan plan_for_roll(const api::Census& group, const SiteView& site, bool to_disk) {
  api::DrainOrder order = order_for_roll("");
  order.set_to_disk(to_disk);
  return plan_drain(order, group, site);
}

Status why_stranded(const SiteView& site, const DrainPlan& plan) {
  const bool may_change = std::ranges::any_of(plan.placement.candidates(), [&](const auto& each) {
    const api::Host& host = site.host(each.host());
    return !takes_vms(host) || host.frames_reserved() > 0;
  });
  return {may_change ? Code::kFailedPrecondition : Code::kResourceExhausted,
          why_none_fits(site.source(), plan.placement)};
}

bool is_held(const RuleMap& rules, const std::string& host, const VmNames& vms) {
  Bindings bound = rules.on(host);
  std::erase_if(bound, [&](const Binding& binding) { return !vms.contains(binding.vm); });
  return !why_held(bound).empty();
}

Turns next_turns(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules, int64_t now_ms,
                 const Surveys* surveys, const MixFinder& find_mixes) {
  const api::RollOptions& limits = roll.options();
  int64_t slots = std::min(limits.max_parallel() - std::ranges::count_if(roll.hosts(), is_moving),
                           most_unavailable(limits) - count_in_hand(roll));
  Turns next;
  if (slots <= 0) return next;
  slots = std::min(slots, kMostTurnsAtOnce);
  // A host that awaits its second turn is out of service already, and needs none of these.
  int64_t places = most_unavailable(limits) - count_unavailable(roll);
  // A refill's host serves meanwhile, so failed hosts need not keep VMs doubled up.
  const int64_t left_out = std::ranges::count_if(roll.hosts(), is_left_out);

  // The site with the most left to do goes first, or it would still be at it when the rest are
  // done.
  const Givens givens{roll, fleet, rules, surveys, find_mixes};
  std::vector<Site> sites = sites_of(givens, now_ms);
  const auto comes_later = [](const Site* one, const Site* other) {
    return std::pair(one->hosts_due(), other) < std::pair(other->hosts_due(), one);
  };
  std::priority_queue<Site*, std::vector<Site*>, decltype(comes_later)> queue;
  for (Site& site : sites) queue.push(&site);
  while (slots > 0 && !queue.empty()) {
    Site* const site = queue.top();
    queue.pop();
    const bool full = limits.max_per_site() > 0 && site->drains() >= limits.max_per_site();
    if (places <= 0) site->keep_to_second_turns(/*may_refill=*/places + left_out > 0);
    const size_t earlier = next.turns.size();
    if (full || !site->take_turn(next)) continue;
    --slots;
    if (next.turns.size() > earlier &&
        !awaits_second_turn(*find_host(roll, next.turns.back().host)))
      --places;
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
  std::erase_if(turns, [&](const Turn& turn) {
    return turn.destination.empty() || fleet.at(turn.destination).vms() > 0;
  });
  return turns;
}

}  // namespace caravan

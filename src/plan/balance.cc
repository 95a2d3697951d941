#include "plan/balance.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>

#include "base/ids.h"
#include "base/random.h"
#include "plan/growth.h"
#include "plan/placement.h"

namespace caravan {
namespace {

// In a larger site, each step is chosen between so many of its fullest and its emptiest hosts.
constexpr size_t kHostsCompared = 12;
// A step that brings no host into balance must narrow the gap between its hosts by this much of
// what it moves. Otherwise VMs of nearly one size would change places for ever as they grow.
constexpr double kWorthMoving = 0.25;
// A plan aims this close where it can, or the next pages that are written would call for another.
constexpr double kAim = 0.04;

double frames_in_cap(const api::Host& host) {
  return std::max<double>(1, static_cast<double>(host.memory_cap_bytes()) / kPageBytes);
}

double beyond_band(bool waiting, double share, double site_share, double band = kBalanceBand) {
  double ceiling = site_share + band;
  if (waiting) ceiling = std::min(ceiling, std::max(site_share, 1 - kBalanceBand));
  constexpr double kRounding = 1e-9;
  return std::max({0.0, share - ceiling - kRounding, site_share - band - share - kRounding});
}

// Of the frames that two hosts use.
struct Change {
  const api::Host* fuller;
  int64_t on_fuller;
  const api::Host* emptier;
  int64_t on_emptier;
};

struct Imbalance {
  double beyond = 0;  // The sum over the hosts.
  int hosts = 0;
};

// How far some of a site's hosts would be out of balance after a change.
class Gauge {
 public:
  Gauge(const Fleet& site, const std::vector<const api::Host*>& hosts)
      : site_share_(share_of(site)) {
    for (const auto& [name, host] : site) site_frames_ += frames_in_cap(host);
    for (const api::Host* const host : hosts)
      levels_.push_back({host, share_of(*host), host->vms_waiting_for_memory() > 0});
  }

  Imbalance after(const Change& change, double band) const {
    const double site_share = site_share_ + (change.on_fuller + change.on_emptier) / site_frames_;
    Imbalance sum;
    for (auto [host, share, waiting] : levels_) {
      if (host == change.fuller) share += change.on_fuller / frames_in_cap(*host);
      if (host == change.emptier) share += change.on_emptier / frames_in_cap(*host);
      const double beyond = beyond_band(waiting, share, site_share, band);
      sum.beyond += beyond;
      sum.hosts += beyond > 0 ? 1 : 0;
    }
    return sum;
  }

 private:
  struct Level {
    const api::Host* host;
    double share;
    bool waiting;
  };

  double site_share_;
  double site_frames_ = 0;
  std::vector<Level> levels_;
};

// VMs that can leave a host together.
struct Unit {
  api::Census part;
  Bindings bound;
  int64_t frames_freed;
};

struct Units {
  std::vector<Unit> families;
  std::vector<Unit> parts_of_families;
};

// From the cheapest kind of step to the dearest. Each is tried only if none before it helps.
enum class Means { kMoveAFamily, kSwapFamilies, kPartAFamily };

// Takes the step that mends most for each byte, until none helps. No VM moves twice. Each `trial`
// misjudges the steps in a way of its own, and so finds other plans. That goes by the names, so
// that VMs of one size are chosen in the same order though they have grown since a dry run.
class Pass {
 public:
  Pass(SiteLayout site, unsigned trial)
      : site_(std::move(site)), trial_(trial), band_(trial % 2 == 0 ? kAim : kBalanceBand) {}

  std::vector<Shift> run() {
    while (step(Means::kMoveAFamily) || step(Means::kSwapFamilies) || step(Means::kPartAFamily)) {
    }
    take_back_the_needless();
    return joined();
  }

  bool parts_a_family() const { return parts_a_family_; }

 private:
  struct Choice {
    double worth = 0;
    std::vector<Shift> shifts;
  };

  std::vector<const api::Host*> emptiest_first() const {
    std::vector<const api::Host*> hosts;
    for (const api::Host& host : site_.hosts | std::views::values) hosts.push_back(&host);
    std::ranges::stable_sort(hosts, {}, [](const api::Host* host) { return share_of(*host); });
    return hosts;
  }

  // To part a family copies its frames for good. That must free as many, unless VMs are waiting.
  const Units& units_of(const api::Host& host) {
    const auto [known, fresh] = units_.try_emplace(host.name());
    Units& units = known->second;
    if (!fresh) return units;
    const api::Census& group = site_.surveys[host.name()];
    const auto add = [&](const GuestNumbers& guests, bool whole) {
      Unit unit{
          part_of(group, guests), {}, static_cast<int64_t>(frames_freed(host, group, guests))};
      const VmNames vms = names_in(unit.part);
      std::ranges::copy_if(site_.rules.on(host.name()), std::back_inserter(unit.bound),
                           [&](const Binding& binding) { return vms.contains(binding.vm); });
      if (unit.frames_freed == 0 || !why_held(unit.bound).empty() ||
          std::ranges::any_of(vms, [&](const std::string& vm) { return moved_.contains(vm); }))
        return false;
      int64_t copied = 0;
      for (const auto& pool : unit.part.pools()) copied += pool.is_template() ? 0 : pool.frames();
      if (whole || copied <= unit.frames_freed || host.vms_waiting_for_memory() > 0)
        (whole ? units.families : units.parts_of_families).push_back(std::move(unit));
      return true;
    };
    for (const GuestNumbers& family : kin_of(group, Kinship::kFamily)) {
      add(family, true);
      if (family.size() == 1) continue;
      GuestNumbers some;
      for (const int guest : family) {
        if (!add({guest}, false)) continue;
        some.push_back(guest);
        if (some.size() > 1 && some.size() < family.size()) add(some, false);
      }
    }
    return units;
  }

  bool may_go(const Unit& unit, const api::Host& to) const {
    return to.vms_waiting_for_memory() == 0 &&
           site_.rules.why_barred(unit.bound, to.name()).empty();
  }

  // `out` goes to the emptier host, and then `back` comes from it, unless that is null.
  void consider(const api::Host& fuller, const api::Host& emptier, const Unit& out,
                const Unit* back, const Gauge& gauge, const Imbalance& before, Choice& best) {
    const int64_t sent = need_bytes(out.part, emptier) / kPageBytes;
    const int64_t sent_back = back != nullptr ? need_bytes(back->part, fuller) / kPageBytes : 0;
    const int64_t freed_back = back != nullptr ? back->frames_freed : 0;
    const Change change{&fuller, sent_back - out.frames_freed, &emptier, sent - freed_back};
    if (change.on_fuller >= 0 || sent * kPageBytes >= free_bytes(emptier)) return;

    const Imbalance after = gauge.after(change, band_);
    const uint64_t lot = hash_text(emptier.name(), hash_text(out.part.guests(0).name(), trial_));
    const double luck = 1 + (trial_ < 2 ? 0.2 : 1) * std::ldexp(lot, -64);
    const double worth =
        luck * (before.beyond - after.beyond) / std::max<int64_t>(sent + sent_back, 1);
    constexpr double kLeastGain = 1e-12;
    if (worth <= best.worth || before.beyond - after.beyond < kLeastGain) return;
    const double gap = share_of(fuller) - share_of(emptier);
    const double gap_after = std::abs(gap + change.on_fuller / frames_in_cap(fuller) -
                                      change.on_emptier / frames_in_cap(emptier));
    const double moved = (out.frames_freed + freed_back) / frames_in_cap(fuller);
    if (after.hosts >= before.hosts && gap - gap_after < kWorthMoving * moved) return;
    if (!may_go(out, emptier) || (back != nullptr && !may_go(*back, fuller))) return;
    best = {worth, {{fuller.name(), emptier.name(), names_in(out.part)}}};
    if (back != nullptr)
      best.shifts.push_back({emptier.name(), fuller.name(), names_in(back->part)});
  }

  bool step(Means means) {
    std::vector<const api::Host*> hosts = emptiest_first();
    if (hosts.size() > 2 * kHostsCompared)
      hosts.erase(hosts.begin() + kHostsCompared, hosts.end() - kHostsCompared);
    const Gauge gauge(site_.hosts, hosts);
    const Imbalance before = gauge.after({}, band_);
    if (gauge.after({}, means == Means::kMoveAFamily ? band_ : kBalanceBand).hosts == 0)
      return false;
    Choice best;
    for (const api::Host* fuller : hosts | std::views::reverse | std::views::take(kHostsCompared)) {
      for (const api::Host* emptier : hosts | std::views::take(kHostsCompared)) {
        if (emptier == fuller) break;
        const Units& units = units_of(*fuller);
        for (const Unit& out :
             means == Means::kPartAFamily ? units.parts_of_families : units.families) {
          if (means != Means::kSwapFamilies) {
            consider(*fuller, *emptier, out, nullptr, gauge, before, best);
            continue;
          }
          for (const Unit& back : units_of(*emptier).families)
            consider(*fuller, *emptier, out, &back, gauge, before, best);
        }
      }
    }
    for (const Shift& shift : best.shifts) {
      shifts_.emplace_back(shift).bytes = play(shift, site_);
      moved_.insert(shift.vms.begin(), shift.vms.end());
      parts_a_family_ |= means == Means::kPartAFamily;
      units_.erase(shift.from);
      units_.erase(shift.to);
    }
    return !best.shifts.empty();
  }

  // A large step at the end may have made up for earlier ones. One that has made room for another
  // stays.
  void take_back_the_needless() {
    std::vector<Shift*> largest_first;
    std::set<std::string> receivers;
    for (Shift& shift : shifts_) {
      largest_first.push_back(&shift);
      receivers.insert(shift.to);
    }
    const std::vector<const api::Host*> hosts = emptiest_first();
    std::ranges::stable_sort(largest_first, std::greater(), &Shift::bytes);
    for (Shift* const shift : largest_first) {
      if (receivers.contains(shift->from)) continue;
      api::Host &from = site_.hosts.at(shift->from), &to = site_.hosts.at(shift->to);
      api::Host relieved = to;
      api::Census rest = site_.surveys[shift->to];
      const int64_t back = need_bytes(depart(relieved, rest, shift->vms), from) / kPageBytes;
      const int64_t freed = to.frames_used() - relieved.frames_used();
      const Gauge gauge(site_.hosts, hosts);
      if (gauge.after({&from, back, &to, -freed}, band_).beyond > gauge.after({}, band_).beyond)
        continue;
      play({shift->to, shift->from, std::exchange(shift->vms, {})}, site_);
    }
    std::erase_if(shifts_, [](const Shift& shift) { return shift.vms.empty(); });
  }

  // VMs that go the same way go together, so that what they share is sent once, unless something
  // has had to leave their destination in between.
  std::vector<Shift> joined() const {
    std::vector<Shift> shifts;
    for (const Shift& shift : shifts_) {
      const auto last = std::find_if(shifts.rbegin(), shifts.rend(), [&](const Shift& earlier) {
        return earlier.from == shift.to || (earlier.from == shift.from && earlier.to == shift.to);
      });
      if (last != shifts.rend() && last->from == shift.from) {
        last->vms.insert(shift.vms.begin(), shift.vms.end());
      } else {
        shifts.push_back(shift);
      }
    }
    return shifts;
  }

  SiteLayout site_;
  const unsigned trial_;
  const double band_;
  bool parts_a_family_ = false;
  std::map<std::string, Units> units_;
  VmNames moved_;
  std::vector<Shift> shifts_;
};

double beyond_band(const Fleet& site, double band) {
  const double site_share = share_of(site);
  double sum = 0;
  for (const auto& [name, host] : site)
    sum += beyond_band(host.vms_waiting_for_memory() > 0, share_of(host), site_share, band);
  return sum;
}

// A site of few VMs has the coarsest choices, and can afford the most trials.
std::vector<Shift> best_pass(const SiteLayout& site) {
  const double before = beyond_band(site.hosts, kBalanceBand);
  if (before == 0) return {};
  unsigned vms = 1;
  for (const auto& [name, group] : site.surveys) vms += group.guests_size();
  std::vector<Shift> best;
  std::tuple<double, bool, bool, uint64_t> cost_to_beat = {before, false, false, 0};
  for (unsigned trial = 0; trial < std::clamp(2000 / vms, 2U, 96U); ++trial) {
    Pass pass(site, trial);
    std::vector<Shift> shifts = pass.run();
    SiteLayout after = site;
    uint64_t bytes = 0;
    for (Shift& shift : shifts) bytes += shift.bytes = play(shift, after);
    const std::tuple cost(beyond_band(after.hosts, kBalanceBand), pass.parts_a_family(),
                          beyond_band(after.hosts, kAim) > 0, bytes);
    if (cost >= cost_to_beat) continue;
    best = std::move(shifts);
    cost_to_beat = cost;
    std::get<uint64_t>(cost_to_beat) -= bytes / 50;  // A near tie must not turn on a few pages.
  }
  return best;
}

}  // namespace

double share_of(const api::Host& host) { return host.frames_used() / frames_in_cap(host); }

double share_of(const Fleet& site) {
  api::Host whole;
  for (const auto& [name, host] : site) {
    whole.set_frames_used(whole.frames_used() + host.frames_used());
    whole.set_memory_cap_bytes(whole.memory_cap_bytes() + host.memory_cap_bytes());
  }
  return share_of(whole);
}

bool is_in_balance(const api::Host& host, double site_share) {
  return beyond_band(host.vms_waiting_for_memory() > 0, share_of(host), site_share) == 0;
}

uint64_t play(const Shift& shift, SiteLayout& site) {
  const api::Census part = depart(site.hosts.at(shift.from), site.surveys[shift.from], shift.vms);
  const uint64_t bytes = need_bytes(part, site.hosts.at(shift.to));
  arrive(site.hosts.at(shift.to), site.surveys[shift.to], part);
  site.rules.move(shift.vms, shift.from, shift.to);
  return bytes;
}

std::vector<Shift> plan_balance(SiteLayout site) {
  std::vector<Shift> plan;
  while (true) {
    std::vector<Shift> more = best_pass(site);
    if (more.empty()) return plan;
    for (const Shift& shift : more) play(shift, site);
    std::ranges::move(more, std::back_inserter(plan));
  }
}

}  // namespace caravan

#include "control/roll/forecast.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>
#include <utility>

#include "base/ids.h"
#include "base/release.h"
#include "control/client/hosts.h"
#include "control/roll/cordon.h"
#include "control/roll/schedule.h"
#include "control/roll/window.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using api::RollHost;

constexpr double kUsualLinkBitsPerS = 1e9;
// A link carries 0.954 of its rate, and a drain takes a few per cent over that floor.
constexpr double kUsefulShare = 0.9;

// Each site is played as a roll of its own, so that an event costs nothing at the other sites.
struct Site {
  api::Roll roll;
  Fleet fleet;
  // A host that has not been surveyed has one guest here, which stands for all its VMs.
  Surveys groups;
  Doublings doublings;
  bool surveyed = false;
  bool wants_surveys = false;
  int64_t rank = 0;  // Among those that may have a turn to take.
  uint32_t pending = 0;
  uint32_t under_way = 0;
};

std::vector<Site> sites_of(const api::Roll& roll, const Fleet& fleet, const Doublings& doublings) {
  const Neighbourhoods neighbourhoods(fleet | std::views::values);
  std::map<Neighbourhoods::Key, size_t> numbers;
  std::vector<Site> sites;
  for (const RollHost& member : roll.hosts()) {
    const auto [number, fresh] =
        numbers.try_emplace(neighbourhoods.of(fleet.at(member.name())), sites.size());
    if (fresh) {
      api::RollOptions& options = *sites.emplace_back().roll.mutable_options();
      options.set_max_per_site(roll.options().max_per_site());
      options.set_max_failures(roll.hosts_size());
      options.set_to_disk(roll.options().to_disk());
    }
    *sites[number->second].roll.add_hosts() = member;
  }
  for (const auto& [name, host] : fleet) {
    const auto number = numbers.find(neighbourhoods.of(host));
    if (number != numbers.end()) sites[number->second].fleet[name] = host;
  }
  for (const Doubling& doubling : doublings) {
    std::set<size_t> involved;
    for (const auto& [vm, host] : doubling.brought.hosts) {
      const auto number =
          fleet.contains(host) ? numbers.find(neighbourhoods.of(fleet.at(host))) : numbers.end();
      if (number != numbers.end()) involved.insert(number->second);
    }
    for (const size_t number : involved) {
      sites[number].doublings.push_back(doubling);
      sites[number].wants_surveys = true;
    }
  }
  return sites;
}

class DryRun {
 public:
  DryRun(const api::Roll& roll, const Fleet& fleet, RuleMap rules, Surveys surveys,
         const Doublings& doublings, Duration service_time)
      : roll_(roll),
        sites_(sites_of(roll, fleet, doublings)),
        rules_(std::move(rules)),
        service_ms_(service_time / 1ms) {
    for (Site& site : sites_) {
      for (const auto& [name, host] : site.fleet) {
        site.surveyed |= surveys.contains(name);
        api::Census& group = site.groups[name] = std::move(surveys[name]);
        if (!group.guests().empty() || host.vms() == 0) continue;
        group = estimate_footprint(host);
        group.mutable_guests(0)->set_name("all of " + name);  // No VM has such a name.
        Guest& all = guests_["all of " + name] = {.vms = host.vms()};
        for (const Binding& binding : rules_.on(name)) all.bound.insert(binding.vm);
      }
    }
    const Neighbourhoods neighbourhoods(fleet | std::views::values);
    for (const Site& site : sites_) {
      for (const auto& [name, host] : site.fleet) {
        if (takes_vms(host) && host.vms() == 0 && !neighbourhoods.is_alone(host))
          forecast_.set_spares(forecast_.spares() + 1);
      }
    }
  }

  api::RollForecast play() {
    forecast_.set_most_vms_before(most_vms());
    unavailable_ = count_hosts(roll_, RollHost::INTERRUPTED);
    for (Site& site : sites_) look_over(site);
    const Result<Window> window = Window::parse(roll_.options().window());
    while (!ends_.empty() || may_begin()) {
      const int64_t opens_ms =
          now_ms_ + (window.ok() ? window->opens_at(date_ms()) - date_ms() : 0);
      if (may_begin() &&
          (opens_ms == now_ms_ || ends_.empty() || opens_ms < ends_.begin()->first)) {
        now_ms_ = opens_ms;
        offer_turn();
      } else {
        end_next_steps();
      }
    }
    sum_up();
    return std::move(forecast_);
  }

  std::vector<std::string> hosts_to_survey() const {
    std::vector<std::string> names;
    for (const Site& site : sites_) {
      for (const auto& [name, host] : site.fleet) {
        if (site.wants_surveys && host.state() != api::Host::UNREACHABLE) names.push_back(name);
      }
    }
    return names;
  }

 private:
  struct Guest {
    uint32_t vms = 1;
    VmNames bound;  // Those that it stands for, and that rules select.
    int moves = 0;
  };

  struct Move {
    std::string from;
    std::string to;
    VmNames vms;
    bool drain = false;
  };

  struct Step {
    Site* site;
    int64_t ends_ms;
    bool moving;
    Status result;
    std::vector<Move> moves;
    int wave = -1;
  };

  // To a roll, the time 0 means never.
  int64_t date_ms() const { return roll_.started_unix_ms() + now_ms_ + 1; }

  bool may_begin() const {
    return !ready_.empty() && moving_ < roll_.options().max_parallel() &&
           unavailable_ < most_unavailable(roll_.options());
  }

  // Lets the site with the most left to do begin one host.
  void offer_turn() {
    Site& site = *ready_.extract(ready_.begin()).value().second;
    if (site.pending == 0 && site.under_way > 0) return;
    const int64_t unavailable = count_unavailable(site.roll);
    api::RollOptions& limits = *site.roll.mutable_options();
    limits.set_max_parallel(unavailable + 1);
    Mixes mixes;
    const auto find_mixes = [&] { return &(mixes = mixes_of(site.doublings)); };
    const auto go_on = [&](const Surveys* surveys) {
      return advance(site.roll, site.fleet, rules_, date_ms(), surveys, find_mixes).empty();
    };
    if (const Surveys none; !go_on(site.surveyed ? &site.groups : &none)) {
      site.wants_surveys = true;
      go_on(nullptr);
    }
    site.pending = count_hosts(site.roll, RollHost::PENDING);
    if (count_unavailable(site.roll) > unavailable) look_over(site);
  }

  void look_over(Site& site) {
    for (const RollHost& host : site.roll.hosts()) {
      if (is_under_way(host) && !steps_.contains(host.name())) begin_step(site, host);
    }
    site.pending = count_hosts(site.roll, RollHost::PENDING);
    note_change(site);
  }

  void note_change(Site& site) {
    ready_.erase({site.rank, &site});
    site.rank = -int64_t{site.pending};
    ready_.insert({site.rank, &site});
  }

  void begin_step(Site& site, const RollHost& member) {
    Step& step = steps_[member.name()] = {&site, now_ms_, is_moving(member)};
    api::Host& host = site.fleet.at(member.name());
    if (member.step() == RollHost::RETURNING) {
      step.ends_ms += service_ms_;
      if (has_only_a_rolls_cordon(host)) host.set_state(api::Host::READY);
    } else if (member.step() == RollHost::REFILLING) {
      step.result = refill(step, member);
    } else if (member.step() == RollHost::DRAINING) {
      step.result = drain(step, member);
    }
    moving_ += step.moving ? 1 : 0;
    ++unavailable_;
    ++site.under_way;
    ends_.emplace(step.ends_ms, member.name());
  }

  Status drain(Step& step, const RollHost& member) {
    const std::string& name = member.name();
    RETURN_IF_ERROR(check_same_api(name, step.site->fleet.at(name).version()));
    const api::Census& group = step.site->groups[name];
    if (group.guests().empty()) {
      add_move(step, {name});
      return ok();
    }
    ++drains_;
    if (step.site->fleet.contains(member.destination())) {
      note_doubling(*step.site, name, member.destination());
      add_move(step, {name, member.destination(), names_in(group), /*drain=*/true})
          .set_tight(member.tight());
    }
    Status placed = step.moves.empty() ? scatter(step, name) : ok();
    drains_ms_ += step.moves.empty() ? sending_ms(group, {}) : step.ends_ms - now_ms_;
    return placed;
  }

  Status scatter(Step& step, const std::string& name) {
    const auto hosts = step.site->fleet | std::views::values;
    RuleMap rules = rules_;
    for (const std::string& guest : names_in(step.site->groups[name])) {
      for (const Binding& binding : rules_.on(name)) {
        if (guests_[guest].bound.contains(binding.vm))
          rules.add(name, {{guest, binding.rule, binding.kind}});
      }
    }
    const SiteView view(name, {hosts.begin(), hosts.end()}, std::move(rules));
    const api::Census& group = step.site->groups[name];
    const DrainPlan plan = plan_for_roll(group, view, roll_.options().to_disk());
    int64_t left = group.guests_size();
    for (const Leg& leg : plan.legs) {
      left -= std::ssize(leg.vms);
      note_doubling(*step.site, name, leg.host);
      auto& shown = add_move(step, {name, leg.host, {leg.vms.begin(), leg.vms.end()}});
      shown.set_tight(leg.tight);
      shown.set_part(std::ssize(leg.vms) < group.guests_size());
    }
    if (left == 0) return ok();
    if (!roll_.options().to_disk()) return why_stranded(view, plan);
    auto& saved = add_move(step, {name});
    saved.set_to_disk(true);
    saved.set_part(!plan.legs.empty());
    return ok();
  }

  static void note_doubling(Site& site, const std::string& source, const std::string& destination) {
    if (site.groups[destination].guests().empty()) return;
    const auto group_on = [&](const std::string& host) {
      Doubling::Group group{host};
      for (const std::string& vm : names_in(site.groups[host])) group.hosts[vm] = host;
      return group;
    };
    site.doublings.push_back({group_on(source), group_on(destination)});
  }

  Status refill(Step& step, const RollHost& member) {
    Site& site = *step.site;
    const std::string& source = member.refill_source();
    const VmNames vms = refill_of(site.doublings, member).vms;
    if (vms.empty() || !site.fleet.contains(source)) return ok();
    if (site.fleet.at(source).state() == api::Host::UNREACHABLE || is_held(rules_, source, vms))
      return error(Code::kFailedPrecondition, "they cannot leave");
    if (!assess(part_of(site.groups[source], vms), site.fleet.at(member.name())).fits()) {
      site.wants_surveys = true;
      return error(Code::kResourceExhausted, "no room");
    }
    add_move(step, {source, member.name(), vms}).set_refill(true);
    return ok();
  }

  // It follows the step's other moves.
  api::RollForecast::Move& add_move(Step& step, Move move) {
    step.wave = next_wave_;
    if (forecast_.waves_size() == step.wave) forecast_.add_waves();
    api::RollForecast::Move& shown = *forecast_.mutable_waves(step.wave)->add_moves();
    shown.set_host(move.from);
    shown.set_destination(move.to);
    shown.set_starts_after_s(to_seconds(step.ends_ms * 1ms));
    if (move.vms.empty()) return shown;
    step.ends_ms +=
        sending_ms(part_of(step.site->groups[move.from], move.vms), step.site->fleet.at(move.to));
    step.moves.push_back(std::move(move));
    return shown;
  }

  int64_t sending_ms(const api::Census& group, const api::Host& destination) const {
    const double bits = 8 * static_cast<double>(need_bytes(group, destination));
    return from_seconds(bits / assumed_bits_per_s(roll_.options().migration())) / 1ms + 1;
  }

  void carry_out(Site& site, const Move& move) {
    api::Host& from = site.fleet.at(move.from);
    api::Host& to = site.fleet.at(move.to);
    uint32_t vms = 0;
    for (const std::string& name : move.vms) {
      Guest& guest = guests_[name];
      ++guest.moves;
      vms += guest.vms;
      rules_.move(guest.bound, move.from, move.to);
    }
    rules_.move(move.vms, move.from, move.to);
    for (auto& [brought, found] : site.doublings) {
      for (Doubling::Group* const group : {&brought, &found}) {
        for (auto& [vm, host] : group->hosts) {
          if (host == move.from && (move.drain || move.vms.contains(vm))) host = move.to;
        }
      }
    }
    const std::pair counts(from.vms() - std::min(from.vms(), vms), to.vms() + vms);
    arrive(to, site.groups[move.to], depart(from, site.groups[move.from], move.vms));
    from.set_vms(counts.first);
    to.set_vms(counts.second);
  }

  void end_next_steps() {
    now_ms_ = last_end_ms_ = ends_.begin()->first;
    while (!ends_.empty() && ends_.begin()->first == now_ms_) {
      const std::string name = ends_.extract(ends_.begin()).mapped();
      const Step step = std::move(steps_.extract(name).mapped());
      for (const Move& move : step.moves) carry_out(*step.site, move);
      next_wave_ = std::max(next_wave_, step.wave + 1);
      moving_ -= step.moving ? 1 : 0;
      --unavailable_;
      note_end(*step.site, name, step.result);
    }
  }

  void note_end(Site& site, const std::string& name, const Status& result) {
    --site.under_way;
    const RollHost& member = *find_host(site.roll, name);
    end_step(site.roll, site.fleet.at(name), result, date_ms());
    if (is_under_way(member)) begin_step(site, member);
    note_change(site);
  }

  uint32_t most_vms() const {
    uint32_t most = 0;
    for (const Site& site : sites_) {
      for (const auto& [name, host] : site.fleet) most = std::max(most, host.vms());
    }
    return most;
  }

  // A chain has a drain going for only part of its time; for the rest, its spare is being serviced.
  size_t chains_needed() const {
    const double drain_ms = static_cast<double>(drains_ms_) / drains_;
    const double chains = std::min(roll_.options().max_parallel(), drains_) *
                          (drain_ms + static_cast<double>(service_ms_)) / drain_ms;
    return static_cast<size_t>(
        std::min<double>(std::ceil(chains), std::min(most_unavailable(roll_.options()), drains_)));
  }

  void sum_up() {
    uint32_t done = 0;
    std::set<std::string> not_refilled;
    for (const Site& site : sites_) {
      for (const RollHost& host : site.roll.hosts()) {
        if (host.step() == RollHost::SKIPPED && !why_held(rules_.on(host.name())).empty()) {
          forecast_.add_skipped(host.name());
        } else if (host.step() != RollHost::DONE) {
          forecast_.add_stranded(host.name());
          (*forecast_.mutable_why_stranded())[host.name()] = host.reason();
        } else {
          ++done;
        }
      }
      for (const Mix& mix : mixes_of(site.doublings)) {
        if (is_owed_a_refill(roll_, mix)) not_refilled.insert(mix.brought.home);
      }
    }
    forecast_.mutable_not_refilled()->Assign(not_refilled.begin(), not_refilled.end());
    for (const auto& [name, guest] : guests_) {
      if (guest.moves > 0) forecast_.set_vms_moved(forecast_.vms_moved() + guest.vms);
      if (guest.moves > 1) forecast_.set_vms_moved_again(forecast_.vms_moved_again() + guest.vms);
    }
    forecast_.set_hosts_serviced(done - count_hosts(roll_, RollHost::DONE));
    forecast_.set_most_vms_after(most_vms());
    forecast_.set_seconds(to_seconds(last_end_ms_ * 1ms));
    forecast_.set_spares_needed(
        drains_ == 0 ? 0 : std::max<size_t>(roll_.sites_size(), chains_needed()));
  }

  const api::Roll& roll_;
  std::vector<Site> sites_;
  RuleMap rules_;
  const int64_t service_ms_;
  std::unordered_map<std::string, Guest> guests_;
  int64_t now_ms_ = 0;
  int64_t last_end_ms_ = 0;
  std::set<std::pair<int64_t, Site*>> ready_;
  std::map<std::string, Step> steps_;
  std::multimap<int64_t, std::string> ends_;
  uint32_t moving_ = 0;
  uint32_t unavailable_ = 0;
  int next_wave_ = 0;  // A wave is the drains that begin once one of the wave before has ended.
  uint32_t drains_ = 0;
  int64_t drains_ms_ = 0;
  api::RollForecast forecast_;
};

}  // namespace

// A first play by the figures alone shows at which sites they do not suffice.
api::RollForecast forecast(const api::Roll& roll, Fleet fleet, const RuleMap& rules,
                           Duration service_time, const Surveyor& survey,
                           const Doublings& doublings) {
  DryRun rough(roll, fleet, rules, {}, doublings, service_time);
  api::RollForecast plan = rough.play();
  const std::vector<std::string> doubtful = rough.hosts_to_survey();
  if (doubtful.empty() || !survey) return plan;
  Surveys surveys = survey(fleet, doubtful);
  return DryRun(roll, fleet, rules, std::move(surveys), doublings, service_time).play();
}

Result<api::RollForecast> forecast_rest(api::Roll roll, Fleet fleet, const RuleMap& rules,
                                        const Doublings& doublings, Duration service_time,
                                        const Surveyor& survey, int64_t now_ms) {
  RETURN_IF_ERROR(Window::parse(roll.options().window()).status());
  if (!roll.runner_alive()) take_over(roll, "");
  if (!resume_roll(roll).ok()) return api::RollForecast();
  roll.set_started_unix_ms(now_ms);
  // In the model no host waits for a retry, and those that are being serviced come back.
  for (RollHost& member : *roll.mutable_hosts()) {
    member.clear_retry_unix_ms();
    member.clear_half_serviced();
    member.clear_absent_since_unix_ms();
    const auto [known, deleted] = fleet.try_emplace(member.name());
    api::Host& host = known->second;
    if (deleted) {
      host.set_name(member.name());
      host.set_state(api::Host::UNREACHABLE);
      excuse_deleted(roll, member.name(), now_ms);
    } else if (!is_stuck(member) && host.cordoned_by().ends_with(roll.id())) {
      host.set_state(api::Host::READY);
    }
  }
  return forecast(roll, std::move(fleet), rules, service_time, survey, doublings);
}

double assumed_bits_per_s(const api::MigrationOptions& options) {
  const auto limit = static_cast<double>(options.bandwidth_bits_per_s());
  return kUsefulShare * (limit > 0 ? limit : kUsualLinkBitsPerS);
}

}  // namespace caravan

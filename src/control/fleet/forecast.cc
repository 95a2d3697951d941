#include "control/fleet/forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ids.h"
#include "control/fleet/cordon.h"
#include "control/fleet/placement.h"

namespace caravan {
namespace {

using api::RollHost;

constexpr double kUsualLinkBitsPerS = 1e9;
// A link carries 0.954 of its rate, and a drain takes a few per cent over that floor.
constexpr double kUsefulShare = 0.9;

// The source keeps the templates that it holds, and the destination gains whatever it lacked.
void move_vms(api::Host& from, api::Host& to) {
  to.set_frames_used(to.frames_used() + need_bytes(estimate_footprint(from), to) / kPageBytes);
  to.set_vms(to.vms() + from.vms());
  from.clear_vms();
  from.clear_frames_used();
  for (const api::Template& image : std::exchange(*from.mutable_templates(), {})) {
    if (std::ranges::count(to.templates(), image.name(), &api::Template::name) == 0) {
      *to.add_templates() = image;
      to.mutable_templates()->rbegin()->set_held(false);
    }
    if (!image.held()) continue;
    *from.add_templates() = image;
    from.set_frames_used(from.frames_used() + image.frames());
  }
}

// No host has such a name.
std::string lodgers_of(const std::string& host) { return "lodgers of " + host; }

class DryRun {
 public:
  DryRun(api::Roll roll, Fleet fleet, RuleMap rules, Duration service_time)
      : roll_(std::move(roll)),
        fleet_(std::move(fleet)),
        rules_(std::move(rules)),
        service_ms_(service_time / 1ms) {
    for (const auto& [name, host] : fleet_) {
      if (host.vms() > 0) groups_[name] = {.home = host, .host = name};
    }
    roll_.mutable_options()->set_retries(0);
    roll_.mutable_options()->set_max_failures(roll_.hosts_size());
  }

  // The VMs that `origin` had were put on `host` before the model began.
  void lodge(const RollHost& origin, const std::string& host) {
    const auto all = groups_.find(host);
    if (all == groups_.end() || std::cmp_less_equal(all->second.home.vms(), origin.lodgers_size()))
      return;
    api::Host& hosts_own = all->second.home;
    Group& lodgers = groups_[lodgers_of(origin.name())] = all->second;
    lodgers.home.set_vms(origin.lodgers_size());
    hosts_own.set_vms(hosts_own.vms() - origin.lodgers_size());
  }

  api::RollForecast play() && {
    forecast_.set_spares(std::ranges::count_if(fleet_, [&](const auto& entry) {
      const api::Host& host = entry.second;
      return host.state() == api::Host::READY && host.vms() == 0 && is_at_a_site(host);
    }));
    forecast_.set_most_vms_before(most_vms());
    while (advance(roll_, fleet_, rules_, date_ms()), !is_over(roll_)) {
      for (const RollHost& host : roll_.hosts()) {
        if (is_under_way(host) && !steps_.contains(host.name())) begin_step(host);
      }
      end_next_steps();
    }
    for (const RollHost& host : roll_.hosts()) {
      if (host.step() == RollHost::SKIPPED) {
        forecast_.add_skipped(host.name());
      } else if (host.step() != RollHost::DONE) {
        forecast_.add_stranded(host.name());
      }
    }
    for (const auto& [name, group] : groups_) {
      if (group.moves > 0) forecast_.set_vms_moved(forecast_.vms_moved() + group.home.vms());
      if (group.moves > 1)
        forecast_.set_vms_moved_again(forecast_.vms_moved_again() + group.home.vms());
    }
    forecast_.set_most_vms_after(most_vms());
    forecast_.set_seconds(to_seconds(now_ms_ * 1ms));
    forecast_.set_spares_needed(
        drains_ == 0 ? 0 : std::max<size_t>(roll_.sites_size(), chains_needed()));
    return std::move(forecast_);
  }

 private:
  // The VMs that a host had at the start.
  struct Group {
    api::Host home;
    std::string host;
    int moves = 0;
  };

  struct Step {
    int64_t ends_ms;
    Status result;
    std::string destination;
    int wave = -1;  // Of a drain.
  };

  // To a roll, the time 0 means never.
  int64_t date_ms() const { return roll_.started_unix_ms() + now_ms_ + 1; }

  bool is_at_a_site(const api::Host& host) const {
    return std::ranges::binary_search(roll_.sites(), site_of(host));
  }

  uint32_t most_vms() const {
    uint32_t most = 0;
    for (const auto& [name, host] : fleet_) {
      if (is_at_a_site(host)) most = std::max(most, host.vms());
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

  void begin_step(const RollHost& host) {
    Step& step = steps_[host.name()] = {.ends_ms = now_ms_};
    if (host.step() == RollHost::RETURNING) {
      step.ends_ms += service_ms_;
      api::Host& serviced = fleet_.at(host.name());
      if (has_only_a_rolls_cordon(serviced)) serviced.set_state(api::Host::READY);
    }
    if (host.step() == RollHost::REFILLING) {
      const auto lodged = groups_.find(lodgers_of(host.refill_from()));
      refill(step, host.name(),
             lodged != groups_.end() ? lodged->second : groups_[host.refill_from()]);
    }
    if (host.step() != RollHost::DRAINING) return;

    const api::Host& source = fleet_.at(host.name());
    step.destination = host.destination();
    if (source.vms() > 0) {
      const int64_t length = drain_ms(source, step.destination);
      ++drains_;
      drains_ms_ += length;
      if (step.destination.empty()) {
        step.result = error(Code::kResourceExhausted, "no room");
        return;
      }
      step.ends_ms += length;
    }
    add_move(step, host.name(), step.destination);
  }

  // Nothing that comes later depends on the hosts' memory, so only their VMs are counted.
  void refill(Step& step, const std::string& spare, Group& group) {
    const uint32_t vms = group.home.vms();
    if (group.host.empty() || fleet_.at(group.host).vms() == vms) return;
    step.ends_ms += drain_ms(group.home, spare);
    add_move(step, group.host, spare).set_refill(true);
    fleet_.at(group.host).set_vms(fleet_.at(group.host).vms() - vms);
    fleet_.at(spare).set_vms(vms);
    group.host = spare;
    ++group.moves;
  }

  api::RollForecast::Move& add_move(Step& step, const std::string& from, const std::string& to) {
    step.wave = next_wave_;
    if (forecast_.waves_size() == step.wave) forecast_.add_waves();
    api::RollForecast::Move& move = *forecast_.mutable_waves(step.wave)->add_moves();
    move.set_host(from);
    move.set_destination(to);
    move.set_starts_after_s(to_seconds(now_ms_ * 1ms));
    return move;
  }

  void drain(const std::string& from, const std::string& to) {
    move_vms(fleet_.at(from), fleet_.at(to));
    rules_.move_all(from, to);
    for (auto& [name, group] : groups_) {
      if (group.host != from) continue;
      group.host = to;
      ++group.moves;
    }
  }

  int64_t drain_ms(const api::Host& source, const std::string& destination) const {
    const uint64_t bytes = need_bytes(estimate_footprint(source),
                                      destination.empty() ? api::Host() : fleet_.at(destination));
    const double bits_per_s = assumed_bits_per_s(roll_.options().migration());
    return from_seconds(static_cast<double>(bytes) * 8 / bits_per_s) / 1ms + 1;
  }

  void end_next_steps() {
    std::vector<int64_t> events_ms;
    for (const auto& [name, step] : steps_) events_ms.push_back(step.ends_ms);
    if (roll_.opens_unix_ms() != 0)
      events_ms.push_back(now_ms_ + roll_.opens_unix_ms() - date_ms());
    if (!events_ms.empty()) now_ms_ = std::ranges::min(events_ms);
    std::erase_if(steps_, [&](const auto& entry) {
      const auto& [name, step] = entry;
      if (step.ends_ms > now_ms_) return false;
      if (!step.destination.empty()) drain(name, step.destination);
      next_wave_ = std::max(next_wave_, step.wave + 1);
      end_step(roll_, fleet_.at(name), step.result, date_ms());
      return true;
    });
  }

  api::Roll roll_;
  Fleet fleet_;
  RuleMap rules_;
  std::map<std::string, Group> groups_;
  const int64_t service_ms_;
  int64_t now_ms_ = 0;
  std::map<std::string, Step> steps_;
  int next_wave_ = 0;  // A wave is the drains that begin once one of the wave before has ended.
  uint32_t drains_ = 0;
  int64_t drains_ms_ = 0;
  api::RollForecast forecast_;
};

}  // namespace

api::RollForecast forecast(api::Roll roll, Fleet fleet, RuleMap rules, Duration service_time) {
  return DryRun(std::move(roll), std::move(fleet), std::move(rules), service_time).play();
}

api::RollForecast forecast_rest(api::Roll roll, Fleet fleet, RuleMap rules, Duration service_time,
                                const std::map<std::string, std::string>& lodgings,
                                int64_t now_ms) {
  if (!roll.runner_alive()) take_over(roll, "");
  if (!resume_roll(roll).ok()) return {};
  roll.set_started_unix_ms(now_ms);
  // In the model no host waits for a retry, and those that are being serviced come back.
  for (RollHost& member : *roll.mutable_hosts()) {
    if (!fleet.contains(member.destination())) member.clear_destination();
    member.clear_retry_unix_ms();
    member.clear_absent_since_unix_ms();
  }
  for (const RollHost& member : roll.hosts()) {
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
  DryRun model(roll, std::move(fleet), std::move(rules), service_time);
  for (const RollHost& member : roll.hosts()) {
    if (lodgings.contains(member.name())) model.lodge(member, lodgings.at(member.name()));
  }
  return std::move(model).play();
}

double assumed_bits_per_s(const api::MigrationOptions& options) {
  const auto limit = static_cast<double>(options.bandwidth_bits_per_s());
  return kUsefulShare * (limit > 0 ? limit : kUsualLinkBitsPerS);
}

}  // namespace caravan

#include "control/fleet/forecast.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/ids.h"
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

class DryRun {
 public:
  DryRun(api::Roll roll, Fleet fleet, Duration service_time)
      : roll_(std::move(roll)), fleet_(std::move(fleet)), service_ms_(service_time / 1ms) {
    roll_.mutable_options()->set_retries(0);
    roll_.mutable_options()->set_max_failures(roll_.hosts_size());
  }

  api::RollForecast play() && {
    const size_t sites = count_spares();
    for (advance(roll_, fleet_, date_ms()); !is_over(roll_); advance(roll_, fleet_, date_ms())) {
      for (const RollHost& host : roll_.hosts()) {
        if (is_under_way(host) && !steps_.contains(host.name())) begin_step(host);
      }
      end_next_steps();
    }
    for (const RollHost& host : roll_.hosts()) {
      if (host.step() != RollHost::DONE) forecast_.add_stranded(host.name());
    }
    forecast_.set_seconds(to_seconds(now_ms_ * 1ms));
    forecast_.set_spares_needed(drains_ == 0 ? 0 : std::max<size_t>(sites, chains_needed()));
    return std::move(forecast_);
  }

 private:
  struct Step {
    int64_t ends_ms;
    Status result;
    std::string destination;
    int wave = -1;  // Of a drain.
  };

  // To a roll, the time 0 means never.
  int64_t date_ms() const { return now_ms_ + 1; }

  // Returns the number of sites.
  size_t count_spares() {
    std::set<std::string> sites;
    for (const RollHost& host : roll_.hosts()) sites.insert(site_of(fleet_.at(host.name())));
    forecast_.set_spares(std::ranges::count_if(fleet_, [&](const auto& entry) {
      const api::Host& host = entry.second;
      return host.state() == api::Host::READY && host.vms() == 0 && sites.contains(site_of(host));
    }));
    return sites.size();
  }

  // A chain has a drain going for only part of its time; for the rest, its spare is being serviced.
  size_t chains_needed() const {
    const double drain_ms = static_cast<double>(drains_ms_) / drains_;
    const double chains = std::min(roll_.options().max_parallel(), drains_) *
                          (drain_ms + static_cast<double>(service_ms_)) / drain_ms;
    return static_cast<size_t>(
        std::min<double>(std::ceil(chains), std::min(roll_.options().max_unavailable(), drains_)));
  }

  void begin_step(const RollHost& host) {
    Step& step = steps_[host.name()] = {.ends_ms = now_ms_};
    if (host.step() == RollHost::RETURNING) step.ends_ms += service_ms_;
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
    step.wave = next_wave_;
    if (forecast_.waves_size() == step.wave) forecast_.add_waves();
    api::RollForecast::Move& move = *forecast_.mutable_waves(step.wave)->add_moves();
    move.set_host(host.name());
    move.set_destination(step.destination);
    move.set_starts_after_s(to_seconds(now_ms_ * 1ms));
  }

  int64_t drain_ms(const api::Host& source, const std::string& destination) const {
    const uint64_t bytes = need_bytes(estimate_footprint(source),
                                      destination.empty() ? api::Host() : fleet_.at(destination));
    const auto limit = static_cast<double>(roll_.options().migration().bandwidth_bits_per_s());
    const double bits_per_s = kUsefulShare * (limit > 0 ? limit : kUsualLinkBitsPerS);
    return from_seconds(static_cast<double>(bytes) * 8 / bits_per_s) / 1ms + 1;
  }

  void end_next_steps() {
    if (steps_.empty()) return;
    const auto end_of = [](const auto& entry) { return entry.second.ends_ms; };
    now_ms_ = end_of(*std::ranges::min_element(steps_, {}, end_of));
    std::erase_if(steps_, [&](const auto& entry) {
      const auto& [name, step] = entry;
      if (step.ends_ms > now_ms_) return false;
      if (!step.destination.empty()) move_vms(fleet_.at(name), fleet_.at(step.destination));
      next_wave_ = std::max(next_wave_, step.wave + 1);
      end_step(roll_, fleet_.at(name), step.result, date_ms());
      return true;
    });
  }

  api::Roll roll_;
  Fleet fleet_;
  const int64_t service_ms_;
  int64_t now_ms_ = 0;
  std::map<std::string, Step> steps_;
  int next_wave_ = 0;  // A wave is the drains that begin once one of the wave before has ended.
  uint32_t drains_ = 0;
  int64_t drains_ms_ = 0;
  api::RollForecast forecast_;
};

}  // namespace

api::RollForecast forecast(api::Roll roll, Fleet fleet, Duration service_time) {
  return DryRun(std::move(roll), std::move(fleet), service_time).play();
}

}  // namespace caravan

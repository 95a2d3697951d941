#include "migration/delivery.h"

#include <algorithm>
#include <bit>

#include "migration/policy/link_gauge.h"
#include "migration/protocol/timing.h"
#include "migration/transfer/share_map.h"

namespace caravan {

bool is_worth_waiting_for(const Delivery& delivery, const Need& need) {
  constexpr double kGrowth = 1.25;  // Admission counts on some.
  // The sources are likely to share the host's link, so the wait is seldom all lost.
  constexpr double kWaitForFramesSpared = 1.5;
  constexpr double kWaitToFit = 8;  // Times its own copy. Past that, another host is better.
  const auto time_for = [&](double times, uint64_t frames) {
    return from_seconds(times * static_cast<double>(frames) / need.pages_per_s);
  };
  if (need.spared == 0 || need.frames - need.spared > need.room) return false;
  if (kGrowth * static_cast<double>(need.frames) > static_cast<double>(need.room)) {
    return delivery.stuck_for < kStuckLimit &&
           delivery.time_left < kSilenceLimit + time_for(kWaitToFit, need.frames);
  }
  return delivery.stuck_for < std::min(kSilenceLimit, time_for(1, need.spared)) &&
         delivery.time_left < time_for(kWaitForFramesSpared, need.spared);
}

Deliveries::Deliveries(Hypervisor& host, const wire::Offer& offer)
    : host_(host),
      frames_(offer.frames()),
      pages_per_s_(policy::assumed_pages_per_s(offer.bandwidth_bits_per_s())) {
  if (offer.dry_run()) return;
  for (const wire::Offer::Template& offered : offer.templates()) {
    uint64_t& mapped = mapped_[identity_of(offered)];
    for (const char bits : offered.mapped()) mapped += std::popcount(static_cast<uint8_t>(bits));
  }
}

uint64_t Deliveries::frames_present(const TemplateIdentity& identity) const {
  const FramesLocked locked(host_.store());
  const TemplateIndex::Entry* const entry = host_.store().templates().find(identity);
  return entry == nullptr ? 0 : entry->present;
}

uint64_t Deliveries::frames_needed() const {
  uint64_t frames = frames_;
  for (const auto& [identity, mapped] : mapped_)
    frames -= std::min({frames, mapped, frames_present(identity)});
  return frames;
}

// Each template is judged with all that the others' wait would spare too.
std::string Deliveries::awaited() const {
  std::map<std::string, Delivery> soonest;
  uint64_t spared = 0;
  uint64_t to_reserve = 0;
  for (const auto& [identity, mapped] : mapped_) {
    const std::vector<Delivery> deliveries = host_.deliveries_of(identity);
    if (deliveries.empty()) continue;
    const Delivery first = std::ranges::min(deliveries, {}, [](const Delivery& delivery) {
      return delivery.time_left + delivery.stuck_for;
    });
    const uint64_t coming = std::min(mapped, first.frames);
    const uint64_t missing = coming - std::min(coming, frames_present(identity));
    if (missing == 0) continue;
    soonest[identity.name] = first;
    spared += missing;
    to_reserve = std::max(to_reserve, first.frames_to_reserve);
  }
  if (soonest.empty()) return "";
  const uint64_t frames = frames_needed();
  const uint64_t room = host_.store().room();
  const Need need{frames, std::min(spared, frames), room - std::min(room, to_reserve),
                  pages_per_s_};
  for (const auto& [name, delivery] : soonest) {
    if (is_worth_waiting_for(delivery, need)) return name;
  }
  return "";
}

void Deliveries::begin(Instant now) {
  frames_left_ = frames_needed();
  gained_at_ = now;
}

void Deliveries::hear(const wire::Heartbeat& heartbeat, Instant now) {
  if (!gained_at_ || heartbeat.pages_per_s() == 0) return;
  pages_per_s_ = heartbeat.pages_per_s();
  if (heartbeat.frames_left() >= frames_left_) return;
  frames_left_ = heartbeat.frames_left();
  gained_at_ = now;
}

std::optional<Delivery> Deliveries::of(const TemplateIdentity& identity, bool admitted,
                                       Instant now) const {
  const auto found = mapped_.find(identity);
  if (!gained_at_ || found == mapped_.end()) return std::nullopt;
  return Delivery{found->second, from_seconds(static_cast<double>(frames_left_) / pages_per_s_),
                  now - *gained_at_, admitted ? 0 : frames_left_};
}

}  // namespace caravan

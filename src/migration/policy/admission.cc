#include "migration/policy/admission.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/units.h"
#include "migration/policy/link_gauge.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {
namespace {

// The rates may be a peer's, and need not even be numbers.
double rate_of(const wire::Growth& guest) {
  constexpr double kMostSplitsPerS = 1e9;
  return std::fmin(std::fmax(guest.splits_per_s(), 0), kMostSplitsPerS);
}

uint64_t frames_after(std::span<const wire::Growth> guests, double seconds) {
  double frames = 0;
  for (const wire::Growth& guest : guests)
    frames += std::min<double>(rate_of(guest) * seconds, guest.likely_splits());
  return static_cast<uint64_t>(frames);
}

std::string format_rate(std::span<const wire::Growth> guests) {
  double rate = 0;
  for (const wire::Growth& guest : guests) rate += rate_of(guest);
  return format_frames(static_cast<uint64_t>(rate));
}

uint64_t frames_needed(const wire::Offer& offer, const wire::Capacity& capacity) {
  return offer.frames() - std::min(offer.frames(), capacity.linked_frames());
}

}  // namespace

uint64_t headroom(double frames_per_s) {
  return static_cast<uint64_t>(kHeadroomSeconds * frames_per_s) + kLeastHeadroomFrames;
}

std::string reason_for_giving_way(const std::string& host) {
  return fmt::format("{} is full, and the drain gave way to the growth of its own VMs", host);
}

wire::Growth growth_of(double splits_per_s, uint64_t splits, uint64_t once_shared) {
  const auto left_of = [&](uint64_t pages) { return pages - std::min(pages, splits); };
  wire::Growth growth;
  growth.set_splits_per_s(splits_per_s);
  growth.set_likely_splits(
      std::max(left_of(once_shared / kPartEverSplit), left_of(once_shared) / kPartOfRestSplit));
  return growth;
}

std::optional<wire::Growth> growth_of_resident(double splits_per_s, uint64_t splits,
                                               uint64_t pages) {
  if (splits_per_s < kLeastSplitsPerS) return std::nullopt;
  return growth_of(splits_per_s, splits, pages / kPartSharedByResident);
}

Prospect prospect_of(const wire::Offer& offer, const wire::Capacity& capacity, double pages_per_s) {
  const uint64_t needed = frames_needed(offer, capacity);
  uint64_t pages = 0;
  for (const wire::Offer::Guest& guest : offer.guests())
    pages += guest.pages() - guest.disk().pages();
  return {.spare_frames = capacity.free_frames() - std::min(capacity.free_frames(), needed),
          .seconds = static_cast<double>(needed) / pages_per_s,
          .frames_saved_by_sharing = pages - std::min(pages, needed),
          .group = {offer.growth().begin(), offer.growth().end()},
          .residents = {capacity.residents().begin(), capacity.residents().end()}};
}

Status check_growth(const Prospect& prospect, const std::string& host) {
  const double seconds = kSureShare * prospect.seconds;
  const uint64_t group = std::min(frames_after(prospect.group, seconds),
                                  prospect.frames_saved_by_sharing / kPartEverSplit);
  const uint64_t residents = frames_after(prospect.residents, seconds + kReserveSeconds);
  if (group + residents <= prospect.spare_frames) return ok();
  return error(Code::kResourceExhausted,
               "{} has {} to spare beside the group, but the group's growth of {} a second{} would "
               "add at least {} in the {:.1f} s that the copy needs; pause the busiest VMs, or "
               "choose a host with more room",
               host, format_frames(prospect.spare_frames), format_rate(prospect.group),
               residents > 0
                   ? fmt::format(", and its own VMs' of {},", format_rate(prospect.residents))
                   : "",
               format_frames(group + residents), prospect.seconds);
}

Result<uint64_t> admit(const wire::Offer& offer, const wire::Capacity& capacity,
                       const StoreFigures& store, const std::string& host) {
  const uint64_t needed = frames_needed(offer, capacity);
  const uint64_t room = capacity.free_frames();
  const std::string figures = fmt::format(
      "the group needs {} ({} bytes), and {} has {} ({} bytes) free of {}{}{}",
      format_frames(needed), needed * kPageBytes, host, format_frames(room), room * kPageBytes,
      format_frames(store.capacity),
      store.short_of_disk ? ", as the file system of its --store-file holds no more" : "",
      store.reserved > 0
          ? fmt::format(", with {} reserved for other migrations", format_frames(store.reserved))
          : "");
  const std::string growth_rate = format_frames(static_cast<uint64_t>(offer.splits_per_s()));
  if (needed > room) {
    return error(Code::kResourceExhausted, "{}{}; move fewer VMs, or choose a host with more room",
                 figures,
                 offer.splits_per_s() >= 1
                     ? fmt::format(", and the group's growth is {} a second", growth_rate)
                     : "");
  }

  const auto limit = static_cast<double>(offer.bandwidth_bits_per_s());
  const Prospect prospect =
      prospect_of(offer, capacity, to_pages(limit > 0 ? limit : kFastestLinkBitsPerS));
  if (const Status fits = check_growth(prospect, host); !fits.ok())
    return error(Code::kResourceExhausted, "{}; {}", figures, message_of(fits));

  const double expected_s =
      static_cast<double>(needed) / assumed_pages_per_s(offer.bandwidth_bits_per_s());
  const auto growth = static_cast<uint64_t>(std::min(
      offer.splits_per_s() * expected_s, static_cast<double>(prospect.frames_saved_by_sharing)));
  return std::min(room, needed + std::max(growth, headroom(offer.splits_per_s())));
}

}  // namespace caravan::policy

#include "migration/admission.h"

#include <algorithm>

#include "base/units.h"

namespace caravan {
namespace {

constexpr double kBitsPerPage = kPageBytes * 8;
constexpr double kUsualLinkBitsPerS = 1e9;
constexpr double kFastestLinkBitsPerS = 25e9;

// Guests run out of pages to split, so a rate says little about what happens further off than this.
constexpr double kGrowthHorizonSeconds = 5;

}  // namespace

double assumed_pages_per_s(uint64_t bandwidth_bits_per_s) {
  const auto limit = static_cast<double>(bandwidth_bits_per_s);
  return (limit > 0 ? std::min(limit, kUsualLinkBitsPerS) : kUsualLinkBitsPerS) / kBitsPerPage;
}

double return_pages_per_s(double link_pages_per_s, Duration round_trip) {
  constexpr double kWindowPages = 600;
  return std::min(link_pages_per_s, kWindowPages / to_seconds(std::max<Duration>(round_trip, 1us)));
}

uint64_t headroom(double frames_per_s) { return static_cast<uint64_t>(2 * frames_per_s) + 64; }

std::string reason_for_giving_way(const std::string& host) {
  return fmt::format("{} is full, and the drain gave way to the growth of its own guests", host);
}

Result<uint64_t> admit(const wire::Offer& offer, uint64_t linked, const FrameStore& store,
                       const std::string& host) {
  const uint64_t needed = offer.frames() - std::min(offer.frames(), linked);
  const uint64_t room = store.available();
  const std::string figures = fmt::format(
      "the group needs {} ({} bytes), and {} has {} ({} bytes) free of {}{}", format_frames(needed),
      needed * kPageBytes, host, format_frames(room), room * kPageBytes,
      format_frames(store.capacity()),
      store.reserved() > 0
          ? fmt::format(", with {} reserved for other migrations", format_frames(store.reserved()))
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
  const double shortest_s =
      static_cast<double>(needed) * kBitsPerPage / (limit > 0 ? limit : kFastestLinkBitsPerS);
  const auto sure_growth =
      static_cast<uint64_t>(offer.splits_per_s() * std::min(shortest_s, kGrowthHorizonSeconds));
  if (needed + sure_growth > room) {
    return error(Code::kResourceExhausted,
                 "{}, but its growth of {} a second would add at least {} on the way; pause the "
                 "busiest VMs, or choose a host with more room",
                 figures, growth_rate, format_frames(sure_growth));
  }

  const double expected_s =
      static_cast<double>(needed) / assumed_pages_per_s(offer.bandwidth_bits_per_s());
  const auto growth =
      static_cast<uint64_t>(std::min<double>(offer.splits_per_s() * expected_s, store.capacity()));
  return std::min(room, needed + std::max(growth, headroom(offer.splits_per_s())));
}

}  // namespace caravan

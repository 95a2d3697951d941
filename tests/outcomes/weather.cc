#include "outcomes/weather.h"

#include <fmt/core.h>

#include <algorithm>

namespace caravan::sim {

Duration Weather::floor(double bytes) const {
  const auto bytes_per_s = [](const Rates& now) {
    return now.back_mbit > 0 ? now.there_mbit * 1e6 / 8 : 0;
  };
  Change last{0s, rates};
  for (const Change& next : changes) {
    const double carried = bytes_per_s(last.rates) * to_seconds(next.at - last.at);
    if (carried >= bytes) break;
    bytes -= carried;
    last = next;
  }
  const double rate = bytes_per_s(last.rates);
  return rate > 0 ? last.at + from_seconds(bytes / rate) : Duration::max();
}

Weather Weather::limited_to(uint64_t bits_per_s) const {
  Weather limited = *this;
  const auto limit = [&](Rates& each) {
    if (bits_per_s > 0)
      each.there_mbit = std::min(each.there_mbit, static_cast<double>(bits_per_s) / 1e6);
  };
  limit(limited.rates);
  for (Change& change : limited.changes) limit(change.rates);
  return limited;
}

Weather::Rates Weather::worst() const {
  Rates least = rates;
  for (const Change& change : changes) {
    least.there_mbit = std::min(least.there_mbit, change.rates.there_mbit);
    least.back_mbit = std::min(least.back_mbit, change.rates.back_mbit);
  }
  return least;
}

std::string Weather::to_string() const {
  std::string text = fmt::format("{:.1f}/{:.1f} Mbit/s, {:.2f} ms", rates.there_mbit,
                                 rates.back_mbit, to_milliseconds(round_trip));
  for (const auto& [at, then] : changes)
    text +=
        fmt::format(", {:.1f}/{:.1f} at {:.2f} s", then.there_mbit, then.back_mbit, to_seconds(at));
  return text;
}

}  // namespace caravan::sim

#include "outcomes/weather.h"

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

}  // namespace caravan::sim

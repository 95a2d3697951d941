#pragma once

// What happens to the link during a drain, as a schedule. It is all figures, with no I/O.
//
// The schedule is a list of spells. Each sets some conditions, and says when they hold:
//
//   back=100mbit                              all through the drain
//   tenants-there=400mbit,at=5s               from then on
//   link=silent,at=70%,for=5s                 once, late
//   link=reset,source-etcd=reset,at=5s,for=3s,every=20s
//
// "There" is towards the destination, and "back" is from it. A percentage is of the floor on the
// clear link. Where spells overlap and set the same condition, the one listed later wins.

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "lab/bench/network.h"

namespace caravan {

struct Conditions {
  double there_bits_per_s = 0;  // 0 is unshaped.
  double back_bits_per_s = 0;
  double tenants_there_bits_per_s = 0;  // Of payload.
  double tenants_back_bits_per_s = 0;
  Cut link = Cut::kNone;
  Cut source_etcd = Cut::kNone;
  Cut destination_etcd = Cut::kNone;
};

struct Spell {
  static Result<Spell> parse(std::string_view text);

  std::string text;
  std::vector<std::function<void(Conditions&)>> changes;
  Duration start{};
  double start_share_of_floor = 0;
  std::optional<Duration> length;
  std::optional<Duration> period;
};

// Times are from the start of the drain.
class Weather {
 public:
  Weather(std::vector<Spell> spells, double clear_bits_per_s, uint64_t footprint_bytes);

  Conditions clear() const { return {clear_bits_per_s_, clear_bits_per_s_}; }
  Conditions at(Duration time) const;
  // The first time after `time` at which a spell begins or ends.
  std::optional<Duration> next_change(Duration time) const;

  // The time that the footprint takes at the rate that tenants leave towards the destination, plus
  // the outages within `drain_time`. Empty if the way there is unshaped, or never has room.
  std::optional<Duration> floor(Duration drain_time) const;
  // The mean of a figure from the start until `end`.
  double mean(const std::function<double(const Conditions&)>& figure, Duration end) const;

 private:
  std::vector<Spell> spells_;
  double clear_bits_per_s_;
  double footprint_bits_;
};

}  // namespace caravan

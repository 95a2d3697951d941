#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"

namespace caravan::sim {

// What the link between two hosts offers a drain, and how that changes on the way. Tenants' paced
// traffic is a rate that is lower by as much.
struct Weather {
  struct Rates {
    // Towards the destination, and back. Zero is a cut.
    double there_mbit = 1000;
    double back_mbit = 1000;
    bool etcd_cut = false;  // For the source.
  };
  struct Change {
    Duration at;  // Since the drain began.
    Rates rates;
  };

  Rates rates;
  Duration round_trip = 100us;
  std::vector<Change> changes;       // In the order of their times.
  size_t largest_packet = SIZE_MAX;  // The path drops larger ones, in both directions.

  // How long the way there needs for this much. Nothing gets on while either way is cut.
  Duration floor(double bytes) const;
  // As a drain with this `--bandwidth` finds it. Zero is no limit.
  Weather limited_to(uint64_t bits_per_s) const;
  Rates worst() const;
  std::string to_string() const;
};

}  // namespace caravan::sim

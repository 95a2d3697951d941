#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/meters.h"
#include "migration/policy/situation.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {

// What the source measures of the way back, and of the load that loans put on it.
//
// While the destination has more to send than room, what arrives is the capacity. At other times it
// is only a lower bound. So when the plan could use more than has been seen, the gauge *probes*: it
// asks the destination for a moment of padding.
class ReturnGauge {
 public:
  // What is known as a heartbeat arrives. The bytes are totals.
  struct Sample {
    uint64_t bytes = 0;
    uint64_t checkpoint_bytes = 0;  // Of those.
    double lent_writes_per_s = 0;   // What the guests that are lent used to write at home.
    bool backlogged = false;
    Duration round_trip{};
  };
  void hear(const Sample& sample, Instant now);

  // Call it on every tick, with what all guests write. It gives the padding to ask for, in pages.
  uint32_t probe(double writes_per_s, double there_pages_per_s, Instant now);
  // The next may come at once, if loans have set the figure. It may be their load on the hosts
  // that it shows.
  void hasten_probe();

  // Until the way back has been full, it is taken to be no slower than the way there.
  ReturnFigures figures(double there_pages_per_s) const;

 private:
  // Two sums in which the past fades.
  struct Ratio {
    double amount = 0;
    double per = 0;
    void fade(Duration time, Duration window);
  };

  bool probing(Instant now) const { return probed_at_ && now < *probed_at_ + probe_time(); }
  Duration ramp_time() const { return kReturnRampRoundTrips * last_.round_trip; }
  Duration probe_time() const { return kReturnProbeTime + ramp_time() + 4 * last_.round_trip; }

  Sample last_;
  std::optional<Instant> heard_at_;
  std::optional<Instant> probed_at_;
  Ratio arrivals_;       // Pages a second.
  Ratio full_arrivals_;  // The same, while the destination was backlogged.
  Ratio cost_;           // Pages that came back, for each that would have been written at home.
  double pages_per_s_ = 0;
  double before_probe_ = 0;  // What that was as the last probe began.
  int backoff_ = 1;
  bool has_been_full_ = false;
  bool filled_by_loans_ = false;  // Since the last probe that was hastened.
};

}  // namespace caravan::policy

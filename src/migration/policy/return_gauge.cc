#include "migration/policy/return_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ids.h"
#include "migration/protocol/timing.h"

namespace caravan::policy {
namespace {

double pages_in(uint64_t bytes) { return static_cast<double>(bytes) / kPageBytes; }

// The window of a slow way back is so long that a whole probe would hardly show in it, however fast
// it had become. So a probe that has it to itself is measured by itself.
bool probe_stands_alone(double pages_per_s, Duration probe_time, double lent_writes_per_s) {
  return lent_writes_per_s == 0 && pages_per_s * to_seconds(2 * probe_time) < kWindowPages;
}

}  // namespace

void ReturnGauge::Ratio::fade(Duration time, Duration window) {
  const double kept = std::exp(-to_seconds(time) / to_seconds(window));
  amount *= kept;
  per *= kept;
}

void ReturnGauge::hear(const Sample& sample, Instant now) {
  const Sample last = std::exchange(last_, sample);
  const Duration time = now - std::exchange(heard_at_, now).value_or(Instant{});
  // Such a silence was a cut, which says nothing of the rate before it or after.
  if (time > kShortestLease) return;
  const double seconds = to_seconds(time);
  const double pages = pages_in(sample.bytes - last.bytes);
  const Duration window =
      sample.round_trip + std::clamp(from_seconds(kWindowPages / std::max(1.0, pages_per_s_)),
                                     kReturnWindow,
                                     has_been_full_ ? kLongestReturnWindow : kReturnWindow);
  const auto measure = [&](Ratio& rate, bool counts) -> std::optional<double> {
    rate.fade(time, window);
    if (!counts) return std::nullopt;
    rate = {rate.amount + pages, rate.per + seconds};
    if (rate.per < to_seconds(kLeastSample)) return std::nullopt;
    return rate.amount / rate.per;
  };

  const bool ramping = probed_at_ && now < *probed_at_ + ramp_time();
  const std::optional<double> at_least = measure(arrivals_, true);
  if (const auto capacity = measure(full_arrivals_, sample.backlogged && !ramping)) {
    pages_per_s_ = *capacity;
    has_been_full_ = true;
    filled_by_loans_ |= sample.lent_writes_per_s > 0;
  } else if (!has_been_full_ || !probing(now) ||
             !probe_stands_alone(pages_per_s_, probe_time(), sample.lent_writes_per_s)) {
    pages_per_s_ = std::max(pages_per_s_, at_least.value_or(0));
  }

  // Guests that are waiting for room write less than they would.
  if (sample.backlogged) return;
  cost_.fade(time, kCostWindow);
  cost_.amount += pages_in(sample.checkpoint_bytes - last.checkpoint_bytes);
  cost_.per += sample.lent_writes_per_s * seconds;
}

uint32_t ReturnGauge::probe(double writes_per_s, double there_pages_per_s, Instant now) {
  // A probe slows the way there, whose acknowledgements it holds up. So there is none while the way
  // back is about as fast as that, and they grow rarer for as long as they find nothing new.
  const bool lacking =
      std::min(writes_per_s / kAboutAsFast, kAboutAsFast * there_pages_per_s) > pages_per_s_;
  const bool news = std::abs(pages_per_s_ - before_probe_) > (1 - kAboutAsFast) * pages_per_s_;
  const Duration interval = kProbeTimesBetweenProbes * probe_time() * (news ? 1 : backoff_);
  if (lacking && (!probed_at_ || now > *probed_at_ + interval)) {
    backoff_ = std::min(news ? 2 : 2 * backoff_, kProbeTimesBetweenProbes);
    before_probe_ = pages_per_s_;
    probed_at_ = now;
    if (has_been_full_ && probe_stands_alone(pages_per_s_, probe_time(), last_.lent_writes_per_s))
      arrivals_ = {};
  }
  if (!probing(now)) return 0;
  const double wanted = std::min(writes_per_s, std::max(there_pages_per_s, pages_per_s_));
  return static_cast<uint32_t>(std::ceil(kProbeGain * wanted * to_seconds(kTickInterval)));
}

void ReturnGauge::hasten_probe() {
  if (std::exchange(filled_by_loans_, false)) probed_at_.reset();
}

ReturnFigures ReturnGauge::figures(double there_pages_per_s) const {
  const double one_stream =
      kStreamWindowPages / to_seconds(std::max<Duration>(last_.round_trip, 1us));
  const double assumed = has_been_full_ ? 1 : std::min(there_pages_per_s, one_stream);
  return {.pages_per_s = std::max(pages_per_s_, assumed),
          .cost = (cost_.amount + kCostPriorPages) / (cost_.per + kCostPriorPages),
          .measured = has_been_full_};
}

}  // namespace caravan::policy

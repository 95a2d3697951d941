#include "outcomes/verdict.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "migration/protocol/timing.h"

namespace caravan::sim {
namespace {

using Kind = Complaint::Kind;

constexpr double kLongestStopMs = 5000;
constexpr double kLeastTargetMbit = 100;
constexpr Duration kLongestTargetRoundTrip = 50ms;

double max_stall_ms(const Drain& drain) {
  return to_milliseconds(drain.options.max_stall_us() * 1us);
}

// The source learns that a stop is over by a message, and looks at its guests once a tick.
double stall_tolerance_ms(const Drain& drain, double stall_ms) {
  return stall_ms / 10 + to_milliseconds(2 * kTickInterval + drain.weather.round_trip);
}

// The destination is too small for what the guests may come to, or the source has no room for a
// loan, and the reason says so.
bool may_fail(const Drain& drain, const std::string& reason) {
  const bool tight =
      drain.scenario.destination_memory_bytes.value_or(UINT64_MAX) < most_bytes(drain.scenario);
  const auto says = [&](const char* words) { return absl::StrContains(reason, words); };
  return (tight && (says("growth") || says("the group needs"))) ||
         (drain.source_free_bytes && says("--max-stall"));
}

bool easy_on_guests(const Drain& drain, const Figures& figures) {
  const double limit_ms =
      std::max(50.0, max_stall_ms(drain)) + to_milliseconds(4 * drain.weather.round_trip);
  return figures.state == api::Migration::COMMITTED && figures.work_kept >= 0.95 &&
         std::max(figures.worst_stall_ms, figures.reported_stall_ms) <= limit_ms;
}

}  // namespace

const char* name_of(Kind kind) {
  constexpr const char* kNames[] = {
      "broken promise",    "no end",           "no reason", "standstill",
      "stall understated", "stall overstated", "no commit", "slower than a fixed mode"};
  return kNames[static_cast<int>(kind)];
}

std::string Complaint::to_string() const { return fmt::format("{}: {}", name_of(kind), details); }

bool inside_target(const Drain& drain) {
  const Weather weather = drain.weather.limited_to(drain.options.bandwidth_bits_per_s());
  const auto wide = [](const Weather::Rates& rates) {
    return std::min(rates.there_mbit, rates.back_mbit) >= kLeastTargetMbit;
  };
  // It must ride out a cut.
  const auto wide_or_cut = [&](const Weather::Change& change) {
    return wide(change.rates) ||
           (change.rates.there_mbit == 0 && &change != &weather.changes.back());
  };
  return wide(weather.rates) && std::ranges::all_of(weather.changes, wide_or_cut) &&
         weather.round_trip <= kLongestTargetRoundTrip && weather.largest_packet == SIZE_MAX &&
         drain.options.timeout_ms() == 0;
}

std::vector<Complaint> judge(const Drain& drain, const Figures& figures) {
  std::vector<Complaint> complaints;
  const std::string reason = figures.reason.str();
  const std::string& state = api::Migration::State_Name(figures.state);
  if (!figures.ended) {
    complaints.push_back({Kind::kNoEnd, fmt::format("{} after {:.0f} s", state, figures.seconds)});
  } else if (figures.state != api::Migration::COMMITTED) {
    if (reason.empty()) complaints.push_back({Kind::kNoReason, state});
    if (inside_target(drain) && !may_fail(drain, reason))
      complaints.push_back({Kind::kNoCommit, reason});
  }

  // The oracle watches the guests' own steps.
  if (figures.standstill_ms > std::max(kLongestStopMs, max_stall_ms(drain)))
    complaints.push_back(
        {Kind::kStandstill, fmt::format("a client waited {:.0f} ms", figures.standstill_ms)});

  const double reported = figures.reported_stall_ms;
  const auto misreported = [&](Kind kind, double seen) {
    complaints.push_back({kind, fmt::format("{:.0f} ms reported, {:.0f} seen", reported, seen)});
  };
  if (const double seen = figures.stop_with_memory_ms;
      reported < seen - stall_tolerance_ms(drain, seen))
    misreported(Kind::kStallUnderstated, seen);
  // A client misses as much of a stop as it thinks for. The figure may include a short time in
  // which the destination still held the client.
  if (const double seen =
          std::min(figures.worst_stall_ms, figures.stop_ms + to_milliseconds(kLapseGrace));
      drain.clients.think_time && reported > seen + to_milliseconds(2 * *drain.clients.think_time) +
                                                 stall_tolerance_ms(drain, seen))
    misreported(Kind::kStallOverstated, seen);
  return complaints;
}

std::optional<Complaint> judge_default(const Drain& drain, const Figures& automatic,
                                       std::span<const Figures> fixed) {
  if (!inside_target(drain)) return std::nullopt;
  std::optional<double> best;
  for (const Figures& each : fixed) {
    if (easy_on_guests(drain, each)) best = std::min(best.value_or(each.seconds), each.seconds);
  }
  // The same plan can take a tick more or less, and some of these drains last only a few.
  if (!best || (automatic.state == api::Migration::COMMITTED &&
                automatic.seconds <= 1.02 * *best + to_seconds(2 * kTickInterval)))
    return std::nullopt;
  return Complaint{Kind::kSlowerThanAFixedMode,
                   fmt::format("{:.3f} s against {:.3f}", automatic.seconds, *best)};
}

}  // namespace caravan::sim

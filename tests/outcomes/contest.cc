#include "outcomes/contest.h"

#include <algorithm>

#include "base/ids.h"
#include "sim/dice.h"

namespace caravan::sim {
namespace {

using Options = api::MigrationOptions;

constexpr auto kStallInACut = 1000ms;
constexpr double kPagesPerMbit = 1e6 / 8 / kPageBytes;

// Three sets of guests, which together write `load` times what the link carries, and which it would
// take about `seconds` to copy.
std::string draw_host(Dice& dice, double mbit, double seconds, double load) {
  std::string text;
  const double weights[] = {dice.scale(1, 10), dice.scale(1, 10), dice.scale(1, 10)};
  for (int set = 0; set < 3; ++set) {
    const uint32_t count = dice.between(1, 7);
    const double private_fraction = dice.real(0.2, 0.7);
    const double pages = seconds * mbit * kPagesPerMbit / 3 / (1 + count * private_fraction);
    const double share = weights[set] / (weights[0] + weights[1] + weights[2]);
    text += fmt::format(
        "[[template]]\nname = 't{0}'\nsize = '{1}KiB'\n"
        "[[guests]]\nname = 'g{0}'\ntemplate = 't{0}'\ncount = {2}\nprivate_fraction = {3:.2f}\n"
        "writes_per_s = {4:.0f}\nreads_per_s = 500\nzipf = {5}\nworking_set = {6}\n",
        set, 4 * static_cast<uint64_t>(pages), count, private_fraction,
        share * load * mbit * kPagesPerMbit / count, dice.one_of({0.0, 0.7, 0.99, 0.99}),
        dice.one_of({0.1, 0.5, 1.0}));
  }
  return text;
}

// Tenants take up to half of the way there, and up to 95% of the way back.
Weather::Rates draw_rates(Dice& dice, double mbit) {
  return {mbit * (dice.chance(0.3) ? dice.real(0.5, 1) : 1),
          mbit * (dice.chance(0.7) ? dice.scale(0.05, 1) : 1)};
}

Weather draw_weather(Dice& dice, double mbit, double seconds) {
  Weather weather{draw_rates(dice, mbit), dice.one_of<Duration>({100us, 100us, 2ms, 10ms, 30ms})};
  const Duration at = from_seconds(dice.real(0.1, 0.9) * seconds);
  if (dice.chance(0.3)) {
    weather.changes = {{at, draw_rates(dice, mbit)}};
  } else if (dice.chance(0.3)) {
    weather.changes = {{at, {0, 0}}, {at + dice.scale(200ms, 4s), weather.rates}};
  }
  return weather;
}

Duration stall_limit(const Weather& weather, double mbit) {
  const double back = weather.worst().back_mbit;
  return (back == 0 ? kStallInACut : back < mbit / 5 ? 100ms : 50ms) + 4 * weather.round_trip;
}

}  // namespace

bool Contest::sound(const Figures& figures) const {
  const bool cut = stall_limit >= kStallInACut;
  const double excused = cut ? figures.worst_stall_ms / 1000 / figures.seconds : 0;
  return figures.state == api::Migration::COMMITTED &&
         figures.worst_stall_ms <= to_milliseconds(stall_limit) &&
         figures.work_kept + excused >= 0.95;
}

double Contest::over_best() const {
  double ratio = 0;
  for (const Figures* const fixed : {&precopy, &relay}) {
    if (sound(*fixed)) ratio = std::max(ratio, automatic.seconds / fixed->seconds);
  }
  return ratio;
}

std::string Contest::to_string() const {
  const auto brief = [&](const Figures& figures) {
    return fmt::format("{:.3f} {:.0f} ms {:.1f}% {}", figures.over_floor, figures.worst_stall_ms,
                       100 * figures.work_kept, sound(figures) ? "sound" : "unsound");
  };
  return fmt::format("{:.3f} times the best | auto {} | precopy {} | relay {} | {}", over_best(),
                     brief(automatic), brief(precopy), brief(relay), conditions);
}

Result<Contest> hold_contest(uint64_t seed) {
  Dice dice(seed);
  const double mbit = dice.scale(100, 500);
  const double seconds = dice.real(2, 3);
  const double load = dice.scale(0.01, 1.5);
  Drain drain{.weather = draw_weather(dice, mbit, seconds), .seed = seed};
  ASSIGN_OR_RETURN(drain.scenario, parse_scenario(draw_host(dice, mbit, seconds, load), {1, seed}));

  Contest contest{fmt::format("{}; guests write {:.0f}%", drain.weather.to_string(), 100 * load),
                  stall_limit(drain.weather, mbit)};
  for (const auto& [mode, figures] : {std::pair(Options::AUTO, &contest.automatic),
                                      {Options::PRECOPY, &contest.precopy},
                                      {Options::RELAY, &contest.relay}}) {
    drain.options.set_mode(mode);
    ASSIGN_OR_RETURN(*figures, measure(drain));
    if (!figures->ended)
      return error(Code::kDeadlineExceeded, "{}: {}", Options::Mode_Name(mode),
                   figures->to_string());
  }
  return contest;
}

}  // namespace caravan::sim

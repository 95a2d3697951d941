#include "outcomes/range.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bitset>

#include "base/file.h"
#include "base/process.h"
#include "base/units.h"
#include "sim/dice.h"

namespace caravan::sim {
namespace {

using Options = api::MigrationOptions;

constexpr double kLeastMbit = 1;
constexpr double kMostMbit = 25'000;
constexpr double kFastestMbit = 100'000;
constexpr double kMostWritesOfAFork = 200;  // A second, on average.
constexpr double kPagesPerMbit = 1e6 / 8 / kPageBytes;

// What one drain may cost, roughly.
constexpr double kMostPages = 12'000;
constexpr double kMostGuestSeconds = 3'000;
constexpr double kMostWrites = 1'000'000;
constexpr double kMostRequests = 50'000;

// The drain in round figures, from which the rest is drawn.
struct Outline {
  uint32_t guests;
  double mbit;  // Towards the destination, at the start.
  Duration round_trip;
  double pages;  // To be sent.

  double floor_seconds() const { return pages / (mbit * kPagesPerMbit); }
  double likely_seconds() const { return 0.1 + 2 * floor_seconds() + 10 * to_seconds(round_trip); }
};

Outline draw_outline(Dice& dice) {
  // Some are kept to the target, where more is promised.
  const bool target = dice.chance(0.25);
  Outline outline{static_cast<uint32_t>(dice.scale(1, 1001)),
                  dice.scale(target ? 100 : kLeastMbit, kMostMbit),
                  dice.scale(50us, target ? 50ms : 1000ms)};
  const double seconds = std::min(dice.scale(0.2, 100), kMostGuestSeconds / 2 / outline.guests);
  outline.pages = std::clamp<double>(seconds * outline.mbit * kPagesPerMbit, outline.guests,
                                     kMostPages * dice.real(0.3, 1));
  return outline;
}

void draw_link(Dice& dice, const Outline& outline, Drain& drain) {
  const double least = outline.mbit >= 100 && dice.chance(0.6) ? 100 : kLeastMbit;
  double there = outline.mbit;
  if (dice.chance(0.3)) {
    drain.options.set_bandwidth_bits_per_s(static_cast<uint64_t>(outline.mbit * 1e6));
    there = dice.scale(outline.mbit, kMostMbit);
  }
  const auto any = [&] { return dice.scale(least, kMostMbit); };
  Weather& weather =
      drain.weather = {{there, dice.chance(0.5) ? there : any()}, outline.round_trip};
  if (dice.chance(0.6)) return;

  const Duration at = from_seconds(dice.real(0.02, 0.5) * (outline.likely_seconds() - 0.1));
  // A link that falls for good must not make the drain too long to simulate.
  const double slowest =
      std::clamp(outline.mbit * outline.floor_seconds() * outline.guests / kMostGuestSeconds, least,
                 kMostMbit);
  const double changed = dice.scale(slowest, std::max(slowest, std::min(10 * there, kMostMbit)));
  const auto rates = dice.one_of<Weather::Rates>(
      {{0, 0}, {changed, changed}, {changed, weather.rates.back_mbit}, {there, any()}});
  weather.changes = {{at, rates}};
  if (rates.there_mbit == 0 || dice.chance(0.4))
    weather.changes.push_back({at + dice.scale(100ms, 10s), weather.rates});
}

// Up to three sets, which differ in size and in how much of `writes_per_s` they make.
std::string draw_guests(Dice& dice, const Outline& outline, double writes_per_s) {
  const uint32_t sets = std::min(outline.guests, dice.between(1, 3));
  std::vector<double> weights(sets);
  double all = 0;
  for (double& weight : weights) all += weight = dice.scale(1, 30);

  std::string text;
  for (uint32_t set = 0, left = outline.guests; set < sets; ++set) {
    const uint32_t count = set + 1 == sets ? left : dice.between(1, left - (sets - set - 1));
    left -= count;
    const bool on_destination = dice.chance(0.25);
    const double budget = outline.pages / sets;
    const double pages = std::max(2.0 * kClientPages, budget / (1 + count * dice.real(0.1, 0.5)));
    const double private_pages = std::max(1.0, (budget - (on_destination ? 0 : pages)) / count);
    text += fmt::format(
        "[[template]]\nname = 't{0}'\nsize = '{1}KiB'\non_destination = {2}\n"
        "[[guests]]\nname = 'g{0}'\ntemplate = 't{0}'\ncount = {3}\nprivate_fraction = {4:.3f}\n"
        "writes_per_s = {5:.3f}\nwrite_bytes = 64\nreads_per_s = {6}\nzipf = {7}\n"
        "working_set = {8}\ncow_fraction = {9}\n",
        set, 4 * static_cast<uint64_t>(pages), on_destination, count,
        std::min(0.5, private_pages / pages), writes_per_s * weights[set] / all / count,
        dice.one_of({0, 2, 2000 / static_cast<int>(outline.guests)}), dice.one_of({0.0, 0.7, 0.99}),
        dice.one_of({0.1, 0.5, 1.0}), dice.one_of({0.0, 0.001, 0.05}));
  }
  return text;
}

// One parent, and three sets of forks. The last has a twentieth of them.
std::string draw_forks(Dice& dice, const Outline& outline, double writes_per_s) {
  const double private_pages = outline.pages / outline.guests;
  const double pages = std::max(2.0 * kClientPages, private_pages / dice.real(0.05, 0.3));
  std::string text = fmt::format(
      "[[template]]\nname = 'base'\nsize = '{}KiB'\n"
      "[[guests]]\nname = 'g0'\ntemplate = 'base'\ncount = 1\n"
      "writes_per_s = 10\nreads_per_s = 10\n",
      4 * static_cast<uint64_t>(pages));
  const uint32_t busy = outline.guests / 20;
  const uint32_t first = dice.between(1, outline.guests - busy - 2);
  const double of_busy = dice.real(0.05, 0.95);
  const std::pair<uint32_t, double> sets[] = {
      {first, 0.2 * (1 - of_busy)},
      {outline.guests - busy - first - 1, 0.8 * (1 - of_busy)},
      {busy, of_busy}};
  for (uint32_t set = 0; const auto& [count, share] : sets) {
    const uint32_t parent = dice.between(0, set++);
    const int write_bytes = dice.one_of({64, 512, 4096});
    const double zipf = dice.one_of({0.3, 0.99});
    text += fmt::format(
        "[[guests]]\nname = 'g{}'\nclone_of = 'g{}-0'\ncount = {}\nprivate_fraction = {:.3f}\n"
        "writes_per_s = {:.3f}\nwrite_bytes = {}\nreads_per_s = 2\nzipf = {}\n",
        set, parent, count, private_pages / pages, share * writes_per_s / count, write_bytes, zipf);
  }
  return text;
}

void draw_hosts(Dice& dice, const Outline& outline, Drain& drain) {
  if (dice.chance(0.1)) {
    // The templates and the private pages fit, and some of the growth.
    double pages = 0;
    for (const TemplateSpec& image : drain.scenario.templates) pages += image.pages;
    for (const GuestSet& set : drain.scenario.sets)
      pages += set.count * std::ceil(set.pages * set.workload.private_fraction);
    drain.scenario.destination_memory_bytes =
        static_cast<uint64_t>(pages * dice.scale(1, 2)) * kPageBytes;
  }
  if (dice.chance(0.2))
    drain.source_free_bytes =
        (static_cast<uint64_t>(dice.scale(1, outline.pages)) - 1) * kPageBytes;
}

std::string describe(const Drain& drain, const Outline& outline, double load) {
  const Options& options = drain.options;
  std::string text = fmt::format("{} guests, {}, write {:.3g} times the link; {}", outline.guests,
                                 format_bytes(static_cast<uint64_t>(outline.pages) * kPageBytes),
                                 load, drain.weather.to_string());
  if (options.bandwidth_bits_per_s() > 0)
    text += fmt::format("; --bandwidth {:.1f}mbit", outline.mbit);
  if (options.commit_each()) text += "; --commit each";
  if (options.max_stall_us() > 0)
    text += fmt::format("; --max-stall {}ms", options.max_stall_us() / 1000);
  if (drain.source_free_bytes)
    text += fmt::format("; {} free on the source", format_bytes(*drain.source_free_bytes));
  if (const auto bytes = drain.scenario.destination_memory_bytes)
    text += fmt::format("; a destination of {}", format_bytes(*bytes));
  text += drain.clients.think_time
              ? fmt::format("; clients think {:.0f} ms", to_milliseconds(*drain.clients.think_time))
              : "; no clients";
  return text + (inside_target(drain) ? "; inside the target" : "");
}

// What a worker leaves in shared memory for each draw.
struct Finding {
  bool inside_target = false;
  std::bitset<32> complaints;  // By kind.
};

Finding try_every_mode(Drawer drawer, uint64_t seed) {
  Draw draw = drawer(seed).value();
  Finding finding{inside_target(draw.drain)};
  std::string line = fmt::format("seed {}: {}", seed, draw.conditions);
  std::string details;
  std::vector<Figures> all;
  const auto complain = [&](const std::string& mode, const Complaint& complaint) {
    finding.complaints.set(static_cast<size_t>(complaint.kind));
    details += fmt::format("  --seed {} --mode {}: {}\n", seed, mode, complaint.to_string());
  };
  for (const auto mode : {Options::AUTO, Options::PRECOPY, Options::POSTCOPY, Options::RELAY}) {
    const std::string name = absl::AsciiStrToLower(Options::Mode_Name(mode));
    draw.drain.options.set_mode(mode);
    const Result<Figures> measured = measure(draw.drain);
    const Figures& figures = all.emplace_back(measured.value_or(Figures{}));
    if (!measured.ok()) {
      complain(name, {Complaint::Kind::kBrokenPromise, message_of(measured.status())});
      continue;
    }
    line += fmt::format(" | {} {} {:.2f} s, {:.0f} ms, {:.0f}%", name,
                        api::Migration::State_Name(figures.state), figures.seconds,
                        figures.worst_stall_ms, 100 * figures.work_kept);
    for (const Complaint& complaint : judge(draw.drain, figures)) complain(name, complaint);
  }
  if (const auto complaint = judge_default(draw.drain, all.front(), std::span(all).subspan(1)))
    complain("auto", *complaint);
  fmt::print("{} | {}\n{}", line, details.empty() ? "ok" : "FAILED", details);
  (void)std::fflush(stdout);
  return finding;
}

}  // namespace

Result<Draw> draw_drain(uint64_t seed) {
  Dice dice(seed);
  const Outline outline = draw_outline(dice);
  const double seconds = outline.likely_seconds();
  Draw draw{{.seed = seed}};
  Drain& drain = draw.drain;
  draw_link(dice, outline, drain);

  const double link_pages = outline.mbit * kPagesPerMbit;
  const double writes_per_s =
      dice.chance(0.1) ? 0 : std::min(dice.scale(0.001, 30) * link_pages, kMostWrites / seconds);
  draw.scenario = draw_guests(dice, outline, writes_per_s);
  ASSIGN_OR_RETURN(drain.scenario, parse_scenario(draw.scenario, {1, seed}));
  draw_hosts(dice, outline, drain);

  const Duration quickest = from_seconds(outline.guests * seconds / kMostRequests);
  drain.clients = {std::max(quickest, dice.scale(1ms, 1s)), dice.between(1, 4)};
  if (dice.chance(0.2)) drain.clients.think_time.reset();
  drain.options.set_commit_each(dice.chance(0.2));
  if (dice.chance(0.15)) drain.options.set_max_stall_us(dice.scale(10ms, 30s) / 1ms * 1000);

  drain.warm_up = std::min<Duration>(drain.warm_up, from_seconds(seconds / 2));
  const Weather weather = drain.weather.limited_to(drain.options.bandwidth_bits_per_s());
  drain.limit = 3min + 20 * weather.floor(outline.pages * kPageBytes);
  draw.conditions = describe(drain, outline, writes_per_s / link_pages);
  return draw;
}

Result<Draw> draw_crowd(uint64_t seed) {
  Dice dice(seed);
  const Outline outline{static_cast<uint32_t>(dice.scale(50, 1001)), dice.scale(100, kFastestMbit),
                        dice.scale(50us, 50ms), kMostPages * dice.real(1, 2)};
  const double link_pages = outline.mbit * kPagesPerMbit;
  const double writes_per_s =
      std::min(dice.scale(0.003, 3) * link_pages, kMostWritesOfAFork * outline.guests);
  const double seconds = outline.likely_seconds() + to_seconds(outline.guests * 1ms);
  Draw draw{{.weather = {{outline.mbit, outline.mbit}, outline.round_trip},
             .clients = {std::max(from_seconds(outline.guests * seconds / kMostRequests),
                                  dice.scale(20ms, 1s)),
                         1},
             .seed = seed,
             .warm_up = 100ms},
            draw_forks(dice, outline, writes_per_s)};
  ASSIGN_OR_RETURN(draw.drain.scenario, parse_scenario(draw.scenario, {1, seed}));
  draw.drain.options.set_commit_each(dice.chance(0.2));
  draw.conditions = "forks: " + describe(draw.drain, outline, writes_per_s / link_pages);
  return draw;
}

// Most of their pages are zeros, which cost tables and audits, but no memory here.
Result<Draw> draw_giants(uint64_t seed) {
  Dice dice(seed);
  const Outline outline{dice.between(1, 4), dice.scale(100, kFastestMbit), dice.scale(50us, 10ms),
                        kMostPages * dice.real(1, 2)};
  const double link_pages = outline.mbit * kPagesPerMbit;
  const double writes_per_s = std::min(dice.scale(0.01, 1) * link_pages, kMostWrites / 100);
  const double pages = dice.scale(16, 128) * kMiB / kPageBytes;
  const double seconds = outline.likely_seconds();
  const Duration think_time =
      std::max(from_seconds(outline.guests * seconds / kMostRequests), dice.scale(50us, 5ms));
  const int slowness = dice.one_of({1, 1, 10, 100});
  const int write_bytes = dice.one_of({64, 4096});
  Draw draw{
      {.weather = {{outline.mbit, outline.mbit}, outline.round_trip},
       .clients = {think_time},
       .slowness = slowness,
       .seed = seed},
      fmt::format("[[template]]\nname = 'db'\nsize = '{}KiB'\nzero_fraction = 0.95\n"
                  "[[guests]]\nname = 'db'\ntemplate = 'db'\ncount = {}\n"
                  "private_fraction = {:.3f}\nwrites_per_s = {:.1f}\nwrite_bytes = {}\n"
                  "reads_per_s = 100\nburst = {{every_s = {:.3f}, for_s = {:.3f}, factor = 4}}\n",
                  4 * static_cast<uint64_t>(pages), outline.guests,
                  std::min(0.8, outline.pages / outline.guests / pages),
                  writes_per_s / outline.guests, write_bytes, seconds / 2, seconds / 10)};
  ASSIGN_OR_RETURN(draw.drain.scenario, parse_scenario(draw.scenario, {1, seed}));
  draw.conditions = fmt::format("giants, on hosts {} times as slow: {}", slowness,
                                describe(draw.drain, outline, writes_per_s / link_pages));
  return draw;
}

// Its sets differ in size, and each has a share of the writes that has nothing to do with that.
Result<Draw> draw_mixed(uint64_t seed) {
  Dice dice(seed);
  const uint32_t counts[] = {dice.between(1, 3), dice.between(2, 12),
                             static_cast<uint32_t>(dice.scale(20, 300))};
  const Outline outline{counts[0] + counts[1] + counts[2], dice.scale(200, 2000),
                        dice.scale(50us, 10ms), kMostPages * dice.real(1, 2)};
  const double link_pages = outline.mbit * kPagesPerMbit;
  const double load = dice.scale(0.02, 2);
  const double sizes[] = {dice.scale(1, 10), dice.scale(0.3, 3), dice.scale(1, 10)};
  const double writes[] = {dice.scale(1, 100), dice.scale(1, 100), dice.scale(1, 100)};
  const auto share = [](const double(&weights)[3], int set) {
    return weights[set] / (weights[0] + weights[1] + weights[2]);
  };
  std::string text;
  for (int set = 0; set < 3; ++set) {
    const double private_fraction = dice.real(0.1, 0.7);
    const double pages = share(sizes, set) * outline.pages / (1 + counts[set] * private_fraction);
    const double zipf = dice.one_of({0.0, 0.7, 0.99});
    const double working_set = dice.one_of({0.1, 0.5, 1.0});
    const int write_bytes = dice.one_of({64, 4096, 4096});
    text += fmt::format(
        "[[template]]\nname = 't{0}'\nsize = '{1}KiB'\n"
        "[[guests]]\nname = 'g{0}'\ntemplate = 't{0}'\ncount = {2}\nprivate_fraction = {3:.3f}\n"
        "writes_per_s = {4:.2f}\nwrite_bytes = {5}\nreads_per_s = 5\nzipf = {6}\n"
        "working_set = {7}\n",
        set, 4 * static_cast<uint64_t>(std::max(2.0 * kClientPages, pages)), counts[set],
        private_fraction, share(writes, set) * load * link_pages / counts[set], write_bytes, zipf,
        working_set);
  }
  const int slowness = dice.one_of({1, 1, 10});
  Draw draw{{.weather = {{outline.mbit, outline.mbit}, outline.round_trip},
             .clients = {outline.guests * dice.scale(200us, 5ms), 1},
             .slowness = slowness,
             .seed = seed,
             .warm_up = 200ms},
            text};
  ASSIGN_OR_RETURN(draw.drain.scenario, parse_scenario(draw.scenario, {1, seed}));
  draw.conditions = fmt::format("mixed, on hosts {} times as slow: {}", slowness,
                                describe(draw.drain, outline, load));
  return draw;
}

Result<Draw> draw_any(uint64_t seed) {
  return seed % 3 == 0 ? draw_crowd(seed) : seed % 10 == 7 ? draw_giants(seed) : draw_drain(seed);
}

Survey survey_range(Drawer drawer, uint64_t first_seed, uint64_t draws, unsigned jobs) {
  using Counter = std::atomic<uint64_t>;
  const SharedFile shared =
      SharedFile::map(
          create_memory_file("findings", sizeof(Counter) + draws * sizeof(Finding)).value())
          .value();
  Counter& taken = *shared.at<Counter>(0);
  const std::span<Finding> findings(shared.at<Finding>(sizeof(Counter)), draws);

  (void)std::fflush(stdout);
  std::vector<pid_t> workers(jobs);
  for (pid_t& worker : workers) {
    worker = ::fork();
    CHECK(worker >= 0);
    if (worker > 0) continue;
    for (uint64_t next = taken++; next < draws; next = taken++)
      findings[next] = try_every_mode(drawer, first_seed + next);
    std::_Exit(0);
  }
  for (const pid_t worker : workers) CHECK(wait_for_exit(worker) == 0);

  Survey survey{draws};
  for (uint64_t index = 0; index < draws; ++index) {
    const Finding& finding = findings[index];
    survey.inside_target += finding.inside_target ? 1 : 0;
    for (size_t kind = 0; kind < finding.complaints.size(); ++kind) {
      if (finding.complaints[kind])
        survey.failures[static_cast<Complaint::Kind>(kind)].push_back(first_seed + index);
    }
  }
  return survey;
}

std::string Survey::to_string() const {
  constexpr size_t kMostShown = 20;
  std::string text = fmt::format("{} draws, {} of them inside the target\n", draws, inside_target);
  for (const auto& [kind, seeds] : failures) {
    text += fmt::format("{:5} {}: {}\n", seeds.size(), name_of(kind),
                        fmt::join(std::span(seeds).first(std::min(seeds.size(), kMostShown)), " "));
  }
  return text;
}

}  // namespace caravan::sim

#include "sim/random_planner.h"

#include <optional>

#include "migration/policy/wave_planner.h"

namespace caravan::sim {

using policy::Guests;
using policy::PageSources;
using policy::Situation;

namespace {

// How one question is answered.
struct Habit {
  explicit Habit(Dice& dice)
      : whim(dice.one_of({0.0, 0.01, 0.5, 1.0, 1.0})),
        yes(dice.one_of({0.0, 0.002, 0.05, 0.5, 1.0})) {}

  double whim;  // The chance that the real planner's answer is not used.
  double yes;   // The chance of a yes then.
};

struct Whims {
  Dice& dice;
  Habit recalls{dice};
  Habit due{dice};
  Habit lends{dice};
  Habit rations{dice};
  Habit sends{dice};
  double most_ration = dice.chance(0.5) ? 0 : dice.scale(0.1, 1000);

  Guests some(const Situation& now, const Habit& habit) {
    return now.guests.where([&](const policy::GuestFigures&) { return dice.chance(habit.yes); });
  }
};

std::optional<Whims> whims;
bool eager = false;

bool on_a_whim(Habit Whims::*question) { return whims->dice.chance(((*whims).*question).whim); }

class EagerPlanner final : public policy::WavePlanner {
 public:
  using WavePlanner::WavePlanner;
  size_t messages_ahead(double) const override { return 4; }
};

class RandomPlanner final : public policy::WavePlanner {
 public:
  using WavePlanner::WavePlanner;

  Guests review(const Situation& now) override {
    const Guests real = WavePlanner::review(now);
    return on_a_whim(&Whims::recalls) ? whims->some(now, whims->recalls) : real;
  }

  Guests due(const Situation& now) override {
    const Guests real = WavePlanner::due(now);
    return on_a_whim(&Whims::due) ? whims->some(now, whims->due) : real;
  }

  bool lends(const Situation& now) const override {
    if (!on_a_whim(&Whims::lends)) return WavePlanner::lends(now);
    // A loan without frames would only end the migration at once.
    return now.staging != policy::Staging::kNone && whims->dice.chance(whims->lends.yes);
  }

  std::optional<double> ration(const Situation& now) const override {
    if (!on_a_whim(&Whims::rations)) return WavePlanner::ration(now);
    if (!whims->dice.chance(whims->rations.yes)) return std::nullopt;
    return whims->most_ration * whims->dice.real(0, 1);
  }

  size_t messages_ahead(double) const override { return on_a_whim(&Whims::sends) ? 3 : 0; }

  PageSources next_pages(const Situation& now, size_t room) override {
    if (!on_a_whim(&Whims::sends)) return WavePlanner::next_pages(now, room);
    PageSources sources;
    for (const GuestIndex guest : whims->some(now, whims->sends))
      sources.emplace_back(
          policy::PrivatePages{guest, static_cast<int>(whims->dice.between(0, kHeats - 1))});
    if (whims->dice.chance(whims->sends.yes)) sources.emplace_back(policy::Shares{});
    return sources;
  }
};

}  // namespace

void plant_random_planner(Dice& dice) { whims.emplace(Whims{dice}); }

std::unique_ptr<policy::Planner> make_planner(policy::Mode mode, bool commit_each) {
  if (!whims && eager) return std::make_unique<EagerPlanner>(mode, commit_each);
  if (!whims) return policy::make_wave_planner(mode, commit_each);
  return std::make_unique<RandomPlanner>(mode, commit_each);
}

void make_planners_eager(bool yes) { eager = yes; }

}  // namespace caravan::sim

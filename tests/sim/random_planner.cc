#include "sim/random_planner.h"

#include <optional>

#include "migration/policy/planner.h"

namespace caravan::sim {

using policy::Guests;
using policy::PageSources;
using policy::Planner;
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

bool on_a_whim(Habit Whims::*question) {
  return whims && whims->dice.chance(((*whims).*question).whim);
}

}  // namespace

void plant_random_planner(Dice& dice) { whims.emplace(Whims{dice}); }

// CMakeLists.txt has the same names.
#define PLANT(Answer, name, symbol, ...)                           \
  Answer real_##name(Planner*, __VA_ARGS__) asm("__real_" symbol); \
  Answer name(Planner*, __VA_ARGS__) asm("__wrap_" symbol)

PLANT(Guests, review, "_ZN7caravan6policy7Planner6reviewERKNS0_9SituationE", const Situation&);
PLANT(Guests, due, "_ZN7caravan6policy7Planner3dueERKNS0_9SituationE", const Situation&);
PLANT(bool, lends, "_ZNK7caravan6policy7Planner5lendsERKNS0_9SituationE", const Situation&);
PLANT(std::optional<double>, ration, "_ZNK7caravan6policy7Planner6rationERKNS0_9SituationE",
      const Situation&);
PLANT(PageSources, next_pages, "_ZN7caravan6policy7Planner10next_pagesERKNS0_9SituationEm",
      const Situation&, size_t);

Guests review(Planner* planner, const Situation& now) {
  const Guests real = real_review(planner, now);
  return on_a_whim(&Whims::recalls) ? whims->some(now, whims->recalls) : real;
}

Guests due(Planner* planner, const Situation& now) {
  const Guests real = real_due(planner, now);
  return on_a_whim(&Whims::due) ? whims->some(now, whims->due) : real;
}

bool lends(Planner* planner, const Situation& now) {
  if (!on_a_whim(&Whims::lends)) return real_lends(planner, now);
  // A loan without frames would only end the migration at once.
  return now.staging != policy::Staging::kNone && whims->dice.chance(whims->lends.yes);
}

std::optional<double> ration(Planner* planner, const Situation& now) {
  if (!on_a_whim(&Whims::rations)) return real_ration(planner, now);
  if (!whims->dice.chance(whims->rations.yes)) return std::nullopt;
  return whims->most_ration * whims->dice.real(0, 1);
}

PageSources next_pages(Planner* planner, const Situation& now, size_t room) {
  if (!on_a_whim(&Whims::sends)) return real_next_pages(planner, now, room);
  PageSources sources;
  for (const GuestIndex guest : whims->some(now, whims->sends))
    sources.emplace_back(
        policy::PrivatePages{guest, static_cast<int>(whims->dice.between(0, kHeats - 1))});
  if (whims->dice.chance(whims->sends.yes)) sources.emplace_back(policy::Shares{});
  return sources;
}

}  // namespace caravan::sim

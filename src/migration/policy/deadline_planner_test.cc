#include "migration/policy/deadline_planner.h"

#include <gtest/gtest.h>

#include "migration/policy/convoy.h"
#include "migration/policy/forecast.h"
#include "migration/policy/testing.h"

namespace caravan::policy {
namespace {

Situation in_order(std::initializer_list<GuestFigures> group) {
  Situation now = situation(group);
  now.order = now.guests.all();
  now.to_deadline = 1min;
  return now;
}

struct Plan {
  Guests tick() {
    planner.due(now);
    planner.review(now);
    return planner.due(now);
  }
  GuestFigures& operator[](uint32_t guest) { return now.guests.at(guest); }

  Situation now;
  DeadlinePlanner planner{api::MigrationOptions::AUTO, now.guests.size()};
};

constexpr GuestIndex kFirst{0};
constexpr GuestIndex kSecond{1};
constexpr GuestFigures kLarge{.by_heat = {100'000}};
constexpr GuestFigures kWriter{.by_heat = {5000}, .writes_per_s = 4000, .resends_per_s = 2000};

TEST(DeadlinePlanner, AWaveIsAFewSmallGuestsOfOnePriority) {
  const GuestFigures small{.by_heat = {1500}};
  Plan plan{in_order({small, small, small, kLarge})};
  plan.tick();
  EXPECT_EQ(plan.planner.waiting(plan.now), guests({2, 3}));

  Plan ranked{in_order({{.by_heat = {1500}, .priority = 1}, small, kLarge})};
  ranked.tick();
  EXPECT_EQ(ranked.planner.waiting(ranked.now), guests({1, 2}));
}

TEST(DeadlinePlanner, TheNextWaveIsCopiedWhileTheLastCommitsOrCannotLeave) {
  for (const Place place : {Place::kAway, Place::kHome}) {
    Plan plan{in_order({{.place = place}, {.by_heat = {9000}, .shares = 9}, {.shares = 9}})};
    plan.now.may_hand_over = false;
    EXPECT_EQ(plan.tick(), Guests{});
    EXPECT_EQ(plan.planner.next_pages(plan.now, 10),
              (PageSources{Shares{kSecond}, PrivatePages{kSecond, 0}}));
  }
}

TEST(DeadlinePlanner, AWriterIsLentWithPagesMissingButNotBeforeItsShares) {
  Plan plan{in_order({kWriter, kLarge})};
  plan[0].shares = 1;
  EXPECT_EQ(plan.tick(), Guests{});
  plan[0].shares = 0;
  EXPECT_EQ(plan.tick(), guests({0}));
  EXPECT_FALSE(plan.planner.ration(plan.now));
}

TEST(DeadlinePlanner, AWriterThatCannotBeLentIsSlowedAtOnceAndAlone) {
  Plan plan{in_order({kWriter, kWriter, kLarge})};
  plan.now.staging = Staging::kNone;
  EXPECT_EQ(plan.tick(), Guests{});
  EXPECT_EQ(plan.planner.ration(plan.now), 1000);
  EXPECT_TRUE(plan.planner.is_rationed(kFirst));
  EXPECT_FALSE(plan.planner.is_rationed(kSecond));
}

TEST(DeadlinePlanner, AWriterIsNotHurriedForLongerThanItCanAfford) {
  Plan plan{in_order({kWriter})};
  plan.now.watched = 1s;
  EXPECT_EQ(plan.tick(), Guests{});
  plan[0].backlog = plan[0].by_heat[0] = 1000;
  EXPECT_EQ(plan.tick(), guests({0}));
}

TEST(DeadlinePlanner, AGuestThatComesHomeHasItsPlaceAgain) {
  Plan plan{in_order({{.place = Place::kAway}, kLarge})};
  plan.tick();
  plan[0] = {.backlog = 900, .by_heat = {900}};
  plan.tick();
  EXPECT_EQ(plan.planner.waiting(plan.now), guests({1}));
  EXPECT_EQ(plan.planner.next_pages(plan.now, 10), (PageSources{PrivatePages{kFirst, 0}}));
}

TEST(DeadlinePlanner, AGuestThatWouldStopForTooLongIsLateAndHoldsUpNoOther) {
  Plan plan{in_order({{.pages = 16'000'000, .priority = 1}, {.pages = 100}})};
  plan[0].lendable = false;
  EXPECT_EQ(plan.tick(), guests({1}));
  const auto times = times_to_commit(plan.now, {10'000});
  EXPECT_EQ(times[kFirst], Duration::max());
  EXPECT_LT(times[kSecond], 1s);
}

TEST(Forecast, CountsWhatIsAheadTheGrowthAndTheWayToTheRegistry) {
  Situation now = in_order({{.by_heat = {10'000}, .shares = 10'000}, {.by_heat = {20'000}}});
  for (GuestFigures& guest : now.guests) guest.pages = 100'000;
  const auto second_s = [&](Duration centre) {
    return to_seconds(times_to_commit(now, {10'000, centre})[kSecond]);
  };
  EXPECT_NEAR(second_s(0s), 4.5, 0.1);
  EXPECT_NEAR(second_s(300ms), 6.9, 0.1);
  now.guests[kSecond].splits_per_s = 5000;
  EXPECT_NEAR(second_s(0s), 5.6, 0.1);
}

TEST(Convoy, MigrationsTakeTurnsByPriorityAndThenAsTheyJoined) {
  Convoy convoy;
  auto first = convoy.join();
  const auto second = convoy.join();
  first->frames = {{5, 100}, {0, 20}};
  second->frames = {{5, 3}, {1, 4}};
  EXPECT_EQ(convoy.frames_ahead(*first, 5), 0);
  EXPECT_EQ(convoy.frames_ahead(*second, 5), 100);
  EXPECT_EQ(convoy.frames_ahead(*first, 0), 7);
  first.reset();
  EXPECT_EQ(convoy.frames_ahead(*second, 1), 0);
}

TEST(Forecast, CountsWhatEachGuestOfACrowdCostsHoweverSmallItIs) {
  Situation now = situation({{.pages = 16, .by_heat = {1}}});
  now.guests.resize(1000, now.guests.front());
  now.order = now.guests.all();
  now.to_deadline = 1s;
  const PerGuest<Duration> times = times_to_commit(now, {.pages_per_s = 1e6});
  EXPECT_LT(times.front(), 500ms);
  EXPECT_GT(times.back(), 2s);
}

}  // namespace
}  // namespace caravan::policy

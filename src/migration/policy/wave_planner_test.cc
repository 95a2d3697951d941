#include "migration/policy/wave_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "migration/policy/testing.h"
#include "migration/policy/tuning.h"

namespace caravan::policy {
namespace {

using Options = api::MigrationOptions;
using enum Place;

WavePlanner planner_for(Mode mode, bool commit_each = false) { return {mode, commit_each}; }

// What a tick does.
Guests plan(WavePlanner& planner, Situation& now) {
  planner.review(now);
  Guests due = planner.due(now);
  for (const GuestIndex guest : due) now.guests[guest].place = kAway;
  return due;
}

GuestFigures writing(double writes_per_s, uint32_t backlog = 25'000) {
  return {.by_heat = {backlog}, .writes_per_s = writes_per_s};
}

GuestFigures lent(double writes_per_s) { return {.place = kAway, .writes_per_s = writes_per_s}; }

TEST(WavePlanner, LendsWhatTheWayBackCarries) {
  const struct {
    const char* what;
    Situation now;
    Guests expected;
    ReturnFigures back{10'000};
  } kCases[] = {
      {"all fit", situation({writing(5000), writing(3000, 1)}), guests({1, 0})},
      {"the lightest", situation({writing(5000), writing(3000), writing(4000)}), guests({1, 2})},
      {"a slow way back", situation({writing(500), writing(600)}), guests({0}), {1000}},
      {"writes that merge", situation({writing(500), writing(600)}), guests({0, 1}), {1000, 0.5}},
      {"a busy one", situation({writing(500), writing(600), lent(9500)}), guests({0})},
      {"a trickle", situation({writing(1)}), {}, {7}},
      {"a starved one", situation({writing(9)}), {}, {3}},
  };
  for (auto [what, now, expected, back] : kCases) {
    now.back = back;
    EXPECT_EQ(lendable(now, now.at(kHome)), expected) << what;
  }
}

TEST(WavePlanner, ChoosesAModeAndAWave) {
  const GuestFigures splitting{.by_heat = {25'000}, .writes_per_s = 500, .splits_per_s = 9};
  const Situation calm = situation({writing(90), writing(90)});
  const Situation busy = situation({writing(500), splitting});
  const Situation wild = situation({writing(50'000), writing(50'000)});
  const struct {
    const char* what;
    Mode asked;
    Situation now;
    Mode chosen;
    Guests waiting;
    bool can_lend = true;
    bool commit_each = false;
  } kCases[] = {
      {"few writes", Options::AUTO, calm, Options::PRECOPY, {}},
      {"whoever splits most is first", Options::AUTO, busy, Options::RELAY, guests({0})},
      {"too many to lend", Options::AUTO, wild, Options::RELAY, {}},
      {"as asked", Options::PRECOPY, busy, Options::PRECOPY, {}},
      {"no frames for a loan", Options::RELAY, busy, Options::PRECOPY, {}, false},
      {"committing each", Options::AUTO, wild, Options::RELAY, guests({1}), true, true},
  };
  for (auto [what, asked, now, chosen, waiting, can_lend, commit_each] : kCases) {
    WavePlanner planner = planner_for(asked, commit_each);
    if (!can_lend) now.staging = Staging::kNone;
    EXPECT_EQ(plan(planner, now), Guests{}) << what;
    EXPECT_EQ(planner.mode(), chosen) << what;
    EXPECT_EQ(planner.waiting(now), waiting) << what;
  }
}

TEST(WavePlanner, HandsAWaveOverWhenCopyingMoreWouldNotPay) {
  const struct {
    const char* what;
    Mode mode;
    GuestFigures guest;
    bool due;
    uint32_t shares = 0;
  } kCases[] = {
      {"at once", Options::POSTCOPY, {.by_heat = {9000}}, true, 1},
      {"shares are left", Options::PRECOPY, {}, false, 1},
      {"next to nothing is left", Options::PRECOPY, {.by_heat = {50}}, true},
      {"more than that", Options::PRECOPY, {.by_heat = {51}}, false},
      {"a harvest's worth", Options::PRECOPY, {.by_heat = {79}, .resends_per_s = 8000}, true},
      {"wasteful and short", Options::RELAY, {.by_heat = {3400}, .resends_per_s = 210}, true},
      {"wasteful but long", Options::RELAY, {.by_heat = {3600}, .resends_per_s = 210}, false},
      {"short but thrifty", Options::RELAY, {.by_heat = {3400}, .resends_per_s = 190}, false},
      {"only the hottest",
       Options::RELAY,
       {.by_heat = {0, 0, 0, 0, 0, 0, 900}, .resends_per_s = 210},
       true},
      {"warm pages", Options::RELAY, {.by_heat = {0, 9000}}, false},
      {"the hottest, with too much work at stake",
       Options::RELAY,
       {.by_heat = {0, 0, 0, 0, 0, 0, 40'000}, .writes_per_s = 1e6},
       false},
  };
  for (const auto& [what, mode, guest, due, shares] : kCases) {
    WavePlanner planner = planner_for(mode);
    Situation now = situation({guest});
    now.shares_left = shares;
    EXPECT_EQ(plan(planner, now).size(), due ? 1 : 0) << what;
  }
}

TEST(WavePlanner, RationsAPreCopyThatDoesNotConvergeAndThenLetsTheLightestLeaveFirst) {
  Situation now = situation(
      {{.by_heat = {0, 5000}, .writes_per_s = 2e4}, {.by_heat = {0, 5000}, .writes_per_s = 1e4}});
  WavePlanner planner = planner_for(Options::PRECOPY);
  const struct {
    std::optional<double> ration;
    Guests due;
  } kSteps[] = {{}, {}, {5000}, {1000}, {1000, guests({1})}, {1000}};
  for (const auto& [ration, due] : kSteps) {
    EXPECT_EQ(plan(planner, now), due) << to_seconds(now.watched);
    EXPECT_EQ(planner.ration(now), ration) << to_seconds(now.watched);
    now.watched += 300ms;
    now.pages_sent += 3000;
  }
  now.guests[GuestIndex{1}].backlog = 0;
  EXPECT_EQ(plan(planner, now), guests({0}));
}

Situation crowd(GuestFigures each, uint64_t footprint) {
  Situation now = situation({each});
  now.guests.resize(1000, now.guests.front());
  now.footprint = footprint;
  return now;
}

TEST(WavePlanner, PutsAsManyGuestsInAWaveAsAreSmallAndQuietTogether) {
  for (const auto& [writes_per_s, size] : {std::pair(1, 20), {40, 5}, {300, 1}}) {
    Situation now = crowd(writing(writes_per_s, 100), 100'000);
    WavePlanner planner = planner_for(Options::AUTO);
    plan(planner, now);
    EXPECT_EQ(planner.waiting(now).size(), 1000 - size) << writes_per_s;
  }
}

TEST(WavePlanner, SpreadsTheHandoversOfACrowdUnlessItStandsStill) {
  for (const Staging staging : {Staging::kAmple, Staging::kNone}) {
    Situation now = crowd(writing(1, 0), 0);
    now.staging = staging;
    WavePlanner planner = planner_for(Options::PRECOPY);
    EXPECT_EQ(plan(planner, now).size(), staging == Staging::kNone ? 1000 : kMostHandoversInATick);
    EXPECT_EQ(planner.due(now), Guests{});
  }
}

TEST(WavePlanner, KeepsACrowdAtHomeOnceTheLinkProvesFasterThanItsLoansWouldAllow) {
  Situation now = crowd(writing(80, 900), 900'000);
  WavePlanner planner = planner_for(Options::AUTO);
  for (const auto& [link, mode] : {std::pair(3e4, Options::RELAY), {6e5, Options::PRECOPY}}) {
    now.link = {link};
    plan(planner, now);
    EXPECT_EQ(planner.mode(), mode) << link;
  }
  now.guests.resize(100);
  EXPECT_FALSE(loans_drag(now, 900'000));
}

TEST(WavePlanner, KeepsACrowdAtHomeIfItIsTheHostsThatMakeTheLinkSeemSlow) {
  for (const auto& [busy_share, mode] : {std::pair(1.0, Options::RELAY), {0.3, Options::PRECOPY}}) {
    Situation now = crowd(writing(80, 900), 900'000);
    now.link = {1e5, busy_share};
    WavePlanner planner = planner_for(Options::AUTO);
    plan(planner, now);
    EXPECT_EQ(planner.mode(), mode) << busy_share;
  }
}

TEST(WavePlanner, KeepsGuestsAtHomeAndSlowsThemOnlyIfTheCopyLacksAProcessor) {
  const struct {
    const char* what;
    LinkFigures link;
    bool starved;
  } kCases[] = {
      {"a slow link", {10'000, 1}, false},
      {"a slow host", {10'000, 0.05}, true},
      {"a link that is faster than a sound host", {500'000, 0.05}, false},
  };
  for (const auto& [what, link, starved] : kCases) {
    Situation now = situation({writing(9000, 900'000), writing(9000, 900'000)});
    now.link = link;
    WavePlanner planner = planner_for(Options::AUTO);
    for (int review = 0; review < 10; ++review) {  // Cold pages go, and as many are written.
      EXPECT_EQ(plan(planner, now), Guests{}) << what;
      now.watched += 300ms;
      now.pages_sent += 3000;
    }
    EXPECT_EQ(planner.mode(), starved ? Options::PRECOPY : Options::RELAY) << what;
    EXPECT_EQ(planner.ration(now), starved ? std::optional(1000.0) : std::nullopt) << what;
  }
}

TEST(WavePlanner, GivesLoansUpAtTheirFirstFailureOnlyIfTheCopyLacksAProcessor) {
  for (const auto& [busy_share, lends] : {std::pair(1.0, true), {0.05, false}}) {
    Situation now = situation({writing(500, 0)});
    now.link.busy_share = busy_share;
    WavePlanner planner = planner_for(Options::PRECOPY);
    ASSERT_EQ(plan(planner, now), guests({0}));
    now.guests.front() = {.rests = true};
    plan(planner, now);
    EXPECT_EQ(planner.lends(now), lends) << busy_share;
  }
}

TEST(WavePlanner, StopsThousandsInAFewTicksOnceALoanHasFailed) {
  Situation now = crowd(writing(1, 0), 100'000);
  now.guests.resize(4000, now.guests.front());
  WavePlanner planner = planner_for(Options::PRECOPY);
  ASSERT_EQ(plan(planner, now).size(), kMostHandoversInATick);
  now.guests.front() = {.rests = true};
  EXPECT_EQ(plan(planner, now), Guests{});
  EXPECT_FALSE(planner.lends(now));
  now.guests.front().rests = false;
  for (const size_t leaving : {1024, 1024, 1024, 865})
    EXPECT_EQ(plan(planner, now).size(), leaving);
}

TEST(WavePlanner, TakesAMessagesPagesInOrderAsTheFirstOfACrowdRunOut) {
  Situation now = crowd(writing(1, 10), 10'000);
  WavePlanner planner = planner_for(Options::PRECOPY);
  plan(planner, now);
  const auto pages = [](uint32_t guest, int heat) { return PrivatePages{GuestIndex{guest}, heat}; };
  for (uint32_t guest = 0; guest < 998; ++guest) now.guests[GuestIndex{guest}].by_heat = {0, 1};
  EXPECT_EQ(planner.next_pages(now, 20), (PageSources{pages(998, 0), pages(999, 0)}));
  EXPECT_EQ(planner.next_pages(now, 21), (PageSources{pages(998, 0), pages(999, 0), pages(0, 1)}));
}

TEST(WavePlanner, RecallsACrowdOnlyAfterAsLongAsItTakesToLendIt) {
  Situation now = crowd(lent(10), 100'000);
  now.guests.front() = {.backlog = 25'000, .by_heat = {25'000}};
  now.back = {1000};
  WavePlanner planner = planner_for(Options::RELAY);
  for (int review = 0; review < 150; ++review) ASSERT_EQ(planner.review(now), Guests{});
  for (int review = 150; review < 200; ++review) planner.review(now);
  EXPECT_EQ(planner.review(now).size(), 999U);
}

TEST(WavePlanner, EndsACopyThatIsMostlyInVainOnceTheGuestsCanAffordIt) {
  const struct {
    const char* what;
    GuestFigures guest;
    bool due;
  } kCases[] = {
      {"in vain", {.by_heat = {0, 20'000}, .writes_per_s = 7e4, .resends_per_s = 8000}, true},
      {"too soon", {.by_heat = {0, 21'000}, .writes_per_s = 7e4, .resends_per_s = 8000}, false},
      {"converging", {.by_heat = {0, 20'000}, .writes_per_s = 7e4, .resends_per_s = 4000}, false},
      {"promised 95%", {.by_heat = {0, 20'000}, .writes_per_s = 9e3, .resends_per_s = 8000}, false},
  };
  for (const auto& [what, guest, due] : kCases) {
    WavePlanner planner = planner_for(Options::AUTO);
    Situation now = situation({guest});
    EXPECT_EQ(plan(planner, now).size(), due ? 1 : 0) << what;
  }
}

TEST(WavePlanner, FillsTheLinkWithColdPagesOfTheNextGuestsWhileOnePauses) {
  Situation now = situation({writing(500, 0), writing(500, 100), writing(500, 100)});
  now.guests[GuestIndex{1}].by_heat = {60, 40};
  WavePlanner planner = planner_for(Options::RELAY);
  ASSERT_EQ(plan(planner, now), guests({0}));
  now.guests[GuestIndex{0}].place = kLeaving;
  EXPECT_EQ(planner.next_pages(now, 128),
            (PageSources{PrivatePages{GuestIndex{1}, 0}, PrivatePages{GuestIndex{2}, 0}}));
}

TEST(WavePlanner, RelaysQuietGuestsIfALateAuditWouldLengthenTheDrain) {
  for (const auto& [link, mode] : {std::pair(1e4, Options::PRECOPY), {1e6, Options::RELAY}}) {
    Situation now = situation({writing(1, 1'000'000), writing(1, 1'000'000)});
    now.link = {link};
    WavePlanner planner = planner_for(Options::AUTO);
    plan(planner, now);
    EXPECT_EQ(planner.mode(), mode);
  }
}

TEST(WavePlanner, LendsTheBusiestFirstOnASlowLinkAndLastOnAFastOne) {
  for (const auto& [link, waits] : {std::pair(3e4, 0U), {7e5, 1U}}) {
    Situation now = situation({{.by_heat = {25'000}, .writes_per_s = 200, .splits_per_s = 10},
                               {.by_heat = {25'000}, .writes_per_s = 2500, .splits_per_s = 125}});
    now.link = {link};
    WavePlanner planner = planner_for(Options::RELAY);
    plan(planner, now);
    EXPECT_EQ(planner.waiting(now), guests({waits}));
  }
}

TEST(WavePlanner, BreaksUpTheLastWaveWhenTheWayBackClears) {
  Situation now = situation({writing(500), writing(500)});
  WavePlanner planner = planner_for(Options::RELAY);
  now.back = {100};
  plan(planner, now);
  EXPECT_EQ(planner.waiting(now), Guests{});
  now.back = {10'000};
  plan(planner, now);
  EXPECT_EQ(planner.waiting(now), guests({1}));
}

TEST(WavePlanner, RecallsTheHeaviestGuestsWhileThatSavesWork) {
  const struct {
    const char* what;
    double back;
    Guests expected;
    Staging staging = Staging::kAmple;
    uint32_t backlog = 25'000;
  } kCases[] = {
      {"they can just bear it", 4800, {}},
      {"they cannot", 4700, guests({1})},
      {"few fit", 2900, guests({1, 2})},
      {"the end is near", 3000, {}, Staging::kAmple, 2000},
      {"frames run low", 10'000, guests({0, 1, 2}), Staging::kDwindling},
  };
  for (const auto& [what, back, expected, staging, backlog] : kCases) {
    Situation now = situation({lent(1000), lent(3000), lent(2000), writing(500, backlog)});
    now.back = {back};
    now.staging = staging;
    WavePlanner planner = planner_for(Options::RELAY);
    for (int i = 1; i < kReviewsBeforeRecall; ++i) EXPECT_EQ(planner.review(now), Guests{}) << what;
    EXPECT_EQ(planner.review(now), expected) << what;
  }
}

TEST(WavePlanner, KeepsGuestsAtHomeWhoseClientsWouldTakeTheLinkFromTheCopy) {
  const auto asked = [](GuestFigures guest, double requests_per_s) {
    guest.requests_per_s = requests_per_s;
    return guest;
  };
  // The link carries 10,000 pages a second, and the third writes as much as it is asked.
  Situation now = situation({asked(writing(10), 5000), asked(writing(20), 150),
                             asked(writing(900), 900), asked(writing(30), 170)});
  EXPECT_EQ(lendable(now, now.at(kHome)), guests({1, 2}));
  now.guests[GuestIndex{3}].place = kAway;
  EXPECT_EQ(lendable(now, now.at(kHome)), guests({2}));

  now = situation({asked(lent(10), 5000), asked(lent(10), 300), writing(500)});
  EXPECT_EQ(excess(now), guests({0}));
}

TEST(WavePlanner, JudgesLoansByWhatHasBeenMeasuredAndWhatGuestsWrite) {
  const struct {
    const char* what;
    double writes_per_s;
    ReturnFigures back;
    Loans expected;
    Duration round_trip{};
  } kCases[] = {
      {"a fast way back", 500, {10'000}, Loans::kLong},
      {"a slow one", 500, {299}, Loans::kBrief},
      {"a trickle", 500, {7}, Loans::kStarved},
      {"a trickle, for guests that write nothing", 0, {7}, Loans::kBrief},
      {"one that is only assumed to be slow",
       500,
       {.pages_per_s = 7, .measured = false},
       Loans::kLong},
      {"too far for a lease", 500, {10'000}, Loans::kNone, 1s},
  };
  for (const auto& [what, writes_per_s, back, expected, round_trip] : kCases) {
    Situation now = situation({writing(writes_per_s), writing(writes_per_s)});
    now.back = back;
    now.round_trip = round_trip;
    EXPECT_EQ(loans(now), expected) << what;
  }
}

TEST(WavePlanner, KeepsAFinishedCopyAtHomeWhileTheWayBackIsStarvedButNotForEver) {
  Situation now = situation({writing(500, 0)});
  WavePlanner planner = planner_for(Options::RELAY);
  now.back = {1};
  EXPECT_EQ(plan(planner, now), Guests{});
  now.stuck_for = 31s;
  EXPECT_EQ(plan(planner, now), guests({0}));
  EXPECT_FALSE(planner.lends(now));
}

TEST(WavePlanner, GoesOnHandingACrowdOverThoughThatMakesTheWayBackSeemStarved) {
  Situation now = crowd(writing(5, 0), 100'000);
  WavePlanner planner = planner_for(Options::PRECOPY);
  size_t away = plan(planner, now).size();
  now.back = {100};
  for (int tick = 0; tick < 20; ++tick) away += plan(planner, now).size();
  EXPECT_EQ(away, 1000U);
}

TEST(WavePlanner, GoesOnHandingACrowdOverAfterALeaseHasComeLate) {
  Situation now = crowd(writing(5, 0), 100'000);
  WavePlanner planner = planner_for(Options::PRECOPY);
  size_t away = plan(planner, now).size();
  now.back = {100};
  now.may_hand_over = false;
  EXPECT_EQ(plan(planner, now), Guests{});
  now.may_hand_over = true;
  for (int tick = 0; tick < 20; ++tick) away += plan(planner, now).size();
  EXPECT_EQ(away, 1000U);
}

TEST(WavePlanner, LeavesNobodyOnLoanWhileTheLastWaveWaitsForAStarvedWayBack) {
  Situation now = situation({lent(500), writing(500, 0)});
  WavePlanner planner = planner_for(Options::RELAY);
  now.back = {1};
  for (int review = 0; review < kReviewsBeforeRecall; ++review)
    EXPECT_EQ(plan(planner, now), Guests{});
  EXPECT_EQ(planner.review(now), guests({0}));
}

TEST(WavePlanner, IsNotMadeToWaitAfreshByAWayBackThatClearsForAMoment) {
  Situation now = situation({writing(500)});
  WavePlanner planner = planner_for(Options::RELAY);
  for (const auto& [back, time] : {std::pair(1.0, 20s), {10'000, 1s}, {1, 20s}}) {
    EXPECT_TRUE(planner.lends(now));
    now.back = {back};
    now.stuck_for += time;
    plan(planner, now);
  }
  EXPECT_FALSE(planner.lends(now));
}

TEST(WavePlanner, GetsFirmerWhileItIsStuckUntilTheLinkGetsBetter) {
  Situation now = situation({writing(500, 90'000)});
  WavePlanner planner = planner_for(Options::POSTCOPY);
  for (const Duration stuck_for : {11s, 0s}) {
    now.stuck_for = stuck_for;
    planner.review(now);
    EXPECT_EQ(planner.mode(), Options::PRECOPY);
  }
  now.link = {30'000};
  now.back = {30'000};
  planner.review(now);
  EXPECT_EQ(planner.mode(), Options::POSTCOPY);
}

TEST(WavePlanner, KeepsGuestsSlowedIfThatIsWhatMadeTheCopyFaster) {
  Situation now = situation({writing(500, 90'000)});
  WavePlanner planner = planner_for(Options::AUTO);
  for (const bool stays_slowed : {false, true, true}) {
    now.link = {1000};
    now.stuck_for = 11s;
    planner.review(now);
    ASSERT_TRUE(planner.ration(now));
    now.link = {50'000};
    now.stuck_for = 0s;
    planner.review(now);
    EXPECT_EQ(planner.ration(now).has_value(), stays_slowed);
  }
}

TEST(WavePlanner, StopsGuestsOnlyIfTheRestCanBeSentAndAuditedInTime) {
  Situation now = situation({{.pages = 18'000'000}});
  now.footprint = 18'000'000;
  now.staging = Staging::kNone;
  WavePlanner planner = planner_for(Options::AUTO);
  EXPECT_THAT(message_of(planner.check_stop(now, "no loan")),
              testing::HasSubstr("--max-stall 25s"));
  EXPECT_EQ(plan(planner, now), Guests{});
  now.max_stall = 25s;
  EXPECT_TRUE(planner.check_stop(now, "no loan").ok());
  EXPECT_EQ(plan(planner, now), guests({0}));
}

TEST(WavePlanner, ExpectsAStopToRelieveAStarvedHostButNotASlowLink) {
  const struct {
    const char* what;
    Duration between_reviews;
    uint32_t backlog;
    Duration stuck_for;
    bool stops;
  } kCases[] = {
      {"a starved host", 50ms, 3500, 31s, true},
      {"a link that has fallen", kTickInterval, 3500, 31s, false},
      {"too much for its best rate", 50ms, 35'000, 31s, false},
      {"before the last step", 50ms, 3500, 11s, false},
  };
  for (const auto& [what, between_reviews, backlog, stuck_for, stops] : kCases) {
    Situation now = situation({writing(1800, backlog)});
    WavePlanner planner = planner_for(Options::AUTO);
    planner.review(now);
    now.link = {200};
    now.stuck_for = stuck_for;
    for (int review = 0; review < 100; ++review) {
      now.watched += between_reviews;
      planner.review(now);
    }
    now.watched += 2s;  // Any host may stand still once.
    planner.review(now);
    EXPECT_EQ(planner.lends(now), !stops) << what;
    EXPECT_EQ(planner.due(now), stops ? guests({0}) : Guests{}) << what;
  }
}

TEST(WavePlanner, GivesLoansUpToClientsOnceTheAuditHasProvedQuickEnoughForAStop) {
  Situation now = situation({{.pages = 9'000'000}});
  now.footprint = 9'000'000;
  now.clients_outrun_link = true;
  WavePlanner planner = planner_for(Options::AUTO);
  plan(planner, now);
  EXPECT_TRUE(planner.lends(now));
  now.audit_pages_per_s = 4e6;
  plan(planner, now);
  EXPECT_FALSE(planner.lends(now));
}

TEST(WavePlanner, FallsBackToPreCopyWhileTheWayBackIsTooSlowForLoans) {
  Situation now = situation({writing(500), writing(500)});
  WavePlanner planner = planner_for(Options::AUTO);
  for (const double back : {300, 299, 10'000}) {
    now.back = {back};
    plan(planner, now);
    EXPECT_EQ(planner.mode(), back < 300 ? Options::PRECOPY : Options::RELAY);
  }
}

TEST(WavePlanner, LendsAGuestAgainThatHasComeHome) {
  Situation now = situation({writing(500, 0)});
  WavePlanner planner = planner_for(Options::RELAY);
  EXPECT_EQ(plan(planner, now), guests({0}));
  EXPECT_EQ(plan(planner, now), Guests{});
  now.guests[GuestIndex{0}].place = kHome;
  EXPECT_EQ(plan(planner, now), guests({0}));
}

TEST(WavePlanner, FollowsFaultsInEveryOtherMessage) {
  Situation now = situation({{.place = kAway, .by_heat = {100}}});
  now.last_fault = {GuestIndex{0}, PageNumber{7}};
  WavePlanner planner = planner_for(Options::POSTCOPY);
  planner.review(now);
  for (const bool follows : {true, false, true})
    EXPECT_EQ(std::holds_alternative<Fault>(planner.next_pages(now, 10).at(0)), follows);
}

TEST(WavePlanner, SaysNothingOfALinkThatItHasNotSeen) {
  Situation now = situation({writing(2000, 18'000)});
  const WavePlanner planner = planner_for(Options::PRECOPY);
  EXPECT_EQ(planner.time_left(now), 2s);
  now.link = {};
  EXPECT_EQ(planner.time_left(now), 0s);
  EXPECT_EQ(planner.strategy(now), "");
}

}  // namespace
}  // namespace caravan::policy

#include "migration/policy/page_order.h"

#include <gtest/gtest.h>

#include "migration/policy/testing.h"

namespace caravan::policy {
namespace {

using enum Place;

PrivatePages of(uint32_t guest, int heat) { return {GuestIndex{guest}, heat}; }

TEST(PageOrder, IsHotPagesOfLentGuestsThenSharesThenTheWaveColdestFirst) {
  const GuestFigures home{.by_heat = {5, 0, 5}};
  const GuestFigures away{.place = kAway, .left_at = Instant(2s), .by_heat = {5, 5, 5}};
  const GuestFigures earlier{.place = kAway, .left_at = Instant(1s), .by_heat = {0, 0, 5}};
  const Fault fault{GuestIndex{0}, PageNumber{7}};
  const struct {
    const char* what;
    Situation now;
    Guests wave;
    PageSources expected;
    uint32_t shares = 0;
    bool follow_fault = false;
    size_t room = 100;
  } kCases[] = {
      {"a wave", situation({home, home}), guests({0, 1}), {of(0, 0), of(1, 0), of(0, 2), of(1, 2)}},
      {"a guest that waits", situation({home, home}), guests({1}), {of(1, 0), of(1, 2)}},
      {"shares before it", situation({home}), guests({0}), {Shares{}, of(0, 0), of(0, 2)}, 1},
      {"a lent guest",
       situation({away, home}),
       guests({1}),
       {of(0, 2), of(0, 1), Shares{}, of(0, 0), of(1, 0), of(1, 2)},
       1},
      {"the first to leave",
       situation({away, earlier}),
       {},
       {of(1, 2), of(0, 2), of(0, 1), of(0, 0)}},
      {"a fault", situation({away}), {}, {of(0, 2), of(0, 1), fault, Shares{}, of(0, 0)}, 1, true},
      {"a fault of a complete guest", situation({{.place = kAway}}), {}, {}, 0, true},
      {"no more than fills it",
       situation({home, home}),
       guests({0, 1}),
       {of(0, 0), of(1, 0)},
       0,
       false,
       6},
  };
  for (auto [what, now, wave, expected, shares, follow_fault, room] : kCases) {
    now.shares_left = shares;
    now.last_fault = fault;
    EXPECT_EQ(next_pages(now, {incomplete(now), wave}, room, follow_fault), expected) << what;
  }
}

TEST(PageOrder, GivesAHeadStartOnlyToHotPagesOnAShortPath) {
  EXPECT_EQ(head_start(situation({{.place = kAway, .by_heat = {5, 5}}, {.by_heat = {0, 5}}}), 24),
            PageSources{of(0, 1)});
  EXPECT_TRUE(gives_head_start(200us));
  EXPECT_FALSE(gives_head_start(30ms));
}

TEST(PageOrder, SizesMessagesByTheLink) {
  const struct {
    double pages_per_s;
    size_t bulk;
    size_t control;
  } kCases[] = {{0, 4, 4}, {12'500, 12, 12}, {30'500, 30, 24}, {760'000, 64, 24}};
  for (const auto& [pages_per_s, bulk, control] : kCases) {
    EXPECT_EQ(bulk_pages(pages_per_s), bulk) << pages_per_s;
    EXPECT_EQ(control_pages(pages_per_s), control) << pages_per_s;
  }
}

TEST(PageOrder, ChoosesAheadOnlyOnAFastLink) {
  EXPECT_EQ(messages_ahead(30'000), 0U);
  EXPECT_EQ(messages_ahead(45'000), 0U);  // A short sample of that link can be so high.
  EXPECT_EQ(messages_ahead(300'000), 9U);
  EXPECT_EQ(messages_ahead(1e9), 127U);
}

}  // namespace
}  // namespace caravan::policy

#include "migration/policy/checkpoints.h"

#include <gtest/gtest.h>

namespace caravan::policy {
namespace {

TEST(Checkpoints, FallDue) {
  const struct {
    const char* what;
    SinceCheckpoint guest;
    bool due;
  } kCases[] = {
      {"an idle guest", {.time = 1h}, false},
      {"a reply", {.reply_held = true}, true},
      {"fresh writes", {.time = 9ms, .pages_dirtied = 99}, false},
      {"older ones", {.time = 10ms, .pages_dirtied = 1}, true},
      {"all that it may write", {.pages_dirtied = 1, .out_of_credit = true}, true},
      {"and those are on their way", {.out_of_credit = true}, false},
      {"a few reads", {.time = 99ms, .steps = 127}, false},
      {"long ago", {.time = 100ms, .steps = 1}, true},
      {"a write in a crowd", {.time = 100ms, .pages_dirtied = 1, .guests_lent = 1000}, false},
      {"many writes in a crowd", {.time = 20ms, .pages_dirtied = 20, .guests_lent = 1000}, true},
      {"a read in a crowd", {.time = 400ms, .steps = 1, .guests_lent = 1000}, false},
      {"a reply in a crowd", {.reply_held = true, .guests_lent = 1000}, true},
      {"many reads", {.steps = 128}, true},
      {"behind another checkpoint", {.steps = 128, .acknowledged = false}, false},
  };
  for (const auto& [what, guest, due] : kCases) EXPECT_EQ(checkpoint_due(guest, 50ms), due) << what;
}

TEST(Checkpoints, AreGatheredIntoAnEighthOfTheCredit) {
  const struct {
    Gathered message;
    double credit;
    bool full;
    bool pause;
  } kCases[] = {
      {{49}, 400, false, true},      {{50}, 400, true, false},   {{15}, 16, false, true},
      {{16}, 16, true, false},       {{64}, 9000, false, false}, {{128}, 9000, true, false},
      {{0, 1024}, 400, true, false},
  };
  for (const auto& [message, credit, full, pause] : kCases) {
    EXPECT_EQ(message_is_full(message, credit), full) << message.pages;
    EXPECT_EQ(worth_a_pause(message, credit), pause) << message.pages;
  }
}

TEST(Checkpoints, SayWhenTheirFramesRunLow) {
  EXPECT_EQ(staging_of(3072, 4096), Staging::kAmple);
  EXPECT_EQ(staging_of(3071, 4096), Staging::kDwindling);
  EXPECT_EQ(staging_of(32, 4096), Staging::kNone);
  EXPECT_EQ(staging_of(1000, 0), Staging::kNone);
}

TEST(Checkpoints, AreStagedInHalfOfTheFreeFramesAtMost) {
  const struct {
    uint32_t free_frames;
    uint32_t staged;
  } kCases[] = {{0, 0}, {127, 0}, {128, 64}, {5000, 2500}, {1'000'000, 4096}};
  for (const auto& [free_frames, staged] : kCases) {
    EXPECT_EQ(staging_pages(free_frames, 4096), staged) << free_frames;
    EXPECT_EQ(allows_loan(staged), staged > 0) << free_frames;
  }
}

}  // namespace
}  // namespace caravan::policy

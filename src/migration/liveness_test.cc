#include "migration/liveness.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

class LivenessTest : public testing::Test {
 protected:
  void converse(Duration round_trip, Duration length) {
    for (const Instant end = now_ + length; now_ < end;) {
      wire::Heartbeat answer;
      answer.set_echo_ns(now_.time_since_epoch().count());
      now_ += round_trip;
      liveness_.hear(answer, now_);
    }
  }
  void relink() { liveness_ = liveness_.for_new_link(now_); }

  Instant now_{1h};
  Liveness liveness_{now_};
};

TEST_F(LivenessTest, DoesNotTakeTheQueueThatNewLinksMeetForALongPath) {
  converse(1ms, 1s);
  for (int links = 0; links < 3; ++links) {
    relink();
    converse(300ms, 3s);
    EXPECT_EQ(liveness_.proven_round_trip(), 1ms);
  }
}

TEST_F(LivenessTest, NorAQueueThatSwellsAndShrinksForMinutes) {
  converse(1ms, 1s);
  for (int links = 0; links < 20; ++links) {
    relink();
    for (const Duration round_trip : {300ms, 500ms, 900ms, 600ms}) converse(round_trip, 2s);
    EXPECT_EQ(liveness_.proven_round_trip(), 1ms);
  }
}

TEST_F(LivenessTest, ComesToBelieveThatAPathHasGrownHoweverOftenItsLinkIsLost) {
  converse(1ms, 1s);
  for (const Instant end = now_ + kPatience / 2; now_ < end;) {
    relink();
    converse(300ms, 3s);
  }
  EXPECT_EQ(liveness_.proven_round_trip(), 300ms);
}

TEST_F(LivenessTest, LearnsNothingFromALinkThatNeverAnswered) {
  relink();
  converse(300ms, 1s);
  EXPECT_EQ(liveness_.proven_round_trip(), 300ms);
}

}  // namespace
}  // namespace caravan

#include "migration/loan/stalls.h"

#include <gtest/gtest.h>

namespace caravan {
namespace {

constexpr GuestIndex kGuest{0};
constexpr Instant kStart{1h};

TEST(Stalls, KeepsTwoTripsApartIfTheGuestHasRunAtHomeBetweenThem) {
  Stalls stalls(1);
  stalls.pause(kGuest, kStart);
  stalls.hand_over(kGuest, 1, kStart);
  stalls.run_there(kGuest, kStart + 100ms);
  stalls.settle(kGuest, kStart + 500ms);
  stalls.pause(kGuest, kStart + 700ms);
  stalls.hand_over(kGuest, 2, kStart + 700ms);

  wire::Waits waits;
  wire::Waits::Guest& news = *waits.add_guests();
  news.set_loan(1);
  news.set_over(true);
  news.mutable_longest()->set_began_us_ago(700'000);
  news.mutable_longest()->set_lasted_us(700'000);
  stalls.hear(waits, /*of_all=*/true, kStart + 800ms);

  api::Migration status;
  stalls.describe(status, kStart + 1s, /*on_lease=*/true, [](GuestIndex) { return false; });
  EXPECT_EQ(status.stall_ms().max(), 500);
}

TEST(Stalls, EndsAtHomeThoughADestinationThatIsHeardCountsForLonger) {
  Stalls stalls(1);
  stalls.pause(kGuest, kStart);
  stalls.hand_over(kGuest, 1, kStart);
  stalls.run_there(kGuest, kStart + 100ms);
  for (Duration time = 100ms; time <= 2300ms; time += 100ms) {
    if (time == 1100ms) stalls.settle(kGuest, kStart + time);
    stalls.hear(wire::Waits{}, /*of_all=*/true, kStart + time);
  }

  wire::Waits waits;
  wire::Waits::Guest& news = *waits.add_guests();
  news.set_loan(1);
  news.set_over(true);
  news.mutable_longest()->set_began_us_ago(2'200'000);
  news.mutable_longest()->set_lasted_us(2'200'000);
  stalls.hear(waits, /*of_all=*/true, kStart + 2300ms);

  api::Migration status;
  stalls.describe(status, kStart + 3s, /*on_lease=*/false, [](GuestIndex) { return false; });
  EXPECT_EQ(status.stall_ms().max(), 1100);
}

TEST(Stalls, LateNewsFromASlowClockDoesNotShortenAStop) {
  Stalls stalls(1);
  const auto beat = [&](Duration there, Instant now) {
    wire::Heartbeat heartbeat;
    heartbeat.set_sent_ns(there.count());
    heartbeat.set_echo_ns(now.time_since_epoch().count());
    stalls.hear(heartbeat, now, 0ms);
  };
  beat(1s, kStart);
  stalls.pause(kGuest, kStart);
  stalls.hand_over(kGuest, 1, kStart);
  stalls.run_there(kGuest, kStart);
  stalls.settle(kGuest, kStart + 500ms);

  beat(1s + 9700ms, kStart + 10s);
  wire::Waits waits;
  waits.set_at_ns((1s + 9700ms) / 1ns);
  wire::Waits::Guest& news = *waits.add_guests();
  news.set_loan(1);
  news.set_over(true);
  news.set_waiting_for_us(9700ms / 1us);
  stalls.hear(waits, /*of_all=*/true, kStart + 10s);

  api::Migration status;
  stalls.describe(status, kStart + 11s, /*on_lease=*/false, [](GuestIndex) { return false; });
  EXPECT_EQ(status.stall_ms().max(), 500);
}

}  // namespace
}  // namespace caravan

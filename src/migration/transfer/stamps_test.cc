#include "migration/transfer/stamps.h"

#include <gmock/gmock.h>

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

wire::Resumed resumed_by(const StampsLanded& landed) {
  wire::Resumed resumed;
  landed.describe(resumed);
  return resumed;
}

TEST(Stamps, AreSettledOnlyUpToTheFirstGap) {
  StampsLanded landed;
  for (const uint32_t stamp : {1, 3, 4, 6}) ASSERT_TRUE(landed.insert(stamp));
  EXPECT_EQ(landed.settled(), 1);
  EXPECT_THAT(resumed_by(landed).later_stamps(), ElementsAre(3, 4, 6));
  ASSERT_TRUE(landed.insert(2));
  EXPECT_EQ(landed.settled(), 4);
  EXPECT_THAT(resumed_by(landed).later_stamps(), ElementsAre(6));
}

TEST(Stamps, TellExactlyWhichMessagesWereLost) {
  constexpr uint32_t kMessages = 6;
  for (uint32_t arrivals = 0; arrivals < 1U << kMessages; ++arrivals) {
    StampsInFlight<uint32_t> in_flight;
    StampsLanded landed;
    std::vector<uint32_t> lost;
    for (uint32_t message = 0; message < kMessages; ++message) {
      const uint32_t stamp = in_flight.stamp(message);
      if ((arrivals >> message & 1) == 0) {
        lost.push_back(message);
      } else {
        ASSERT_TRUE(landed.insert(stamp));
      }
      if (message == 2) in_flight.settle_up_to(landed.settled());  // A heartbeat.
    }
    EXPECT_EQ(in_flight.take_lost(resumed_by(landed)), lost);
    EXPECT_EQ(in_flight.stamp(0), kMessages + 1);
  }
}

TEST(Stamps, ALossIsReportedOnceAndItsGapClosesWhenTheSourceSaysSo) {
  StampsInFlight<char> in_flight;
  StampsLanded landed;
  in_flight.stamp('a');
  ASSERT_TRUE(landed.insert(in_flight.stamp('b')));
  EXPECT_THAT(in_flight.take_lost(resumed_by(landed)), ElementsAre('a'));

  ASSERT_TRUE(landed.insert(in_flight.stamp('c')));
  in_flight.stamp('d');
  EXPECT_THAT(in_flight.take_lost(resumed_by(landed)), ElementsAre('d'));

  EXPECT_EQ(landed.settled(), 0);
  landed.settle_up_to(in_flight.settled());
  EXPECT_EQ(landed.settled(), 4);
  EXPECT_THAT(resumed_by(landed).later_stamps(), IsEmpty());
}

TEST(Stamps, APeerCannotSettleWhatWasNeverSent) {
  StampsInFlight<char> in_flight;
  in_flight.stamp('a');
  in_flight.settle_up_to(UINT32_MAX);
  EXPECT_EQ(in_flight.stamp('b'), 2);
}

TEST(Stamps, APeerCannotPileThemUpBehindAGap) {
  StampsLanded landed;
  uint32_t stamp = 2;
  while (stamp < 2'000'000 && landed.insert(stamp)) ++stamp;
  EXPECT_LT(stamp, 2'000'000);
}

}  // namespace
}  // namespace caravan

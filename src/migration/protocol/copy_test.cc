#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

TEST(SourceCopy, Rules) {
  using namespace source_copy;
  EXPECT_EQ("", failures<State>({
      {Surveying{}, Offered{}, "Offering"},
      {Offering{}, Admitted{}, "SendingMaps"},
      {SendingMaps{}, Built{}, "Copying(no -)"},
      {SendingMaps{}, Renew{at(3s)}, "Send(Grant(3000ms))"},
      {Copying{}, Renew{at(3s)}, "Send(Grant(3000ms))"},
      {Closing{at(11s)}, Renew{at(3s)}, ""},
      {Copying{}, ShortOfFrames{}, "Copying(yes -)"},
      {Copying{}, Rejected{kA}, "Copying(yes -)"},
      {Copying{true}, Reachable{}, "Copying(yes 10000ms)"},
      {Copying{}, Tick{}, ""},
      {Copying{}, Ended{Verdict::kCommitted}, "Freeing(10020ms)"},
      {Freeing{at(11s)}, Freed{}, "Closed"},
      {Freeing{at(10s)}, Tick{}, "Closed"},
      {Offering{}, Ended{Verdict::kRefused}, "Closing(13000ms)"},
      {Copying{}, Ended{Verdict::kAborted}, "Closed", kAlone},
      {Closing{at(11s)}, Tick{}, ""},
      {Closing{at(10s)}, Tick{}, "Closed"},
      {Closing{at(11s)}, Abort{}, "Closed"},
      {Closing{at(11s)}, LinkLost{}, "Closed"},
  }));
  EXPECT_EQ("", failures<State>({{Offering{}, Admitted{}, "Probing"}}, {.dry_run = true}));
  EXPECT_EQ("", failures<State>({{SendingMaps{}, Tick{}, "!GiveUp(aborted)"}}, {.timeout = 9s}));
  EXPECT_EQ("", failures<State>({{SendingMaps{}, Tick{}, ""}}, {.timeout = 11s}));
}

TEST(SourceCopy, AGuestThatWouldStandStillWaitsAtHomeUntilEtcdHasJustAnswered) {
  using namespace source_copy;
  EXPECT_TRUE(may_hand_over(Copying{}, at(10s)));
  EXPECT_FALSE(request(Copying{}));
  EXPECT_TRUE(request(Copying{true}));
  EXPECT_FALSE(may_hand_over(Copying{true}, at(10s)));
  EXPECT_FALSE(may_hand_over(Copying{true, at(9s)}, at(10s)));
  EXPECT_TRUE(may_hand_over(Copying{true, at(9900ms)}, at(10s)));
}

TEST(DestinationCopy, Rules) {
  using namespace destination_copy;
  EXPECT_EQ("", failures<State>({
      {Waiting{}, Offered{}, "Admitting"},
      {Admitting{}, Admitted{}, "Building([0 1] 20000ms)"},
      {Building{{kA, kB}, at(11s)}, Booted{kA}, "Building([1] 20000ms)"},
      {Building{{kB}, at(11s)}, Tick{}, ""},
      {Building{{kB}, at(9s)}, Tick{}, "!GiveUp(aborted)"},
      {Building{{}, at(9s)}, Tick{}, ""},
      {Building{}, Built{}, "Receiving(10050ms), Send(Renew(10000ms))"},
      {Receiving{at(11s)}, Tick{}, ""},
      {Receiving{at(10s)}, Tick{}, "Receiving(10050ms), Send(Renew(10000ms))"},
      {Receiving{at(10s)}, Tick{}, "", kAlone},
      {Waiting{}, Ended{}, "Closed"},
      {Receiving{}, Ended{}, "Closed"},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

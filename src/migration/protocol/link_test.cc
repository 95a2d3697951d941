#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol::link {
namespace {

// clang-format off

TEST(LinkState, Rules) {
  EXPECT_EQ("", failures<State>({
      {Up{}, LinkLost{}, "Suspended(40000ms LinkLost(no))"},
      {Up{}, LinkLost{.reset = true}, "Suspended(40000ms LinkLost(yes))"},
      {Suspended{at(11s)}, LinkLost{}, ""},
      {Suspended{at(11s)}, Reconnected{}, "Up(11000ms)"},
      {Up{at(11s)}, LinkLost{}, "Suspended(11000ms LinkLost(no))"},
      {Up{at(11s)}, Proven{}, "Up(-)"},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms), !GiveUp(aborted)"},
      {Over{}, Reconnected{}, ""},
      {Over{}, LinkLost{}, ""},

      {Suspended{at(11s)}, Tick{}, ""},
      {Suspended{at(10s)}, Tick{}, "!GiveUp(aborted)"},
      {Suspended{at(10s)}, Tick{}, "", kTroubled},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms)", kTroubled},

      {Up{}, Failing{}, "!GiveUp(aborted)"},
      {Suspended{at(11s)}, Failing{}, "Over, !GiveUp(aborted)"},
      {Up{}, Abort{}, "Over, !GiveUp(aborted)"},
      {Up{}, Ended{}, ""},
      {Suspended{at(11s)}, Ended{}, "Over"},
  }, {.resume_within = 30s}));
  EXPECT_EQ("", failures<State>({{Up{}, LinkLost{}, "Over, !GiveUp(aborted)"}},
                                {.resume_within = 0s}));
}

TEST(LinkState, AsksAfterThePeerOnlyWhileItIsSuspended) {
  EXPECT_EQ(describe(request(Up{})), "-");
  EXPECT_EQ(describe(request(Suspended{})), "CheckPeer(no)");
  EXPECT_EQ(describe(request(Suspended{.cause = {.reset = true}})), "CheckPeer(yes)");
  EXPECT_EQ(describe(request(Over{})), "-");
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol::link

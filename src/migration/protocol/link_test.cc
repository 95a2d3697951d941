#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol::link {
namespace {

// clang-format off

TEST(LinkState, Rules) {
  EXPECT_EQ("", failures<State>({
      {Up{}, LinkLost{}, "Suspended(40000ms LinkLost(no aborted) no -)"},
      {Up{}, LinkLost{.reset = true}, "Suspended(40000ms LinkLost(yes aborted) no 13000ms)"},
      {Suspended{at(20s), {.reset = true}, false, at(11s)}, Tick{}, ""},
      {Suspended{at(20s), {.reset = true}, false, at(10s)}, Tick{},
       "Suspended(20000ms LinkLost(yes aborted) no -)"},
      {Suspended{at(11s)}, LinkLost{}, "Suspended(11000ms LinkLost(no aborted) yes -)"},
      {Suspended{at(11s)}, Reconnected{}, "Up(11000ms)"},
      {Up{at(11s)}, LinkLost{}, "Suspended(11000ms LinkLost(no aborted) yes -)"},
      {Up{at(11s)}, Proven{}, "Up(-)"},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms), !GiveUp(aborted)"},
      {Over{}, Reconnected{}, ""},
      {Over{}, LinkLost{}, ""},
      {Over{.lingers = true}, LinkLost{}, "Over(no)"},

      {Suspended{at(11s)}, Tick{}, ""},
      {Suspended{at(10s)}, Tick{}, "!GiveUp(aborted)"},
      {Suspended{at(10s), {.verdict = Verdict::kRefused}}, Tick{}, "!GiveUp(refused)"},
      {Suspended{at(10s)}, Tick{}, "", kTroubled},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms)", kTroubled},

      {Up{}, Failing{}, "!GiveUp(aborted)"},
      {Suspended{at(11s)}, Failing{}, "Over(no), !GiveUp(aborted)"},
      {Up{}, Abort{}, "Over(yes), !GiveUp(aborted)"},
      {Up{}, Ended{}, ""},
      {Suspended{at(11s)}, Ended{}, "Over(no)"},
  }, {.resume_within = 30s}));
  EXPECT_EQ("", failures<State>({
      {Up{}, LinkLost{}, "Suspended(10000ms LinkLost(no aborted) no -), !GiveUp(aborted)"},
  }, {.resume_within = 0s}));
}

TEST(LinkState, OnlyThePeerThatHasBeenThereAllAlongIsHeard) {
  for (const State& state : {State(Up{}), State(Over{.lingers = true})}) {
    EXPECT_EQ(describe(admit(state, Abort{})), "Abort(- no [])");
    EXPECT_EQ(describe(admit(state, Declined{})), "Declined(0)");
  }
  for (const State& state : {State(Suspended{}), State(Over{})}) {
    EXPECT_EQ(describe(admit(state, Abort{})), "Failing([])");
    EXPECT_EQ(describe(admit(state, Declined{})), "-");
    EXPECT_EQ(describe(admit(state, Returned{})), "-");
    EXPECT_EQ(describe(admit(state, Word{})), "Word(0 [] [])");
  }
}

TEST(LinkState, AsksAfterThePeerOnlyWhileItIsSuspended) {
  EXPECT_EQ(describe(request(Up{})), "-");
  EXPECT_EQ(describe(request(Suspended{})), "CheckPeer(no aborted)");
  EXPECT_EQ(describe(request(Suspended{.cause = {.reset = true}})), "CheckPeer(yes aborted)");
  EXPECT_EQ(describe(request(Suspended{at(20s), {.reset = true}, false, at(11s)})),
            "CheckPeer(no aborted)");
  EXPECT_EQ(describe(request(Over{})), "-");
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol::link

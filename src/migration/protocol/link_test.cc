#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol::link {
namespace {

// clang-format off

TEST(LinkState, Rules) {
  EXPECT_EQ("", failures<State>({
      {Up{}, LinkLost{}, "Suspended(40000ms LinkLost(no aborted 0ms) no - -)"},
      {Up{}, LinkLost{.reset = true}, "Suspended(40000ms LinkLost(yes aborted 0ms) no 13000ms -)"},
      {Suspended{at(20s), {.reset = true}, false, at(11s)}, Tick{}, ""},
      {Suspended{at(20s), {.reset = true}, false, at(10s)}, Tick{},
       "Suspended(20000ms LinkLost(yes aborted 0ms) no - -)"},
      {Suspended{at(11s)}, LinkLost{}, "Suspended(11000ms LinkLost(no aborted 0ms) yes - -)"},
      {Suspended{at(11s)}, Reconnected{}, "Up(11000ms)"},
      {Up{at(11s)}, LinkLost{}, "Suspended(11000ms LinkLost(no aborted 0ms) yes - -)"},
      {Up{}, LinkLost{.heard_at = at(9s)}, "Suspended(40000ms LinkLost(no aborted 9000ms) no - 12000ms)"},
      {Up{}, LinkLost{.heard_at = at(7s)}, "Suspended(40000ms LinkLost(no aborted 7000ms) no - -)"},
      {Suspended{.give_up_at = at(20s), .in_touch_until = at(10s)}, Tick{},
       "Suspended(20000ms LinkLost(no aborted 0ms) no - -)"},
      {Up{at(11s)}, Proven{}, "Up(-)"},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms), !GiveUp(aborted)"},
      {Over{}, Reconnected{}, ""},
      {Over{}, LinkLost{}, ""},
      {Over{.lingers = true}, LinkLost{}, "Over(no)"},

      {Suspended{at(11s)}, Tick{}, ""},
      {Suspended{at(10s)}, Tick{}, "!GiveUp(aborted)"},
      {Suspended{at(10s), {.verdict = Conclusion::kRefused}}, Tick{}, "!GiveUp(refused)"},
      {Suspended{at(10s)}, Tick{}, "", kTroubled},
      {Suspended{at(9s)}, Reconnected{}, "Up(9000ms)", kTroubled},

      {Up{}, Failing{}, "!GiveUp(aborted)"},
      {Suspended{at(11s)}, Failing{}, "Over(no), HangUp, !GiveUp(aborted)"},
      {Up{}, Abort{}, "Over(yes), !GiveUp(aborted)"},
      {Up{}, Ended{}, ""},
      {Suspended{at(11s)}, Ended{}, "Over(no)"},
  }, {.resume_within = 30s}));
  EXPECT_EQ("", failures<State>({
      {Up{}, LinkLost{}, "Suspended(10000ms LinkLost(no aborted 0ms) no - -), !GiveUp(aborted)"},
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

TEST(LinkState, SaysWhyItDidNotComeBack) {
  const Terms terms;
  const auto look = all_but({});
  Reaction reaction{terms, kSuspended, at(10s), look};
  const State state = react(Suspended{at(10s)}, DialFailed{"its certificate has expired"}, reaction).value();
  react(state, Tick{}, reaction);
  EXPECT_TRUE(std::get<GiveUp>(reaction.raised.at(0)).reason.ends_with("its certificate has expired"));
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

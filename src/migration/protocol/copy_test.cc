#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

TEST(SourceCopy, Rules) {
  using namespace source_copy;
  EXPECT_EQ("", failures<State>({
      {Surveying{}, Offered{}, "Offering(-)"},
      {Offering{}, Admitted{}, "SendingMaps(-)"},
      {SendingMaps{}, Built{}, "Copying(no no - - 0 0ms)"},
      {SendingMaps{}, Renew{at(3s), 400ms}, ""},
      {Copying{}, Renew{at(3s), 400ms}, "Copying(yes no - - 0 0ms), Send(Grant(3400ms 3000ms))"},
      {Copying{true}, Renew{at(3s), 1h}, "Send(Grant(4500ms 3000ms))"},
      {Copying{}, Renew{at(3s), -1s}, ""},
      {Closing{at(11s)}, Renew{at(3s), 400ms}, ""},
      {Copying{true}, LinkLost{}, "Copying(no no - - 0 0ms)"},
      {Copying{true}, RegistryAway{}, "Copying(yes yes - - 0 0ms)"},
      {Copying{true}, ProbeWanted{}, "Copying(yes yes - - 0 0ms)"},
      {Copying{true, true}, Reachable{}, "Copying(yes no 10000ms - 0 0ms)"},
      {Copying{true, true}, Reachable{}, "", {.peer_lacks_registry = true}},
      {Copying{}, Stranded{kA}, "Copying(no no - - 1 13000ms), !Wanted(0)"},
      {Copying{.stalls = 3, .suspect_until = at(13s)}, Stranded{kB}, "!Wanted(1)"},
      {Copying{.stalls = 3, .suspect_until = at(9s)}, Stranded{kA}, ""},
      {Copying{.stalls = 3, .suspect_until = at(11s)}, Reconnected{}, "Copying(no no - - 0 0ms)"},
      {Copying{}, Tick{}, ""},
      {Copying{}, Ended{Conclusion::kCommitted}, "Freeing(10020ms)"},
      {Freeing{at(11s)}, Freed{}, "Closed"},
      {Freeing{at(10s)}, Tick{}, "Closed"},
      {Offering{}, Ended{Conclusion::kRefused}, "Closing(13000ms)"},
      {Copying{}, Ended{Conclusion::kAborted}, "Closed", kAlone},
      {Copying{}, Ended{Conclusion::kAborted}, "Closed", kSuspended},
      {Closing{at(11s)}, Tick{}, ""},
      {Closing{at(10s)}, Tick{}, "Closed"},
      {Closing{at(11s)}, Abort{}, "Closed"},
      {Closing{at(11s)}, LinkLost{}, "Closed"},
  }));
  EXPECT_EQ("", failures<State>({{Offering{}, Admitted{}, "Probing(-)"}}, {.dry_run = true}));
  EXPECT_EQ("", failures<State>({{SendingMaps{}, Tick{}, "!GiveUp(aborted)"}}, {.timeout = 9s}));
  EXPECT_EQ("", failures<State>({{SendingMaps{}, Tick{}, ""}}, {.timeout = 11s}));
}

TEST(SourceCopy, ProbesEtcdOnlyWhileItAwaitsIt) {
  using namespace source_copy;
  EXPECT_EQ(describe(request(Copying{})), "-");
  EXPECT_EQ(describe(request(Copying{.awaits_registry = true})), "Probe");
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
      {Building{}, Built{}, "Receiving(0ms)"},
      {Receiving{at(11s)}, Tick{}, ""},
      {Receiving{at(10s)}, Tick{400ms}, "Receiving(10025ms), Send(Renew(10000ms 400ms -))"},
      {Receiving{at(10s)}, Tick{}, "", kAlone},
      {Receiving{at(10s)}, Tick{}, "", kSuspended},
      {Waiting{}, Ended{}, "Closed"},
      {Receiving{}, Ended{}, "Closed"},
  }));
}

TEST(SourceCopy, WatchesEveryPhase) {
  using namespace source_copy;
  const Headway stuck{.least_left = 100, .most_left = 100, .give_up_at = at(9s),
                      .since_setback = {{100, at(1s)}}};
  for (const State& state : {State(Surveying{stuck}), State(Offering{stuck}), State(Probing{stuck}),
                             State(SendingMaps{stuck})}) {
    EXPECT_TRUE(outcome_of<State>({state, Remaining{100}}, {}).ends_with("!GiveUp(aborted)"));
    EXPECT_NE(outcome_of<State>({state, Remaining{50}}, {}).find("70000ms"), std::string::npos);
  }
  EXPECT_EQ("", failures<State>({{Surveying{stuck}, Offered{}, "Offering(-)"}}));
}

TEST(SourceCopy, GivesUpWithoutProgress) {
  using namespace source_copy;
  const auto with = [](Headway headway) { return Copying{.headway = headway}; };
  const Headway stuck{100, 100, at(9s), at(9s), 500ms, {{100, at(1s)}}};
  const Headway set_back{100, 100, at(50s), at(9s)};
  const Headway recovering{100, 300, at(50s), at(9s), 0s, {{300, at(9s)}}};
  const Headway circling{100, 140, at(9s), at(9s), 0s, {{80, at(1s)}}};
  EXPECT_EQ("", failures<State>({
      {Copying{}, Remaining{100}, "Copying(no no - Headway(100 100 70000ms 10000ms 30000ms -) 0 0ms)"},
      {with(stuck), Remaining{99}, "Copying(no no - Headway(99 99 70000ms 10000ms 30000ms -) 0 0ms)"},
      {with(stuck), Remaining{100}, "Copying(no no - Headway(100 100 9000ms 10000ms 500ms Mark(100 1000ms)) 0 0ms), !GiveUp(aborted)"},
      {with(stuck), Remaining{200}, "Copying(no no - Headway(100 200 10500ms 10000ms 0ms Mark(100 1000ms)) 0 0ms)", kSuspended},
      {with(set_back), Remaining{300}, "Copying(no no - Headway(100 300 50000ms 10000ms 0ms Mark(300 10000ms)) 0 0ms)"},
      {with(recovering), Remaining{400}, "Copying(no no - Headway(100 400 50000ms 10000ms 0ms Mark(300 9000ms)) 0 0ms)"},
      {with(recovering), Remaining{299}, "Copying(no no - Headway(100 300 50500ms 10000ms 0ms Mark(299 10000ms)) 0 0ms)"},
      {with(recovering), Remaining{74}, "Copying(no no - Headway(74 74 70000ms 10000ms 30000ms -) 0 0ms)"},
      {with(circling), Remaining{90}, "Copying(no no - Headway(100 140 9000ms 10000ms 0ms Mark(80 1000ms)) 0 0ms), !GiveUp(aborted)"},
      {with(circling), Remaining{89}, "Copying(no no - Headway(89 89 70000ms 10000ms 30000ms -) 0 0ms)"},
      {with(stuck), Reconnected{}, ""},
      {with(stuck), Excused{}, "Copying(no no - - 0 0ms)"},
  }, {.resume_within = 30s}));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

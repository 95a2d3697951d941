#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

const Round kBoth{0, {kA, kB}};
const Round kFirst{1, {kA}};

TEST(SourceCommit, Rules) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kB}, "Open(Progress(0 0 [1]))"},
      {Open{{.audited = {kB}}}, Audited{kA},
       "Recording(Progress(0 0 [0 1]) Round(0 [0 1]) 10000ms)"},
      {Recording{{.audited = {kA, kB}}, kBoth}, Recorded{},
       "InDoubt(Progress(0 0 []) Round(0 [0 1])), NoteRound(0 0), NoteRound(1 0), "
       "Send(Leave(Round(0 [0 1]))), !Enrolled(0), !Enrolled(1)"},
      {Open{}, Confirmed{{kA}}, "!GiveUp(aborted)"},

      {Recording{{}, kBoth}, GiveUp{}, "Over(Ended(aborted)), Send(Abort(0)), !Ended(aborted)"},
      {Open{}, GiveUp{}, "Over(Ended(refused)), Send(Abort(0)), !Ended(refused)",
       {.trouble = GiveUp{"", Verdict::kRefused}}},
      {InDoubt{{}, kBoth}, GiveUp{}, "Aborting(Progress(0 0 []) Round(0 [0 1]))"},
      {InDoubt{{}, kBoth}, Abort{}, "Over(Ended(aborted)), Send(Abort(0)), !Ended(aborted)"},
      {Aborting{{}, kBoth}, Decided{Outcome::kAbort},
       "Over(Ended(aborted)), Send(Abort(0)), !Ended(aborted)"},
      {Aborting{{}, kBoth}, Decided{Outcome::kCommit},
       "Unconfirmed(Progress(0 0 []) Round(0 [0 1]) 11500ms), NoteCommit(0), NoteCommit(1)"},

      {InDoubt{{}, kBoth}, Confirmed{{kA, kB}},
       "Over(Ended(committed)), !Moved(0), !Moved(1), !Ended(committed)"},
      {Unconfirmed{{}, kBoth}, Arrived{{kA, kB}},
       "Over(Ended(committed)), !Moved(0), !Moved(1), !Ended(committed)", kAlone},
      {InDoubt{{}, kBoth}, Confirmed{{kA}},
       "TakingBack(Progress(0 1 []) Round(0 [1])), NoteCommit(1), !Moved(0)"},
      {Unconfirmed{{}, kBoth, at(11s)}, Tick{}, ""},
      {Unconfirmed{{}, kBoth, at(11s)}, Abort{}, ""},
      {Unconfirmed{{}, kBoth, at(10s)}, Tick{}, "TakingBack(Progress(0 0 []) Round(0 [0 1]))"},
      {TakingBack{{}, kBoth}, TakenBack{{}, {{kA, Epoch{3}}}},
       "Over(Ended(aborted)), NoteEpoch(0 3), Send(Abort(0)), !Deleted(1), !Ended(aborted)"},
      {TakingBack{{}, kBoth}, TakenBack{{kA, kB}},
       "Over(Ended(committed)), !Moved(0), !Moved(1), !Ended(committed)"},
      {TakingBack{{}, kBoth}, TakenBack{.arrived = {kA, kB}, .at_risk = {kB}},
       "Over(Ended(committed)), Quarantine(1), !Moved(0), !Moved(1), !Ended(committed)"},
  }));
}

TEST(SourceCommit, RulesOfRounds) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Recording(Progress(0 0 [0]) Round(1 [0]) 10000ms)"},
      {InDoubt{{1}, kFirst}, Audited{kB}, "InDoubt(Progress(1 0 [1]) Round(1 [0]))"},
      {InDoubt{{1}, kFirst}, Confirmed{{kA}}, "Open(Progress(1 1 [])), !Moved(0)"},
      {InDoubt{{1, 0, {kB}}, kFirst}, Confirmed{{kA}},
       "Recording(Progress(1 1 [1]) Round(2 [1]) 10000ms), !Moved(0)"},
      {Aborting{{1, 0, {kB}}, kFirst}, Confirmed{{kA}},
       "Over(Ended(aborted)), Send(Abort(1)), !Moved(0), !Ended(aborted)", kTroubled},
  }, {.commit_each = true}));
}

TEST(DestinationCommit, Rules) {
  using namespace destination_commit;
  const Proposing proposing{{}, kBoth, Outcome::kCommit};
  const std::string pinging = "Pinging(Progress(0 0 []) Round(0 [0 1]) [0 1] [] 20000ms), "
                              "NoteCommit(0), NoteCommit(1), Ping(0), Ping(1)";
  const std::string aborted = "Over(Ended(aborted)), Send(Abort(0)), !Ended(aborted)";
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Open(Progress(0 0 [0]))"},
      {Open{{.audited = {kA, kB}}}, Leave{kBoth},
       "Proposing(Progress(0 0 []) Round(0 [0 1]) commit), NoteRound(0 0), NoteRound(1 0), "
       "!Enrolled(0), !Enrolled(1)"},
      {Open{{.audited = {kA}}}, Leave{kBoth}, "!GiveUp(aborted)"},
      {Open{{.audited = {kA}}}, Leave{{0, {kA}}}, "!GiveUp(aborted)"},
      {Open{{.audited = {kA}}}, Leave{{2, {kA}}}, "!GiveUp(aborted)"},
      {proposing, Leave{kBoth}, "!GiveUp(aborted)"},
      {Open{}, GiveUp{}, aborted},

      {proposing, GiveUp{}, ""},
      {proposing, Died{kA}, "Proposing(Progress(0 0 []) Round(0 [0 1]) abort)"},
      {proposing, Died{kA}, "", kAlone},
      {Proposing{{}, kBoth, Outcome::kAbort}, LinkLost{},
       "Proposing(Progress(0 0 []) Round(0 [0 1]) commit)"},
      {proposing, Decided{Outcome::kAbort}, aborted},
      {proposing, Decided{Outcome::kCommit}, pinging},
      {proposing, Abort{"", 0}, aborted},
      {proposing, Abort{"", 2}, pinging},

      {Pinging{{}, kBoth, {kB}, {kA}, at(11s)}, Answered{kB},
       "Confirming(Progress(0 0 []) Round(0 [0 1]) [0 1])"},
      {Pinging{{}, kBoth, {kB}, {kA}, at(11s)}, Tick{}, ""},
      {Pinging{{}, kBoth, {kB}, {kA}, at(9s)}, Tick{},
       "Confirming(Progress(0 0 []) Round(0 [0 1]) [])"},
      {Pinging{{}, kBoth, {kB}, {kA}, at(11s)}, Died{kB},
       "Confirming(Progress(0 0 []) Round(0 [0 1]) [])"},
      {Pinging{{}, kBoth, {kB}, {kA}, at(11s)}, Died{kB},
       "Confirming(Progress(0 0 []) Round(0 [0 1]) [0])", kAlone},

      {Confirming{{}, kBoth}, Arrived{{kA, kB}, {kB}},
       "Over(Ended(committed)), Send(Confirmed([0 1])), !Moved(0), !Deleted(1), !Ended(committed)"},
      {Confirming{{1}, kFirst}, Arrived{{kA}},
       "Open(Progress(1 1 [])), Send(Confirmed([0])), !Moved(0)"},
      {Confirming{{}, kBoth}, Arrived{},
       "Open(Progress(0 0 [])), Send(Confirmed([])), !GiveUp(aborted)"},
      {Confirming{{}, kBoth}, Abort{"", 0}, aborted},
      {Confirming{{}, kBoth}, Abort{"", 1}, ""},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

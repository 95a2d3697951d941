#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

const Round kBoth{0, {kA, kB}};
const Round kFirst{1, {kA}};
const Progress kBothAudited{.audited = {kA, kB}};
const std::string kAborted = "Over(Ended(aborted)), Send(Abort(0)), !Ended(aborted)";
const std::string kCommitted = "Over(Ended(committed)), !Moved(0), !Moved(1), !Ended(committed)";

TEST(SourceCommit, GivingLeave) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kB}, "Open(Progress(0 0 [1] - -))"},
      {Open{{.audited = {kB}}}, LoanEnded{kB}, "Open(Progress(0 0 [] - -))"},
      {Open{{.audited = {kB}}}, Audited{kA},
       "Recording(Progress(0 0 [0 1] - -) Round(0 [0 1]) 10000ms)"},
      {Recording{kBothAudited, kBoth}, LoanEnded{kA}, "Open(Progress(0 0 [1] - -))"},
      {Recording{kBothAudited, kBoth, at(9s)}, Tick{}, ""},
      {Recording{kBothAudited, kBoth, at(7s)}, Tick{}, "!RegistryAway"},
      {Recording{kBothAudited, kBoth}, Recorded{0},
       "InDoubt(Progress(0 0 [] - -) Round(0 [0 1])), NoteRound(0 0), NoteRound(1 0), "
       "Send(Leave(Round(0 [0 1]))), !Enrolled(0), !Enrolled(1)"},
      {Open{}, Recorded{0}, ""},

      {Recording{kBothAudited, kBoth}, Reconnected{}, ""},
      {InDoubt{{}, kBoth}, Reconnected{}, "Send(Leave(Round(0 [0 1])))"},
      {Aborting{{}, kBoth}, Reconnected{}, "Send(Leave(Round(0 [0 1])))"},
      {InDoubt{{}, kBoth}, Declined{0},
       "Open(Progress(0 0 [] - -)), !Unenrolled(0), !Unenrolled(1)"},
      {Unconfirmed{{}, kBoth}, Declined{0}, ""},
      {Open{}, Confirmed{0, {kA}}, ""},
  }));
}

TEST(SourceCommit, Aborting) {
  using namespace source_commit;
  const std::string aborting = "Aborting(Progress(0 0 [] - -) Round(0 [0 1]))";
  EXPECT_EQ("", failures<State>({
      {Recording{{}, kBoth}, GiveUp{}, kAborted},
      {Abandoning{{}, kFirst}, GiveUp{}, kAborted},
      {Open{}, GiveUp{}, "Over(Ended(refused)), Send(Abort(0)), !Ended(refused)",
       {.trouble = GiveUp{"", Verdict::kRefused}}},
      {InDoubt{{}, kBoth}, GiveUp{}, aborting},
      {InDoubt{{}, kBoth}, LinkLost{}, ""},
      {InDoubt{{}, kBoth}, Tick{}, "", {.lease_end = at(11s)}},
      {InDoubt{{}, kBoth}, Tick{}, aborting, {.lease_end = at(10s)}},
      {InDoubt{{}, kBoth}, Abort{}, kAborted},
      {Aborting{{}, kBoth}, Abort{}, kAborted},
      {Aborting{{}, kBoth}, Declined{0}, kAborted},
      {Aborting{{}, kBoth}, Decided{0, Outcome::kAbort}, kAborted},
      {Aborting{}, Decided{0, Outcome::kCommit}, kAborted},
      {Conceding{{}, kBoth}, Decided{0, Outcome::kAbort}, kAborted},
      {Conceding{{}, kBoth}, Decided{0, Outcome::kCommit},
       "Unconfirmed(Progress(0 0 [] - -) Round(0 [0 1]) 11500ms), NoteCommit(0), NoteCommit(1)"},
      {Aborting{{}, kBoth}, Decided{0, Outcome::kCommit},
       "Unconfirmed(Progress(0 0 [] - -) Round(0 [0 1]) 11500ms), NoteCommit(0), NoteCommit(1)"},
  }));
}

TEST(SourceCommit, Committing) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {InDoubt{{}, kBoth}, Confirmed{0, {kA, kB}}, kCommitted},
      {Unconfirmed{{}, kBoth}, Arrived{0, {kA, kB}}, kCommitted, kAlone},
      {InDoubt{{}, kBoth}, Confirmed{0, {kA}},
       "TakingBack(Progress(0 1 [] - -) Round(0 [1])), NoteCommit(1), !Moved(0)"},
      {Unconfirmed{{}, kBoth, at(11s)}, Tick{}, ""},
      {Unconfirmed{{}, kBoth, at(11s)}, Abort{}, ""},
      {Unconfirmed{{}, kBoth, at(10s)}, Tick{}, "TakingBack(Progress(0 0 [] - -) Round(0 [0 1]))"},
      {TakingBack{{}, kBoth}, TakenBack{.arrived = {kA, kB}, .at_risk = {kB}},
       "Over(Ended(committed)), Quarantine(1), !Moved(0), !Moved(1), !Ended(committed)"},
      {TakingBack{{}, kBoth}, TakenBack{0, {}, {{kA, Epoch{3}}}},
       "Over(Ended(aborted)), NoteEpoch(0 3), Send(Abort(0)), !Deleted(1), !Ended(aborted)"},
      {TakingBack{{}, kBoth}, TakenBack{0, {kA, kB}}, kCommitted},
  }));
}

TEST(SourceCommit, Rounds) {
  using namespace source_commit;
  const Progress b_audited{1, 0, {kB}};
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Recording(Progress(0 0 [0] - -) Round(1 [0]) 10000ms)"},
      {InDoubt{{1}, kFirst}, Audited{kB}, "InDoubt(Progress(1 0 [1] - -) Round(1 [0]))"},
      {InDoubt{b_audited, kFirst}, LoanEnded{kB}, "InDoubt(Progress(1 0 [] - -) Round(1 [0]))"},
      {InDoubt{{1}, kFirst}, Confirmed{1, {kA}}, "Open(Progress(1 1 [] - -)), !Moved(0)"},
      {InDoubt{b_audited, kFirst}, Confirmed{1, {kA}},
       "Recording(Progress(1 1 [1] - -) Round(2 [1]) 10000ms), !Moved(0)"},
      {Aborting{b_audited, kFirst}, Confirmed{1, {kA}},
       "Over(Ended(aborted)), Send(Abort(1)), !Moved(0), !Ended(aborted)", kTroubled},

      {Recording{kBothAudited, kFirst}, LoanEnded{kB},
       "Recording(Progress(0 0 [0] - -) Round(1 [0]) 0ms)"},
      {Recording{kBothAudited, kFirst}, LoanEnded{kA},
       "Abandoning(Progress(1 0 [1] - -) Round(1 [0]))"},
      {InDoubt{{1}, kFirst}, Declined{1},
       "Abandoning(Progress(1 0 [] - -) Round(1 [0])), !Unenrolled(0)"},
      {Abandoning{b_audited, kFirst}, Recorded{1}, ""},
      {Abandoning{b_audited, kFirst}, Decided{1, Outcome::kAbort},
       "Recording(Progress(1 0 [1] - -) Round(2 [1]) 10000ms)"},

      // Words about an earlier round.
      {Recording{b_audited, {2, {kB}}}, Recorded{1}, ""},
      {InDoubt{{2}, {2, {kB}}}, Confirmed{1, {kA}}, ""},
      {InDoubt{{2}, {2, {kB}}}, Declined{1}, ""},
      {Aborting{{2}, {2, {kB}}}, Decided{1, Outcome::kAbort}, ""},
  }, {.commit_each = true}));
}

TEST(SourceCommit, Requests) {
  using namespace source_commit;
  EXPECT_EQ(describe(request(Open{})), "-");
  EXPECT_EQ(describe(request(Recording{{}, kFirst})), "Record(Round(1 [0]))");
  EXPECT_EQ(describe(request(Abandoning{{}, kFirst})), "Abandon(Round(1 [0]))");
  EXPECT_EQ(describe(request(InDoubt{{}, kFirst})), "-");
  EXPECT_EQ(describe(request(Aborting{{}, kFirst})), "Decide(Round(1 [0]) abort)");
  EXPECT_EQ(describe(request(Conceding{{}, kFirst})), "Decide(Round(1 [0]) commit)");
  EXPECT_EQ(describe(request(Unconfirmed{{}, kFirst})), "ReadArrivals(Round(1 [0]))");
  EXPECT_EQ(describe(request(TakingBack{{}, kFirst})), "TakeBack(Round(1 [0]))");
}

TEST(DestinationCommit, TakingLeave) {
  using namespace destination_commit;
  const Proposing proposing{{1}, kFirst};
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Open(Progress(0 0 [0] - -))"},
      {Open{kBothAudited}, LoanEnded{kA}, "Open(Progress(0 0 [1] - -))"},
      {Open{kBothAudited}, Leave{kBoth},
       "Proposing(Progress(0 0 [] - -) Round(0 [0 1])), NoteRound(0 0), NoteRound(1 0), "
       "!Enrolled(0), !Enrolled(1)"},
      {Open{kBothAudited}, Leave{{2, {kA}}},
       "Proposing(Progress(2 0 [1] - -) Round(2 [0])), NoteRound(0 2), !Enrolled(0)"},
      {Open{{.audited = {kA}}}, Leave{kBoth}, "Send(Declined(0))"},
      {Open{{.audited = {kA}}}, Leave{{0, {kA}}}, "Send(Declined(0))"},
      {Open{{1, 0, {kA}}}, Leave{kFirst}, "Send(Declined(1))"},
      {Open{}, Leave{{1, {}}}, "Send(Declined(1))"},
      {Open{{1, 1, {}, Confirmed{1, {kA}}}}, Leave{kFirst}, ""},
      {Open{{1, 1, {}, Confirmed{1, {kA}}}}, Reconnected{}, "Send(Confirmed(1 [0]))"},
      {Open{}, Reconnected{}, ""},
      {Open{}, GiveUp{}, kAborted},

      {proposing, Leave{kFirst}, ""},
      {proposing, Leave{{2, {kB}}},
       "Proposing(Progress(1 0 [] - Leave(Round(2 [1]))) Round(1 [0]))"},
      {proposing, Audited{kB}, "Proposing(Progress(1 0 [1] - -) Round(1 [0]))"},
      {Confirming{{1, 0, {kB}}, kFirst}, LoanEnded{kB},
       "Confirming(Progress(1 0 [] - -) Round(1 [0]) [] -)"},
  }));
}

TEST(DestinationCommit, Proposing) {
  using namespace destination_commit;
  const Proposing proposing{{}, kBoth};
  const std::string pinging = "Pinging(Progress(0 0 [] - -) Round(0 [0 1]) [0 1] [] 20000ms), "
                              "NoteCommit(0), NoteCommit(1), Ping(0), Ping(1)";
  EXPECT_EQ("", failures<State>({
      {proposing, GiveUp{}, "Send(Failing)", kTroubled},
      {proposing, Reconnected{}, "Send(Failing)", kTroubled},
      {proposing, Reconnected{}, ""},
      {proposing, Died{kA}, ""},
      {proposing, Decided{0, Outcome::kAbort}, kAborted},
      {proposing, Decided{0, Outcome::kCommit}, pinging},
      {proposing, Decided{1, Outcome::kCommit}, ""},
      {proposing, Abort{"", 0}, kAborted},
      {proposing, Abort{"", 2}, pinging},
  }));
}

TEST(DestinationCommit, Confirming) {
  using namespace destination_commit;
  const Pinging b_silent{{}, kBoth, {kB}, {kA}, at(11s)};
  const std::string none = "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [] -)";
  EXPECT_EQ("", failures<State>({
      {b_silent, Answered{kB}, "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [0 1] -)"},
      {b_silent, Tick{}, ""},
      {Pinging{{}, kBoth, {kB}, {kA}, at(9s)}, Tick{},
       "Pinging(Progress(0 0 [] - -) Round(0 [0 1]) [] [0] 9000ms), !GiveUp(aborted)"},
      {b_silent, Died{kB}, "Pinging(Progress(0 0 [] - -) Round(0 [0 1]) [] [0] 11000ms)"},
      {Pinging{{}, kBoth, {}, {kA}}, Tick{}, "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [0] -)",
       kSuspended},
      {b_silent, Died{kB}, "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [0] -)", kAlone},
      {Confirming{{}, kBoth, {kA, kB}}, Died{kB},
       "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [0] 13000ms)"},
      {Confirming{{}, kBoth, {kA}, at(11s)}, Tick{}, ""},
      {Confirming{{}, kBoth, {kA}, at(9s)}, Tick{}, none},
      {Confirming{{}, kBoth, {kA}, at(11s)}, Tick{},
       "Confirming(Progress(0 0 [] - -) Round(0 [0 1]) [0] -)", kSuspended},

      {Confirming{{}, kBoth}, Arrived{0, {kA, kB}, {kB}},
       "Over(Ended(committed)), Send(Confirmed(0 [0 1])), !Moved(0), !Deleted(1), "
       "!Ended(committed)"},
      {Confirming{{1}, kFirst}, Arrived{1, {kA}},
       "Open(Progress(1 1 [] Confirmed(1 [0]) -)), Send(Confirmed(1 [0])), !Moved(0)"},
      {Confirming{{.rounds = 1, .next_leave = Leave{{2, {kB}}}}, kFirst}, Arrived{1, {kA}},
       "Open(Progress(1 1 [] Confirmed(1 [0]) -)), Send(Confirmed(1 [0])), !Moved(0), "
       "!Leave(Round(2 [1]))"},
      {Confirming{{}, kBoth}, Arrived{},
       "Open(Progress(0 0 [] Confirmed(0 []) -)), Send(Confirmed(0 [])), !GiveUp(aborted)"},
      {Confirming{{}, kBoth}, Abort{"", 0}, kAborted},
      {Confirming{{}, kBoth}, Abort{"", 1}, ""},
  }));
}

TEST(DestinationCommit, Requests) {
  using namespace destination_commit;
  EXPECT_EQ(describe(request(Open{})), "-");
  EXPECT_EQ(describe(request(Proposing{{}, kFirst})),
            "Decide(Round(1 [0]) commit)");
  EXPECT_EQ(describe(request(Confirming{{}, kBoth, {kB}})), "Confirm(Round(0 [0 1]) [1])");
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

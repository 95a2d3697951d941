#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

const Round kBoth{0, {kA, kB}};
const Round kFirst{1, {kA}};
const Progress kBothAudited{.audited = {kA, kB}};
const Progress kBothKept{.kept = {kA, kB}};
const std::string kKeepsBoth = "(Progress(0 0 [] [0 1]) Round(0 [0 1])";
const std::string kAborted = "Over(Ended(aborted)), !Ended(aborted)";

TEST(SourceCommit, GivingLeave) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kB}, "Open(Progress(0 0 [1] []))"},
      {Open{{.audited = {kB}}}, LoanEnded{kB}, "Open(Progress(0 0 [] []))"},
      {Open{{.audited = {kB}}}, Audited{kA},
       "Recording(Progress(0 0 [0 1] []) Round(0 [0 1]) 10000ms)"},
      {Recording{kBothAudited, kBoth}, LoanEnded{kA}, "Open(Progress(0 0 [1] []))"},
      {Recording{kBothAudited, kBoth, at(9s)}, Tick{}, ""},
      {Recording{kBothAudited, kBoth, at(7s)}, Tick{}, "!RegistryAway"},
      {Recording{kBothAudited, kBoth}, Recorded{0},
       "InDoubt(Progress(0 0 [] [0 1]) Round(0 [0 1])), NoteRound(0 0), NoteRound(1 0), "
       "Send(Leave(Round(0 [0 1]))), !Enrolled(0), !Enrolled(1)", {.lease_end = at(11s)}},
      {Recording{kBothAudited, kBoth}, Recorded{0}, "!Tick(0ms)", {.lease_end = at(10s)}},
      {Open{}, Recorded{0}, ""},

      {Recording{kBothAudited, kBoth}, Reconnected{}, ""},
      {InDoubt{{}, kBoth}, Reconnected{}, "Send(Leave(Round(0 [0 1])))"},
      {Deciding{{}, kBoth}, Reconnected{}, "Send(Leave(Round(0 [0 1])))"},
      {InDoubt{kBothKept, kBoth}, Declined{0},
       "Open(Progress(0 0 [] [])), !Unenrolled(0), !Unenrolled(1)"},
      {Unconfirmed{{}, kBoth}, Declined{0}, ""},
      {Open{}, Word{0, {kA}}, ""},
  }));
}

TEST(SourceCommit, WhenEtcdHasForgottenIt) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Abandoning{{}, kBoth}, Forgotten{}, "!GiveUp(aborted)"},
      {Deciding{kBothKept, kBoth, Outcome::kAbort}, Forgotten{},
       "Over(Ended(unconfirmed)), Send(Failing([])), "
       "!Unvouched(0), !Unvouched(1), !Ended(unconfirmed)"},
  }));
}

TEST(DestinationCommit, WhenEtcdHasForgottenIt) {
  using namespace destination_commit;
  EXPECT_EQ("", failures<State>({
      {Open{}, Forgotten{}, "!GiveUp(aborted)"},
      {Listing{kBothKept, kBoth}, Forgotten{},
       "Over(Ended(aborted)), !Unvouched(1), !Ended(aborted)", {}, {kA}},
  }));
}

TEST(SourceCommit, WhenItsHostGoesDown) {
  using namespace source_commit;
  const std::string lets_go = "Over(Ended(unconfirmed)), Send(Failing([])), "
                              "!Unvouched(0), !Unvouched(1), !Ended(unconfirmed)";
  EXPECT_EQ("", failures<State>({
      {Open{}, GoingDown{}, ""},
      {InDoubt{kBothKept, kBoth}, GoingDown{}, lets_go},
      {Deciding{kBothKept, kBoth, Outcome::kAbort}, GoingDown{}, lets_go},
      {Unconfirmed{kBothKept, kBoth}, GoingDown{}, lets_go},
      {Settling{kBothKept, kBoth, {kA}}, GoingDown{}, lets_go},
  }));
}

TEST(DestinationCommit, WhenItsHostGoesDown) {
  using namespace destination_commit;
  const std::string lets_go = "Over(Ended(unconfirmed)), Send(Failing([])), "
                              "!Unvouched(0), !Unvouched(1), !Ended(unconfirmed)";
  EXPECT_EQ("", failures<State>({
      {Open{}, GoingDown{}, ""},
      {Proposing{kBothKept, kBoth}, GoingDown{}, lets_go},
      {Listing{kBothKept, kBoth}, GoingDown{}, lets_go},
      {Withdrawing{kBothKept, kBoth}, GoingDown{}, lets_go},
  }));
}

TEST(SourceCommit, Deciding) {
  using namespace source_commit;
  const InDoubt in_doubt{kBothKept, kBoth};
  const Deciding aborting{kBothKept, kBoth, Outcome::kAbort};
  const Deciding conceding{kBothKept, kBoth, Outcome::kCommit};
  const std::string won = "Unconfirmed" + kKeepsBoth + " 11500ms no), NoteCommit(0), NoteCommit(1)";
  EXPECT_EQ("", failures<State>({
      {Recording{{}, kBoth}, GiveUp{}, kAborted},
      {Abandoning{{}, kFirst}, GiveUp{}, kAborted},
      {Open{}, GiveUp{}, "Over(Ended(refused)), !Ended(refused)",
       {.trouble = GiveUp{"", Conclusion::kRefused}}},
      {in_doubt, GiveUp{}, describe(aborting)},
      {in_doubt, GiveUp{}, describe(conceding), {}, {kA}},
      {in_doubt, GiveUp{}, "Deciding" + kKeepsBoth + " -)", {}, {kA, kB}},
      {in_doubt, LinkLost{}, ""},
      {in_doubt, Tick{}, "", {.lease_end = at(11s)}},
      {in_doubt, Tick{}, describe(aborting), {.lease_end = at(10s)}},
      {in_doubt, Abort{}, kAborted},
      {in_doubt, Abort{"", 0}, won},
      {aborting, Abort{}, kAborted, kTroubled},
      {aborting, Declined{0}, kAborted, kTroubled},
      {aborting, Tick{}, ""},
      {aborting, Tick{}, describe(conceding), {}, {kA}},
      {aborting, Tick{}, describe(conceding), {}, {kA, kB}},
      {aborting, Tick{}, "", {.never_gave_leave = true}, {kA}},
      {conceding, Abort{}, "HangUp"},
      {conceding, Declined{0}, ""},
      {aborting, Decided{0, Outcome::kAbort}, kAborted},
      {conceding, Decided{0, Outcome::kAbort}, kAborted},
      {aborting, Decided{0, Outcome::kCommit}, won},
  }));
  // The first guest is lost, and the second has come home, so the leave is void.
  EXPECT_EQ(decide({}, kBoth, all_but({kA})).proposal, Outcome::kAbort);
}

TEST(SourceCommit, Attempts) {
  using namespace source_commit;
  const Deciding retracting{kBothKept, kBoth, Outcome::kAbort};
  const Decided retracted{.round = 0, .outcome = Outcome::kAbort, .retracted = true};
  const std::string go_home = "), !Unenrolled(0), !Unenrolled(1)";
  EXPECT_EQ("", failures<State>({
      {retracting, retracted, "Open(Progress(0 0 [] [] 1)" + go_home},
      {retracting, retracted, kAborted, kTroubled},
      {retracting, Declined{0}, "Abandoning(Progress(0 0 [] []) Round(0 [0 1]) 10000ms" + go_home},
      {retracting, Declined{0}, kAborted, kTroubled},
      {Abandoning{{}, kBoth}, retracted, "Open(Progress(0 0 [] [] 1))"},
      {Abandoning{{}, kBoth}, Decided{0, Outcome::kAbort}, kAborted},
      {Open{{.audited = {kB}, .attempt = 1}}, Audited{kA},
       "Recording(Progress(0 0 [0 1] [] 1) Round(0 [0 1] 1) 10000ms)"},
      {InDoubt{kBothKept, {0, {kA, kB}, 1}}, Declined{0, 0}, ""},
  }));
  const auto retries = [&](const Facts& facts) {
    return std::get<Decide>(*request(retracting, facts, all_but({}))).retry;
  };
  EXPECT_TRUE(retries({}));
  EXPECT_FALSE(retries(kTroubled));
}

TEST(SourceCommit, OnlyAWordFreesACopy) {
  using namespace source_commit;
  const Unconfirmed unconfirmed{kBothKept, kBoth, at(11s)};
  const Settling waiting{kBothKept, kBoth, {kA, kB}};
  const std::string settled = "!Settled(Round(0 [0 1]) [] [])";
  EXPECT_EQ("", failures<State>({
      {InDoubt{kBothKept, kBoth}, Word{0, {kA, kB}},
       "Over(Ended(committed)), !Moved(0), !Moved(1), !Ended(committed)"},
      {InDoubt{kBothKept, kBoth}, Word{0, {kA}, {kB}},
       "Unconfirmed(Progress(0 1 [] [1]) Round(0 [0 1]) - no), NoteCommit(1), !Moved(0)"},
      {unconfirmed, Tick{}, ""},
      {unconfirmed, Tick{}, "Unconfirmed" + kKeepsBoth + " - no)", {.peer_failing = true}},
      {unconfirmed, Tick{}, "", {.lease_end = at(10001ms)}},
      {unconfirmed, Tick{}, "Unconfirmed" + kKeepsBoth + " - no)", {.lease_end = at(10s)}},
      {unconfirmed, Tick{}, "", {.lease_end = at(10s)}, {kB}},
      {unconfirmed, Tick{}, "", {.lease_end = at(9s)}},
      {unconfirmed, Abort{}, "HangUp"},
      {unconfirmed, Abort{"", 0}, ""},
      {Unconfirmed{kBothKept, kBoth, at(10s)}, Tick{}, "Unconfirmed" + kKeepsBoth + " - no)"},

      {unconfirmed, Listed{0, {kA, kB}}, describe(waiting) + ", " + settled},
      {waiting, Listed{0, {kA, kB}, {}, Word{0, {kA, kB}}},
       "Over(Ended(committed)), !Moved(0), !Moved(1), " + settled + ", !Ended(committed)"},
      {waiting, Listed{0, {kA, kB}, {kB}},
       "Settling(Progress(0 0 [] [0]) Round(0 [0 1]) [0 1] - no), !GiveUp(aborted), !Deleted(1), " + settled},
      {waiting, Word{0, {kA}, {kB}},
       "Settling(Progress(0 1 [] [1]) Round(0 [0 1]) [0 1] - no), !Moved(0), " + settled},
      {waiting, Listed{0, {kA, kB}, {}, Word{0, {kA}}},
       "Over(Ended(committed)), !Moved(0), " + settled +
       ", !GiveUp(aborted), !Unvouched(1), !Ended(committed)"},
      {waiting, Cancelled{}, ""},
      {waiting, Cancelled{}, "Settling" + kKeepsBoth + " [0 1] - yes)", kAlone},
      {waiting, Listed{.round = 0, .arrivals = {kA, kB}, .sealed = true},
       "Over(Ended(committed)), " + settled +
       ", !GiveUp(aborted), !Unvouched(0), !Unvouched(1), !Ended(committed)"},
  }));
}

TEST(SourceCommit, TakingBack) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Unconfirmed{kBothKept, kBoth}, Listed{0, {}, {kB}}, "Settling" + kKeepsBoth + " [] - no)"},
      {Settling{kBothKept, kBoth}, TakenBack{0, {kA, kB}, {{kA, Epoch{3}}}},
       "Over(Ended(aborted)), NoteEpoch(0 3), !Unenrolled(0), !Deleted(1), "
       "!Settled(Round(0 [0 1]) [0 1] []), !Ended(aborted)"},
      {Settling{kBothKept, kBoth, {kB}}, TakenBack{0, {kA}, {{kA, Epoch{3}}}},
       "Settling(Progress(0 0 [] [1]) Round(0 [0 1]) [1] - no), NoteEpoch(0 3), !Unenrolled(0), "
       "!Settled(Round(0 [0 1]) [0] [])"},
      {Settling{kBothKept, kBoth, {kA, kB}}, Listed{0, {kA, kB}, {}, Word{0, {kA}, {kB}}},
       "Settling(Progress(0 1 [] [1]) Round(0 [0 1]) [0 1] [1] no), !Moved(0)"},
      {Settling{kBothKept, kBoth, {kA, kB}}, Listed{0, {kA, kB}, {}, Word{0, {kA}}},
       "Settling(Progress(0 1 [] [1]) Round(0 [0 1]) [0 1] [] no), !Moved(0)", {.dead_there = {kB}}},
  }));
}

TEST(SourceCommit, Rounds) {
  using namespace source_commit;
  const Progress b_audited{1, 0, {kB}};
  const Progress a_kept{1, 0, {kB}, {kA}};
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Recording(Progress(0 0 [0] []) Round(1 [0]) 10000ms)"},
      {InDoubt{{1}, kFirst}, Audited{kB}, "InDoubt(Progress(1 0 [1] []) Round(1 [0]))"},
      {InDoubt{b_audited, kFirst}, LoanEnded{kB}, "InDoubt(Progress(1 0 [] []) Round(1 [0]))"},
      {InDoubt{{1, 0, {}, {kA}}, kFirst}, Word{1, {kA}}, "Open(Progress(1 1 [] [])), !Moved(0)"},
      {InDoubt{a_kept, kFirst}, Word{1, {kA}},
       "Recording(Progress(1 1 [1] []) Round(2 [1]) 10000ms), !Moved(0)"},
      {Deciding{a_kept, kFirst}, Word{1, {kA}},
       "Over(Ended(aborted)), !Moved(0), !Ended(aborted)", kTroubled},

      {Recording{kBothAudited, kFirst}, LoanEnded{kB},
       "Recording(Progress(0 0 [0] []) Round(1 [0]) 0ms)"},
      {Recording{kBothAudited, kFirst}, LoanEnded{kA},
       "Abandoning(Progress(1 0 [1] []) Round(1 [0]) 10000ms)"},
      {InDoubt{{1}, kFirst}, Declined{1},
       "Abandoning(Progress(1 0 [] []) Round(1 [0]) 10000ms), !Unenrolled(0)"},
      {Abandoning{b_audited, kFirst}, Recorded{1}, ""},
      {Abandoning{b_audited, kFirst, at(9s)}, Tick{}, ""},
      {Abandoning{b_audited, kFirst, at(7s)}, Tick{}, "!RegistryAway"},
      {Abandoning{b_audited, kFirst}, Decided{1, Outcome::kAbort},
       "Recording(Progress(1 0 [1] []) Round(2 [1]) 10000ms)"},

      // Words about an earlier round.
      {Recording{b_audited, {2, {kB}}}, Recorded{1}, ""},
      {InDoubt{{2}, {2, {kB}}}, Word{1, {kA}}, ""},
      {Deciding{{1}, kFirst, Outcome::kAbort}, Declined{1},
       "Abandoning(Progress(1 0 [] []) Round(1 [0]) 10000ms), !Unenrolled(0)"},
      {Deciding{{1, 0, {}, {kA}}, kFirst}, Decided{1, Outcome::kAbort},
       "Open(Progress(1 0 [] [])), !Unenrolled(0)"},
      {Deciding{{1, 0, {}, {kA}}, kFirst}, Decided{1, Outcome::kAbort}, kAborted, kTroubled},
      {InDoubt{{2}, {2, {kB}}}, Declined{1}, ""},
      {Deciding{{2}, {2, {kB}}}, Decided{1, Outcome::kAbort}, ""},
  }, {.commit_each = true}));
}

template <typename State>
std::string asks(const State& state, const Guests& dead = {}, const Facts& facts = {}) {
  return describe(request(state, facts, all_but(dead)));
}

TEST(SourceCommit, Requests) {
  using namespace source_commit;
  EXPECT_EQ(asks(Open{}), "-");
  EXPECT_EQ(asks(Recording{{}, kFirst}), "Record(Round(1 [0]))");
  EXPECT_EQ(asks(Abandoning{{}, kFirst}), "Abandon(Round(1 [0]))");
  EXPECT_EQ(asks(InDoubt{{}, kFirst}), "-");
  EXPECT_EQ(asks(Deciding{{}, kFirst, Outcome::kAbort}), "Decide(Round(1 [0]) abort no)");
  EXPECT_EQ(asks(Deciding{{}, kFirst}), "Read(Round(1 [0]))");
  EXPECT_EQ(asks(Unconfirmed{kBothKept, kBoth, at(1s)}), "Read(Round(0 [0 1]))");
  EXPECT_EQ(asks(Unconfirmed{kBothKept, kBoth}), "List(Round(0 [0 1]) [])");
  EXPECT_EQ(asks(Unconfirmed{kBothKept, kBoth}, {kB}), "List(Round(0 [0 1]) [1])");
  EXPECT_EQ(asks(Settling{kBothKept, kBoth, {kA, kB}}), "Read(Round(0 [0 1]))");
  EXPECT_EQ(asks(Settling{kBothKept, kBoth, {kB}}), "TakeBack(Round(0 [0 1]) [0] [])");
  EXPECT_EQ(asks(Settling{kBothKept, kBoth, {kA, kB}, Guests{kB}}), "TakeBack(Round(0 [0 1]) [1] [])");
  EXPECT_EQ(asks(Settling{kBothKept, kBoth, {kA, kB}, {}, true}), "Seal(Round(0 [0 1]))");
}

TEST(DestinationCommit, TakingLeave) {
  using namespace destination_commit;
  const Proposing proposing{{1}, kFirst};
  EXPECT_EQ("", failures<State>({
      {Open{}, Audited{kA}, "Open(Progress(0 0 [0] []))"},
      {Open{kBothAudited}, LoanEnded{kA}, "Open(Progress(0 0 [1] []))"},
      {Open{kBothAudited}, Leave{kBoth},
       "Proposing" + kKeepsBoth + "), NoteRound(0 0), NoteRound(1 0), !Enrolled(0), !Enrolled(1)"},
      {Open{kBothAudited}, Leave{{2, {kA}}},
       "Proposing(Progress(2 0 [1] [0]) Round(2 [0])), NoteRound(0 2), !Enrolled(0)"},
      {Open{{.audited = {kA}}}, Leave{kBoth}, "Send(Declined(0))"},
      {Open{{.audited = {kA}}}, Leave{{0, {kA}}}, "Send(Declined(0))"},
      {Open{{2, 0, {kA}}}, Leave{kFirst}, "Send(Declined(1))"},
      {Open{}, Leave{{1, {}}}, "Send(Declined(1))"},
      {Open{}, Word{0, {kB}}, "!GiveUp(aborted)"},
      {Open{{1, 1}}, Leave{kFirst}, ""},
      {Open{}, GiveUp{}, kAborted},

      {proposing, Leave{kFirst}, ""},
      {Proposing{kBothKept, kBoth}, Leave{kBoth}, ""},
      {Proposing{{1, 0, {kB}}, kFirst}, Leave{{2, {kB}}}, "Send(Declined(2))"},
      {proposing, Audited{kB}, "Proposing(Progress(1 0 [1] []) Round(1 [0]))"},
      {Listing{{1, 0, {kB}}, kFirst}, LoanEnded{kB}, "Listing(Progress(1 0 [] []) Round(1 [0]))"},
  }));
}

TEST(DestinationCommit, Proposing) {
  using namespace destination_commit;
  const Proposing proposing{kBothKept, kBoth};
  const std::string listing = "Listing" + kKeepsBoth + "), NoteCommit(0), NoteCommit(1), Call(0), Call(1), !Called([0 1])";
  EXPECT_EQ("", failures<State>({
      {proposing, GiveUp{}, "Send(Failing([]))", kTroubled},
      {proposing, Reconnected{}, "Send(Failing([]))", kTroubled},
      {proposing, Reconnected{}, ""},
      {proposing, Died{kA}, ""},
      {proposing, Decided{0, Outcome::kAbort}, kAborted},
      {proposing, Decided{0, Outcome::kCommit}, listing},
      {proposing, Decided{0, Outcome::kCommit}, listing + ", !Died(1)", {}, {kB}},
      {proposing, Decided{1, Outcome::kCommit}, ""},
      {Proposing{{1, 0, {}, {kA}}, kFirst}, Decided{1, Outcome::kAbort},
       "Open(Progress(1 0 [] [])), !Unenrolled(0)"},
      {Proposing{{1, 0, {}, {kA}}, kFirst}, Decided{1, Outcome::kAbort}, kAborted, kTroubled},
      {proposing, Abort{}, kAborted},
      {proposing, Abort{"", 0}, listing},
  }));
}

TEST(DestinationCommit, OnlyAWordEndsACopy) {
  using namespace destination_commit;
  const Listing listing{kBothKept, kBoth};
  const std::string none = "!Settled(Round(0 [0 1]) [] []), !Ended(aborted)";
  EXPECT_EQ("", failures<State>({
      {Checking{kBothKept, kBoth, Listed{0, {kA, kB}, {kB}}}, Answered{},
       "Over(Ended(committed)), !Deleted(1), !Moved(0), !Settled(Round(0 [0 1]) [0 1] []), "
       "!Ended(committed)"},
      {listing, Listed{0, {kA, kB}},
       "Over(Ended(aborted)), !Moved(0), !Settled(Round(0 [0 1]) [0] [1]), !Ended(aborted)", kAlone, {kB}},
      {Checking{{1, 0, {}, {kA}}, kFirst, Listed{1, {kA}}}, Answered{},
       "Open(Progress(1 1 [] [])), !Moved(0), !Settled(Round(1 [0]) [0] [])"},

      {listing, Listed{}, "Over(Ended(aborted)), !Unvouched(0), !Unvouched(1), " + none},
      {listing, Listed{0, {}, {}, Word{0, {kA}}}, "Over(Ended(aborted)), !Unvouched(1), " + none},
      {listing, Listed{0, {}, {kB}, Word{0, {kA}}}, "Over(Ended(aborted)), " + none},
      {listing, Word{0, {kA, kB}}, kAborted},
      {listing, Word{0, {kA}}, "!Deleted(0)"},
      {listing, Abort{}, ""},
      {listing, Tick{}, "", kAlone},
  }));
}

TEST(DestinationCommit, AListThatNamesAFailedGuestIsWithdrawn) {
  using namespace destination_commit;
  const Listing listing{kBothKept, kBoth};
  const Withdrawing withdrawing{kBothKept, kBoth};
  const Listed listed{0, {kA, kB}};
  const Checking checking{kBothKept, kBoth, listed};
  const Facts awaits_b{.signs = {.unanswered = {kB}}};
  const std::string moved = "Over(Ended(committed)), !Moved(0), !Moved(1), "
                            "!Settled(Round(0 [0 1]) [0 1] []), !Ended(committed)";
  const std::string parted =
      "Over(Ended(aborted)), !Moved(0), !Settled(Round(0 [0 1]) [0] [1]), !Ended(aborted)";
  EXPECT_EQ("", failures<State>({
      {listing, listed, describe(checking) + ", Call(0), Call(1), !Called([0 1])"},
      {checking, Answered{{kA}}, "", awaits_b},
      {checking, Tick{}, "", awaits_b},
      {checking, Answered{{kB}}, moved},
      {checking, LinkLost{}, moved, {.link = link::Suspended{}, .signs = {{kB}, {kB}}}},
      {checking, Answered{{kA}}, describe(withdrawing) + ", !Died(1)", {}, {kB}},
      {checking, Tick{}, describe(withdrawing) + ", !Died(1)", awaits_b, {kB}},
      {checking, Silent{{kB}}, describe(withdrawing) + ", !Overdue(1)", {.signs = {{kB}, {kB}}}},
      {listing, listed, parted, {.link = link::Over{}}, {kB}},
      {listing, Listed{0, {kB}},
       "Over(Ended(aborted)), !Settled(Round(0 [0 1]) [] [1]), !Ended(aborted)", {}, {kA, kB}},
      {withdrawing, GiveUp{}, "Send(Failing([1]))", kTroubled, {kB}},
      {withdrawing, Withdrawn{0}, describe(listing)},
      {withdrawing, listed, parted, {}, {kB}},
  }));
  EXPECT_EQ(asks(withdrawing, {kB}, kAlone), "Withdraw(Round(0 [0 1]))");
}

TEST(DestinationCommit, Requests) {
  using namespace destination_commit;
  const Listing listing{kBothKept, kBoth};
  EXPECT_EQ(asks(Open{}), "-");
  EXPECT_EQ(asks(Proposing{kBothKept, kBoth}, {kA}, kAlone), "Decide(Round(0 [0 1]) commit no)");
  EXPECT_EQ(asks(Proposing{{}, kBoth}), "Decide(Round(0 [0 1]) abort yes)");
  EXPECT_EQ(asks(listing), "List(Round(0 [0 1]) [0 1])");
  EXPECT_EQ(asks(listing, {kA}), "Read(Round(0 [0 1]))");
  EXPECT_EQ(asks(listing, {kA}, kSuspended), "List(Round(0 [0 1]) [1])");
  EXPECT_EQ(asks(listing, {kA}, {.link = link::Suspended{.in_touch_until = at(11s)}}),
            "Read(Round(0 [0 1]))");

  const Signs awaits_b{.unanswered = {kB}};
  EXPECT_EQ(asks(listing, {}, {.signs = awaits_b}), "-");
  EXPECT_EQ(asks(listing, {}, {.trouble = GiveUp{}, .signs = awaits_b}), "Read(Round(0 [0 1]))");
  EXPECT_EQ(asks(listing, {}, {.link = link::Suspended{}, .signs = awaits_b}),
            "List(Round(0 [0 1]) [0 1])");
  EXPECT_EQ(asks(Checking{kBothKept, kBoth}), "-");
}

TEST(DestinationCommit, ASilentCopyIsKilledWithItsGroupAndOnlyOnTheSourcesFreshWord) {
  using namespace destination_commit;
  const Listing whole{{.kept = {kA, kB}}, {0, {kA, kB}}};
  const Held both{{kA, kB}, at(10s), kB, 3s};
  EXPECT_EQ("", failures<State>({
      {whole, both, "Kill(1), Kill(0), !Overdue(1)"},
      {whole, Held{{kB}, at(10s), kB, 3s}, "Kill(1), !Overdue(1)"},
      {Listing{{.kept = {kA, kB}}, {1, {kA, kB}}}, both, "Kill(1), !Overdue(1)"},
      {whole, Held{{kA}, at(10s), kB, 3s}, ""},
      {whole, Held{{kA, kB}, at(9s), kB, 3s}, ""},
      {whole, Held{{kA, kB}, at(10s), kB, 2s}, ""},
      {whole, both, "", {}, {kB}},
      {Listing{{.kept = {kA}}, {2, {kA}}}, both, ""},
      {Open{}, both, ""},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

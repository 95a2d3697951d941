#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

// Unless a row has these facts, its lease is over.
const Facts kLeased{.lease_end = at(10400ms)};

TEST(SourceLoan, TheWayOut) {
  using namespace source_loan;
  const Pausing pausing{2, true, at(11s)};
  EXPECT_EQ("", failures<State>({
      {Home{}, Due{kA}, "Pausing(1 yes 20000ms), Pause(0)"},
      {Home{1}, Due{kA, false}, "Pausing(2 no 20000ms), Pause(0)"},
      {Home{1, at(11s)}, Due{kA}, ""},
      {Home{1}, Due{kA}, "", kTroubled},
      {Reconciling{1}, Due{kA}, ""},
      {pausing, Tick{}, ""},
      {Pausing{2, true, at(9s)}, Tick{}, "!GiveUp(aborted)"},
      {pausing, Paused{kA}, "Lent(2 no 0 - no), HandOver(0 2 yes)"},
      {Pausing{2, false}, Paused{kA}, "Lent(2 no 0 14800ms no), HandOver(0 2 no)"},
      {Lent{2}, Running{kA}, "", kLeased},
      {Lent{.has_leave = true, .redirecting = true}, Renew{}, "Redirect(0 12400ms 490000ms)", kLeased},
      {Lent{2}, Renew{}, "", kLeased},
      {Lent{2, false, 0, at(11s)}, Running{kA}, ""},
      {Recalling{2}, Running{kA}, ""},

      {pausing, Wanted{kA}, "Home(1 10200ms), Resume(0)"},
      {pausing, LinkLost{}, "Home(1 10200ms), Resume(0)"},
      {pausing, GiveUp{}, "Home(1 10200ms), Resume(0)"},
      {pausing, Ended{}, "Home(1 10200ms), Resume(0)"},
      {Home{1}, Paused{kA}, ""},

      {Home{}, Died{kA}, "!GiveUp(aborted)"},
      {pausing, Died{kA}, "!GiveUp(aborted)"},
      {Reconciling{2}, Died{kA}, "!GiveUp(aborted)"},
      {Lent{2}, Died{kA}, ""},
  }));
}

TEST(SourceLoan, WhileItIsAway) {
  using namespace source_loan;
  const Lent lent{.loan = 2, .checkpoint = 3};
  const Lent with_leave{2, true, 3};
  EXPECT_EQ("", failures<State>({
      {lent, Checkpoint{kA, 2, 4}, "Lent(2 no 4 - no), ApplyCheckpoint(0)"},
      {with_leave, Checkpoint{kA, 2, 6}, "Lent(2 yes 6 - no), ApplyCheckpoint(0)"},
      {lent, Checkpoint{kA, 2, 3}, ""},
      {lent, Checkpoint{kA, 1, 4}, ""},
      {Recalling{2, at(11s), 3}, Checkpoint{kA, 2, 4},
       "Recalling(2 11000ms 4), ApplyCheckpoint(0)"},
      {Recalling{2, at(11s), 3}, Checkpoint{kA, 1, 4}, ""},
      {Recalling{2, at(11s)}, Checkpoint{kA, 2, 4}, ""},
      {Reconciling{2}, Checkpoint{kA, 2, 4}, ""},
      {Home{2}, Checkpoint{kA, 2, 4}, ""},

      {with_leave, Rejected{kA}, "Lent(2 yes 3 12000ms no)"},
      {Lent{2, true, 3, at(11s)}, Checkpoint{kA, 2, 4}, ""},
      {Lent{2, true, 3, at(11s)}, Tick{}, ""},
      {Lent{2, true, 3, at(9s)}, Tick{}, "!GiveUp(aborted)", kLeased},
      {Lent{2, true, 3, at(9s)}, Tick{}, ""},
      {Lent{2, true, 3, at(9s)}, Tick{}, "", {.trouble = GiveUp{}, .lease_end = at(11s)}},
      {Lent{2, false, 0, at(11s)}, Tick{}, "", kLeased},
      {Lent{2, false, 0, at(10s)}, Tick{},
       "Reconciling(2 19800ms), Send(Recall(0 2 no)), Resume(0), !LoanEnded(0)", kLeased},

      {lent, Enrolled{kA}, "Lent(2 yes 3 - yes), Redirect(0 2000ms 490000ms)"},
      {Lent{2, false, 0, at(11s)}, Enrolled{kA},
       "Lent(2 yes 0 12000ms yes), Redirect(0 2000ms 490000ms)"},
      {with_leave, Moved{kA}, "Gone(yes), Retire(0)"},
      {with_leave, Deleted{kA}, "Gone(no), Destroy(0)"},
      {Gone{true}, Ended{}, ""},
  }));
}

TEST(SourceLoan, TheWayHome) {
  using namespace source_loan;
  const Lent lent{.loan = 2, .checkpoint = 3};
  const Lent with_leave{2, true, 3};
  const Recalling gently{2, at(11s), 3};
  const Recalling firmly{2, at(11s)};
  const std::string asked =
      "Recalling(2 10400ms 3), Send(Recall(0 2 yes)), HoldClients(0), !LoanEnded(0)";
  const std::string told =
      "Recalling(2 10400ms -), Send(Recall(0 2 no)), HoldClients(0), !LoanEnded(0)";
  const std::string taken = "Reconciling(2 10200ms), Send(Recall(0 2 no)), Resume(0), !LoanEnded(0)";
  EXPECT_EQ("", failures<State>({
      {lent, Wanted{kA}, asked, kLeased},
      {lent, Wanted{kA}, "", kLeased, {kA}},
      {lent, RegistryAway{}, asked, kLeased},
      {Lent{2, false, 0, at(11s)}, Wanted{kA}, taken, kLeased},
      {lent, LinkLost{}, told, kLeased},
      {lent, GiveUp{}, told, kLeased},
      {lent, Overdue{kA}, told, kLeased},
      {with_leave, Overdue{kA}, "", kLeased},
      {lent, Rejected{kA}, told, kLeased},
      {lent, Ended{}, told, kLeased},
      {lent, Tick{}, "", kLeased},
      {lent, Tick{}, taken, {.lease_end = at(10s)}},
      {lent, LinkLost{}, taken},
      {lent, Returned{kA, 2}, "Home(2 10200ms), Resume(0), Resend(0), !LoanEnded(0)", kLeased},
      {lent, Returned{kA, 1}, "", kLeased},

      {with_leave, Wanted{kA}, ""},
      {with_leave, RegistryAway{}, ""},
      {with_leave, LinkLost{}, ""},
      {with_leave, GiveUp{}, ""},
      {with_leave, Tick{}, ""},
      {with_leave, Returned{kA, 2}, "HoldClients(0)"},
      {with_leave, Returned{kA, 1}, ""},
      {with_leave, Unenrolled{kA}, told, kLeased},
      {with_leave, Ended{}, told, kLeased},
      {with_leave, Ended{}, taken},

      {gently, Rejected{kA}, "Recalling(2 11000ms -), Send(Recall(0 2 no))"},
      {gently, Ended{}, "Recalling(2 11000ms -), Send(Recall(0 2 no))"},
      {firmly, Ended{}, ""},
      {firmly, Tick{}, ""},
      {Recalling{2, at(10s)}, Tick{}, "Reconciling(2 10200ms), Resume(0)", kLeased},
      {firmly, Reconnected{}, "Send(Recall(0 2 no))"},
      {firmly, Returned{kA, 2}, "Home(2 10200ms), Resume(0), Resend(0)"},
      {firmly, Returned{kA, 1}, ""},

      {Reconciling{2}, Reconnected{}, "Send(Recall(0 2 no))"},
      {Reconciling{2, at(9s)}, Returned{kA, 2}, "Home(2 9000ms), Resend(0)"},
      {Reconciling{2}, Returned{kA, 1}, ""},
      {Home{2}, Returned{kA, 2}, ""},
      {Reconciling{2}, Ended{}, "Resume(0)"},
      {Home{2}, Ended{}, "Resume(0)"},
  }));
}

TEST(DestinationLoan, TheWayIn) {
  using namespace destination_loan;
  EXPECT_EQ("", failures<State>({
      {Awaited{}, Admitted{}, "Arriving(0), SetExpiry(0 43500ms)"},
      {Arriving{}, Tick{}, "SetExpiry(0 43500ms)"},
      {Arriving{1}, HandedOver{kA, 2},
       "Borrowed(2 yes no 10600ms Checkpoints(0 0) no), Borrow(0 2 yes), Send(Running(0)), "
       "SetLease(0 10400ms)", kLeased},
      {Arriving{1}, HandedOver{kA, 2, false},
       "Borrowed(2 no no 10600ms Checkpoints(0 0) no), Borrow(0 2 no), Send(Running(0)), "
       "SetLease(0 0ms)", kLeased},
      {Arriving{1}, HandedOver{kA, 2},
       "Borrowed(2 yes no 10200ms Checkpoints(0 0) no), Borrow(0 2 yes), Send(Running(0)), "
       "SetLease(0 0ms)"},
      {Borrowed{2}, HandedOver{kA, 3}, "!GiveUp(aborted)"},
      {Returning{2}, HandedOver{kA, 3}, "!GiveUp(aborted)"},
      {Revoking{2}, HandedOver{kA, 3}, "!GiveUp(aborted)"},
      {Resident{}, HandedOver{kA, 3}, "!GiveUp(aborted)"},
  }, {.resume_within = 30s}));
}

TEST(DestinationLoan, WhileItIsHere) {
  using namespace destination_loan;
  const Borrowed running{2, true, false, at(10100ms), {5, 3}};
  const Borrowed with_leave{2, true, true, at(9s), {5, 3}};
  EXPECT_EQ("", failures<State>({
      {running, Grant{},
       "Borrowed(2 yes no 10600ms Checkpoints(5 3) no), SetLease(0 10400ms)", kLeased},
      {Borrowed{2}, Grant{},
       "Borrowed(2 no no 10600ms Checkpoints(0 0) no), SetLease(0 0ms)", kLeased},
      {Returning{2}, Grant{}, "", kLeased},
      {Revoking{2}, Grant{}, "", kLeased},
      {Arriving{2}, Grant{}, "", kLeased},

      {running, Checkpoint{kA, 2, 6}, "Borrowed(2 yes no 10100ms Checkpoints(6 3) no)"},
      {running, Applied{kA, 4}, "Borrowed(2 yes no 10100ms Checkpoints(5 4) no), NoteReceipt(0 4)"},
      {running, Applied{kA, 5}, "Borrowed(2 yes no 10100ms Checkpoints(5 5) no), NoteReceipt(0 5)"},
      {running, Applied{kA, 3}, "!GiveUp(aborted)"},
      {running, Applied{kA, 6}, "!GiveUp(aborted)"},
      {Revoking{2}, Applied{kA, 4}, ""},
      {Arriving{2}, Applied{kA, 4}, ""},
      {Resident{}, Applied{kA, 4}, ""},

      {running, Tick{}, "SetExpiry(0 13500ms)"},
      {running, Enrolled{kA}, "Borrowed(2 yes yes 10100ms Checkpoints(5 3) no), SetExpiry(0 never)"},
      {with_leave, Reconnected{}, "RepeatCheckpoints(0)"},
      {Borrowed{2, false, true}, Reconnected{}, ""},
      {Arriving{}, Died{kA}, "!GiveUp(aborted)"},
      {running, Died{kA}, "!GiveUp(aborted)"},
      {with_leave, Died{kA}, "!GiveUp(aborted)"},
      {Resident{}, Died{kA}, ""},
  }));
}

TEST(DestinationLoan, TheWayBack) {
  using namespace destination_loan;
  const Borrowed running{2, true, false, at(11s), {5, 3}};
  const Borrowed with_leave{2, true, true, at(9s), {5, 3}};
  const Returning returning{2, at(11s), {5, 3}, false};
  const Returning last_taken{2, at(11s), {5, 3}, true};
  const std::string revoked = "Revoking(2 20000ms), Pause(0), !LoanEnded(0)";
  const std::string recalled = "Revoking(2 20000ms), Pause(0), !LoanEnded(0)";
  EXPECT_EQ("", failures<State>({
      {running, Overdue{kA}, revoked},
      {running, LinkLost{}, revoked},
      {running, Recall{kA, 2}, recalled},
      {Borrowed{2}, Recall{kA, 2, true}, recalled},
      {Borrowed{2, true, false, at(10s)}, Tick{},
       "Revoking(2 20000ms), SetExpiry(0 13500ms), Pause(0), !LoanEnded(0)"},
      {with_leave, Overdue{kA}, "!GiveUp(aborted)"},
      {with_leave, Overdue{kA}, "", kTroubled},
      {with_leave, LinkLost{}, ""},
      {with_leave, Recall{kA, 2}, "Borrowed(2 yes yes 9000ms Checkpoints(5 3) yes)"},
      {Borrowed{2, true, true, at(9s), {}, true}, Grant{}, "", kLeased},
      {with_leave, Unenrolled{kA},
       "Revoking(2 20000ms), SetExpiry(0 13500ms), Pause(0), !LoanEnded(0)"},
      {with_leave, Tick{}, ""},

      {running, Recall{kA, 2, true},
       "Returning(2 11000ms Checkpoints(5 3) no), TakeLastCheckpoint(0), "
       "!LoanEnded(0)"},
      {returning, Checkpoint{kA, 2, 6, true}, "Returning(2 11000ms Checkpoints(6 3) yes)"},
      {returning, Applied{kA, 5}, "Returning(2 11000ms Checkpoints(5 5) no), NoteReceipt(0 5)"},
      {last_taken, Applied{kA, 4}, "Returning(2 11000ms Checkpoints(5 4) yes), NoteReceipt(0 4)"},
      {last_taken, Applied{kA, 5},
       "Arriving(2), NoteReceipt(0 5), RollBack(0), Send(Returned(0 2))"},
      {last_taken, Applied{kA, 6}, "!GiveUp(aborted)"},
      {returning, Tick{}, ""},
      {Returning{2, at(10s)}, Tick{}, revoked},
      {returning, Recall{kA, 2}, revoked},
      {returning, Overdue{kA}, revoked},
      {returning, LinkLost{}, revoked},

      {Revoking{2, at(11s)}, Tick{}, ""},
      {Revoking{2, at(9s)}, Tick{}, "!GiveUp(aborted)"},
      {Revoking{2}, Recall{kA, 2}, ""},
      {Revoking{2}, Paused{kA}, "Arriving(2), RollBack(0), Send(Returned(0 2))"},
      {Arriving{2}, Recall{kA, 2}, "Send(Returned(0 2))"},
      {Arriving{2}, Recall{kA, 3}, "Send(Returned(0 3))"},
      {Dropped{}, Recall{kA, 2}, "Send(Returned(0 2))"},
      {Resident{}, Recall{kA, 2}, ""},
  }));
}

TEST(DestinationLoan, TheWaysOut) {
  using namespace destination_loan;
  const Borrowed with_leave{2, true, true};
  const std::string stopping = "Stopping(2), Destroy(0), !LoanEnded(0)";
  EXPECT_EQ("", failures<State>({
      {with_leave, Moved{kA}, "Resident, Resume(0)"},
      {with_leave, Deleted{kA}, "Dropped, Destroy(0)"},
      {with_leave, GiveUp{}, ""},
      {with_leave, Ended{}, stopping},
      {Borrowed{2, true}, GiveUp{}, stopping},
      {Arriving{2}, GiveUp{}, stopping},
      {Returning{2}, GiveUp{}, stopping},
      {Revoking{2}, Ended{}, stopping},
      {Resident{}, Ended{}, ""},
      {Awaited{}, Ended{}, "Dropped"},
      {Stopping{2}, Recall{kA, 3}, "Stopping(3)"},
      {Stopping{2}, Paused{kA}, "Dropped, Send(Returned(0 2))"},
      {Stopping{0}, Paused{kA}, "Dropped"},
  }));
}

TEST(SourceLoan, AGuestThatIsSilentThereIsNotLent) {
  using namespace source_loan;
  const Facts silent{.signs = {.silent = {kA}}};
  EXPECT_EQ("", failures<State>({
      {Home{}, Due{kA}, "", silent},
      {Pausing{1}, Silent{{kA}}, "Home(0 10200ms), Resume(0)"},
      {Lent{1}, Silent{{kA}}, "Reconciling(1 10200ms), Send(Recall(0 1 yes)), Resume(0), !LoanEnded(0)"},
      {Lent{1}, Silent{{kB}}, ""},
      {Lent{1, true}, Silent{{kA}}, ""},
      {Lent{.standing_until = at(12s)}, Stalled{}, "!Stranded(0)"},
      {Lent{.has_leave = true, .standing_until = at(12s)}, Stalled{}, ""},
      {Lent{1}, Stalled{}, ""},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

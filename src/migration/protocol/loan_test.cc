#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

TEST(SourceLoan, Rules) {
  using namespace source_loan;
  const Lent lent{at(11s)};
  const Lent with_leave{at(11s), true};
  EXPECT_EQ("", failures<State>({
      {Home{}, Due{kA}, "Pausing(20000ms), Pause(0)"},
      {Pausing{at(9s)}, Tick{}, "!GiveUp(aborted)"},
      {Pausing{}, Paused{kA}, "Lent(11700ms no 0), HandOver(0)"},
      {Pausing{}, Paused{kA, false}, "Parked(11700ms no 12000ms), HandOver(0)"},
      {Home{}, Died{kA}, "!GiveUp(aborted)"},
      {lent, Died{kA}, ""},

      {lent, Renew{}, "Lent(11700ms no 0)"},
      {lent, Checkpoint{kA, 1}, "Lent(11000ms no 1), ApplyCheckpoint(0)"},
      {lent, Checkpoint{kA, 2}, "!GiveUp(aborted)"},
      {Home{}, Checkpoint{kA, 1}, "!GiveUp(aborted)"},
      {Recalling{}, Checkpoint{kA, 1}, ""},
      {Stayed{}, Checkpoint{kA, 1}, ""},

      {lent, Rejected{kA}, "Parked(11000ms no 12000ms)"},
      {Parked{}, Checkpoint{kA, 1}, ""},
      {Parked{at(11s), false, at(11s)}, Reachable{}, "Parked(11000ms no 12000ms)"},
      {Parked{at(11s), true, at(11s)}, Reachable{}, ""},
      {Parked{at(11s), true, at(9s)}, Tick{}, "!GiveUp(aborted)"},

      {lent, Enrolled{kA}, "Lent(11000ms yes 0)"},
      {with_leave, Moved{kA}, "Gone(yes), Retire(0)"},
      {with_leave, Deleted{kA}, "Gone(no), Destroy(0)"},

      {Pausing{}, Ended{}, "Stayed, Resume(0)"},
      {with_leave, Ended{}, "Recalling(11000ms), HoldClients(0)"},
      {Lent{at(10s)}, Ended{}, "Stayed, Resume(0)"},
      {lent, LinkLost{}, "Recalling(11000ms), HoldClients(0)"},
      {with_leave, LinkLost{}, ""},
      {Pausing{}, Returned{kA}, "Stayed, Resume(0)"},
      {lent, Returned{kA}, "Stayed, Resume(0)"},
      {with_leave, Returned{kA}, "Lent(10000ms yes 0)"},
      {Recalling{at(11s)}, Tick{}, ""},
      {Recalling{at(11s)}, Renew{}, ""},
      {Recalling{at(10s)}, Tick{}, "Stayed, Resume(0)"},
      {Recalling{at(11s)}, Returned{kA}, "Stayed, Resume(0)"},
  }));
}

TEST(DestinationLoan, Rules) {
  using namespace destination_loan;
  const Borrowed running{true};
  const Borrowed with_leave{true, true};
  EXPECT_EQ("", failures<State>({
      {Awaited{}, Admitted{}, "Arriving(0ms), SetExpiry(0 13500ms)"},
      {Arriving{}, Grant{at(9s)}, "Arriving(10500ms)"},
      {Arriving{}, Grant{at(1h)}, "Arriving(11500ms)"},
      {Arriving{at(11s)}, HandedOver{kA},
       "Borrowed(yes no 0 0), Borrow(0 yes), SetLease(0 11000ms)"},
      {Arriving{at(11s)}, HandedOver{kA, false}, "Borrowed(no no 0 0), Borrow(0 no)"},
      {running, HandedOver{kA}, "!GiveUp(aborted)"},

      {running, Grant{at(9s)}, "SetLease(0 10500ms)"},
      {Borrowed{}, Grant{at(9s)}, ""},
      {running, Checkpoint{kA, 1}, "Borrowed(yes no 1 0)"},
      {Borrowed{true, false, 2}, Applied{kA, 1}, "Borrowed(yes no 2 1), ReleaseOutput(0 1)"},
      {Borrowed{true, false, 2}, Applied{kA, 2}, "!GiveUp(aborted)"},
      {running, Applied{kA, 1}, "!GiveUp(aborted)"},
      {Resident{}, Applied{kA, 1}, ""},
      {running, Tick{}, "SetExpiry(0 13500ms)"},
      {running, Enrolled{kA}, "Borrowed(yes yes 0 0), SetExpiry(0 never)"},
      {with_leave, Tick{}, ""},
      {running, Died{kA}, "!GiveUp(aborted)"},
      {with_leave, Died{kA}, "Send(Returned(0)), !GiveUp(aborted)"},

      {with_leave, Moved{kA}, "Resident, Resume(0)"},
      {with_leave, Deleted{kA}, "Dropped, Destroy(0)"},
      {running, GiveUp{}, "Stopping, Destroy(0)"},
      {with_leave, GiveUp{}, ""},
      {with_leave, Ended{}, "Stopping, Destroy(0)"},
      {Resident{}, Ended{}, ""},
      {Awaited{}, Ended{}, "Dropped"},
      {Stopping{}, Paused{kA}, "Dropped, Send(Returned(0))"},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

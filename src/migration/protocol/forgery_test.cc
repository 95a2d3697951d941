// What etcd says without a signature puts a copy in quarantine at most.

#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

// clang-format off

const Round kBoth{0, {kA, kB}};
const Progress kBothKept{.kept = {kA, kB}};

TEST(Forgery, ASourceKeepsWhatIsMissing) {
  using namespace source_commit;
  EXPECT_EQ("", failures<State>({
      {Settling{kBothKept, kBoth}, TakenBack{0, {kA, kB}, {{kA, Epoch{3}}}, {kB}},
       "Over(Ended(aborted)), NoteEpoch(0 3), !Unenrolled(0), !Unvouched(1), "
       "!Settled(Round(0 [0 1]) [0 1] []), !Ended(aborted)"},
  }));
}

TEST(Forgery, ADestinationNeitherRunsNorEndsWhatIsMissing) {
  using namespace destination_commit;
  EXPECT_EQ("", failures<State>({
      {Listing{kBothKept, kBoth}, Listed{.arrivals = {kA, kB}, .missing = {kB}},
       "Over(Ended(committed)), !Unvouched(1), !Moved(0), !Settled(Round(0 [0 1]) [0 1] []), "
       "!Ended(committed)"},
  }));
}

TEST(Forgery, ADestinationEndsNothingOnASuspectAbort) {
  using namespace destination_commit;
  const Proposing proposing{kBothKept, kBoth};
  const Decided suspect{0, Outcome::kAbort, true};
  EXPECT_EQ("", failures<State>({
      {proposing, suspect, "!GiveUp(aborted)"},
      {proposing, suspect, "", kTroubled},
      {proposing, suspect, "Over(Ended(aborted)), !Unvouched(0), !Unvouched(1), !Ended(aborted)",
       kAlone},
  }));
}

// clang-format on

}  // namespace
}  // namespace caravan::protocol

// What etcd says without a signature puts a copy in quarantine at most.

#include <gtest/gtest.h>

#include <algorithm>

#include "migration/protocol/protocol.h"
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

TEST(Forgery, ASourceThatHasLostAGuestDoesNotRepeatASuspectAbort) {
  const Terms terms{.source = "a", .destination = "b", .vms = {"x", "y"}};
  const auto last_words = [&](bool suspect) {
    const auto look = [](GuestIndex guest) {
      return guest == kA ? Holding::kRunnable : Holding::kNothing;
    };
    SourceProtocol::State state = SourceProtocol(terms).state();
    state.commit = source_commit::Deciding{kBothKept, kBoth, Outcome::kCommit};
    SourceProtocol source(terms, state);
    return std::ranges::count_if(
        source.step(Decided{0, Outcome::kAbort, suspect}, Instant{}, look), [](const Effect& each) {
          const auto* const send = std::get_if<Send>(&each);
          return send != nullptr && std::holds_alternative<Abort>(send->message);
        });
  };
  EXPECT_EQ(last_words(false), 1);
  EXPECT_EQ(last_words(true), 0);
}

}  // namespace
}  // namespace caravan::protocol

// Tries every order of messages, answers, crashes and timeouts, for a guest or two and a few
// faults.

#include <absl/container/flat_hash_map.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <set>

#include "explore/world.h"

namespace caravan::explore {
namespace {

// It makes a pass for each number of faults, so a world is judged with the fewest that lead to it.
class Search {
 public:
  void run(const Scope& scope) {
    const World start(scope);
    for (pass_ = 0; pass_ <= scope.faults; ++pass_) {
      visit({start, "the start", start.fingerprint(), true});
      std::cout << seen_.size() << " worlds with up to " << pass_ << " faults" << std::endl;
      if (!stories_.empty()) break;
    }
    for (const auto& [wrong, story] : stories_) ADD_FAILURE() << wrong << "\n" << story.second;
  }

  std::set<std::string> endings;

 private:
  static constexpr size_t kLongestStory = 300;

  // Depth first, so the stack is the way that a wrong world came about.
  void visit(const Successor& here) {
    const World& world = here.world;
    if (goes_in_circles(here)) return keep_story("it goes round in circles");
    auto& [faults, pass] = seen_.try_emplace(here.fingerprint, world.faults(), -1).first->second;
    if (world.faults() > faults || std::exchange(pass, pass_) == pass_) return;
    path_.push_back(&here);
    const char* wrong = path_.size() > kLongestStory ? "it never ends" : world.unsafe();
    if (wrong == nullptr) {
      std::vector<Successor> successors = world.successors(here.fingerprint, pass_, spare_);
      if (std::ranges::none_of(successors, &Successor::progress)) {
        wrong = world.unsettled();
        endings.insert(world.ending());
      }
      for (Successor& next : successors) {
        visit(next);
        spare_.push_back(std::move(next.world));
      }
    }
    if (wrong != nullptr) keep_story(wrong);
    path_.pop_back();
  }

  // Such as by renewing a lease for ever.
  bool goes_in_circles(const Successor& here) const {
    bool progress = here.progress;
    for (auto earlier = path_.rbegin(); progress && earlier != path_.rend(); ++earlier) {
      if ((*earlier)->fingerprint == here.fingerprint) return true;
      progress = (*earlier)->progress;
    }
    return false;
  }

  // The shortest, for each wrong and the faults that bring it about.
  void keep_story(std::string wrong) {
    for (size_t i = 1; i < path_.size(); ++i) {
      if (path_[i]->world.faults() > path_[i - 1]->world.faults())
        wrong += std::string("; ") + path_[i]->action;
    }
    auto& [length, story] = stories_[wrong];
    if (length != 0 && length <= path_.size()) return;
    length = path_.size();
    story.clear();
    for (const Successor* step : path_) story += step->action + (":\n" + step->world.describe());
  }

  int pass_ = 0;
  absl::flat_hash_map<uint64_t, std::pair<int, int>>
      seen_;  // The fewest faults, and the last pass.
  std::vector<const Successor*> path_;
  std::vector<World> spare_;
  std::map<std::string, std::pair<size_t, std::string>> stories_;
};

// CARAVAN_EXPLORE_FAULTS allows so many more. Each multiplies the time by about ten.
// It is off for that reason. With it two guests passed four faults, in 17 million worlds
// (journal/exploration.md). Set it after changing the commit protocol.
std::set<std::string> explore(Scope scope) {
  const char* const more = std::getenv("CARAVAN_EXPLORE_FAULTS");
  if (more != nullptr) scope.faults += std::stoi(more);
  Search search;
  search.run(scope);
  return search.endings;
}

using testing::IsSupersetOf;

TEST(Exploration, OneGuest) {
  EXPECT_THAT(
      explore({.guests = 1,
               .start = Start::kReady,
               .faults = 2,
               .writes = true,
               .parts_stand_still = false}),
      IsSupersetOf({"committed", "committed at the second try", "withdrawn at the second try",
                    "taken back", "aborted in etcd", "aborted alone", "quarantined"}));
}

TEST(Exploration, TwoGuestsThatCommitTogether) {
  EXPECT_THAT(explore({.guests = 2, .start = Start::kReady, .faults = 1, .writes = true}),
              IsSupersetOf({"committed", "taken back"}));
}

// Rounds multiply the worlds, so a client's write is left to the other two.
TEST(Exploration, TwoGuestsThatCommitEach) {
  EXPECT_THAT(explore({.guests = 2, .commit_each = true, .start = Start::kReady, .faults = 1}),
              IsSupersetOf({"committed", "parted", "taken back"}));
}

TEST(Exploration, OneGuestWhoseRoundIsAborted) {
  EXPECT_THAT(explore({.guests = 1,
                       .commit_each = true,
                       .start = Start::kReady,
                       .faults = 2,
                       .writes = true,
                       .parts_stand_still = false}),
              IsSupersetOf({"committed", "committed at the second try"}));
}

TEST(Exploration, OneMortalGuestOnLoan) {
  EXPECT_THAT(explore({.guests = 1,
                       .start = Start::kReady,
                       .faults = 2,
                       .parts_stand_still = false,
                       .mortal = true}),
              IsSupersetOf({"committed", "committed at the second try",
                            "withdrawn at the second try", "taken back"}));
}

TEST(Exploration, OneMortalGuestWithoutALoan) {
  EXPECT_THAT(
      explore({.guests = 1,
               .start = Start::kReady,
               .faults = 2,
               .parts_stand_still = false,
               .mortal = true,
               .lendable = false}),
      IsSupersetOf({"committed", "committed at the second try", "taken back", "aborted alone"}));
}

TEST(Exploration, TheCommitOfTwoMortalGuests) {
  EXPECT_THAT(explore({.guests = 2, .start = Start::kAudited, .faults = 2, .mortal = true}),
              IsSupersetOf({"committed", "parted", "taken back", "a silent copy ended"}));
}

TEST(Exploration, TheCommitOfTwoMortalRounds) {
  EXPECT_THAT(explore({.guests = 2,
                       .commit_each = true,
                       .start = Start::kAudited,
                       .faults = 2,
                       .mortal = true}),
              IsSupersetOf({"committed", "parted", "taken back"}));
}

TEST(Exploration, TheCommitOfOneMortalGuest) {
  EXPECT_THAT(explore({.guests = 1, .start = Start::kAudited, .faults = 3, .mortal = true}),
              IsSupersetOf({"committed", "taken back", "aborted in etcd", "quarantined"}));
}

TEST(Exploration, TheCommitOfOneGuestWithADisk) {
  for (const bool each : {false, true}) {
    EXPECT_THAT(explore({.guests = 1,
                         .commit_each = each,
                         .start = Start::kAudited,
                         .faults = 2,
                         .disks = true}),
                IsSupersetOf({"committed", "taken back", "aborted in etcd", "quarantined"}));
  }
}

TEST(Exploration, TheCommitOfOneGuest) {
  EXPECT_THAT(explore({.guests = 1, .start = Start::kAudited, .faults = 4}),
              IsSupersetOf({"committed", "taken back", "aborted in etcd", "quarantined",
                            "a silent copy ended"}));
}

TEST(Exploration, AWriteAcrossTheCommit) {
  EXPECT_THAT(explore({.guests = 1, .start = Start::kAudited, .faults = 2, .writes = true}),
              IsSupersetOf({"committed", "a write was sent on", "taken back", "quarantined"}));
}

TEST(Exploration, TheCommitOfTwoGuests) {
  EXPECT_THAT(explore({.guests = 2, .start = Start::kAudited, .faults = 3}),
              IsSupersetOf({"a silent copy ended", "committed", "parted", "taken back",
                            "aborted in etcd", "quarantined"}));
}

TEST(Exploration, TheCommitOfTwoRounds) {
  EXPECT_THAT(
      explore({.guests = 2, .commit_each = true, .start = Start::kAudited, .faults = 2}),
      IsSupersetOf({"committed", "parted", "taken back", "aborted in etcd", "quarantined"}));
}

}  // namespace
}  // namespace caravan::explore

// Tries every order of messages, answers, crashes and timeouts, for a guest or two and a few
// faults.

#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "explore/world.h"

namespace caravan::explore {
namespace {

class Search {
 public:
  // Depth first, so the stack is the way that a wrong world came about.
  void from(const World& world, const char* action) {
    const uint64_t fingerprint = world.fingerprint();
    if (failed_ || !seen.insert(fingerprint).second) return;
    path_.emplace_back(action, &world);
    const char* wrong = path_.size() > kLongestStory ? "it never ends" : world.unsafe();
    bool settled = true;
    if (wrong == nullptr) {
      world.successors(
          [&](const World& next, const char* step) {
            settled = settled && next.fingerprint() == fingerprint;
            from(next, step);
          },
          [&](const World& next, const char* fault) { from(next, fault); });
    }
    const std::optional<World> later = settled ? world.after_waiting() : std::nullopt;
    if (wrong == nullptr && later) {
      from(*later, "time passes");
    } else if (wrong == nullptr && settled) {
      wrong = world.unsettled();
      endings.insert(world.ending());
    }
    if (wrong != nullptr) fail(wrong);
    path_.pop_back();
  }

  absl::flat_hash_set<uint64_t> seen;
  std::set<std::string> endings;

 private:
  static constexpr size_t kLongestStory = 300;

  void fail(const char* wrong) {
    std::string story;
    for (const auto& [action, world] : path_) story += action + (":\n" + world->describe());
    ADD_FAILURE() << story << wrong;
    failed_ = true;
  }

  std::vector<std::pair<const char*, const World*>> path_;
  bool failed_ = false;
};

// CARAVAN_EXPLORE_FAULTS allows so many more. Each multiplies the time by about ten.
std::set<std::string> explore(uint32_t guests, bool commit_each, Budget budget) {
  const char* const more = std::getenv("CARAVAN_EXPLORE_FAULTS");
  if (more != nullptr) budget.faults += std::stoi(more);
  Search search;
  search.from(World(guests, commit_each, budget), "the start");
  std::cout << search.seen.size() << " worlds\n";
  return search.endings;
}

using testing::IsSupersetOf;

TEST(Exploration, OneGuest) {
  EXPECT_THAT(explore(1, false, {.faults = 2}),
              IsSupersetOf({"committed", "taken back", "aborted in etcd", "aborted alone"}));
}

TEST(Exploration, TwoGuestsThatCommitTogether) {
  EXPECT_THAT(explore(2, false, {.faults = 1}), IsSupersetOf({"committed", "taken back"}));
}

// Rounds multiply the worlds, so a client's write is left to the other two.
TEST(Exploration, TwoGuestsThatCommitEach) {
  EXPECT_THAT(explore(2, true, {.faults = 1, .writes = 0}),
              IsSupersetOf({"committed", "split", "taken back"}));
}

}  // namespace
}  // namespace caravan::explore

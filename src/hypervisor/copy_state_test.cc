#include "hypervisor/copy_state.h"

#include <gtest/gtest.h>

#include <tuple>

namespace caravan::copy_state {
namespace {

auto marks_in(const Metadata& metadata) {
  return std::tuple(metadata.standing.load(), metadata.before_leave.load(),
                    metadata.committed.load(), metadata.runs_ahead.load(),
                    metadata.quarantined.load());
}

// These are the bytes that 0.1.0 writes and reads.
TEST(CopyState, LiesBesideAGuestAsItAlwaysHas) {
  Metadata metadata{};
  const auto after = [&](const State& state) {
    change(metadata, state);
    EXPECT_EQ(of(metadata).index(), state.index());
    return marks_in(metadata);
  };
  using enum Standing;
  EXPECT_EQ(after(Resident{}), std::tuple(kResident, false, false, false, false));
  EXPECT_EQ(after(Lent{.before_leave = true}), std::tuple(kLent, true, false, false, false));
  EXPECT_EQ(after(Lent{.committed = true}), std::tuple(kLent, false, true, false, false));
  EXPECT_EQ(after(Ahead{true}), std::tuple(kLent, false, true, true, false));
  EXPECT_EQ(after(Quarantined{false, true, true}), std::tuple(kLent, false, true, true, true));
  EXPECT_EQ(after(Resident{}), std::tuple(kResident, false, false, false, false));
  EXPECT_EQ(after(Quarantined{}), std::tuple(kLent, false, false, false, true));

  metadata.quarantined = false;
  metadata.standing = kArriving;
  EXPECT_EQ(after(InDoubt{true}), std::tuple(kInDoubt, false, true, false, false));
  EXPECT_EQ(after(Quarantined{.arrived = true}), std::tuple(kInDoubt, false, false, false, true));
}

TEST(CopyState, IsResidentWhateverMarksAnAgentThatDiedHasLeft) {
  Metadata metadata{};
  metadata.standing = Standing::kResident;
  metadata.quarantined = metadata.runs_ahead = metadata.before_leave = true;
  EXPECT_TRUE(std::holds_alternative<Resident>(of(metadata)));
  change(metadata, Lent{});
  EXPECT_TRUE(std::holds_alternative<Lent>(of(metadata)));
}

TEST(CopyState, NeverComesBackOnceItIsGone) {
  Metadata metadata{};
  change(metadata, Gone{});
  change(metadata, Resident{});
  EXPECT_EQ(metadata.standing, Standing::kGone);
}

TEST(CopyState, RunsNoCopyThatHasHadNoLeave) {
  Metadata metadata{};
  metadata.standing = Standing::kArriving;
  EXPECT_DEATH(change(metadata, Resident{}), "may_follow");
}

}  // namespace
}  // namespace caravan::copy_state

// A full source cannot lend its guests, so they stand still from their handover to their commit.

#include "migration/policy/checkpoints.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class WithoutLoan : public Stage {
 protected:
  WithoutLoan() {
    const FrameStore& store = source.agent().hypervisor().store();
    while (policy::staging_pages(store.room(), Lending::kMaxCheckpointPages) > 0) make_guests(1, 1);
  }

  // Each stop of a guest is timed, for longer than it takes to give a link up.
  Duration longest_stop() {
    Duration longest{};
    Duration stop{};
    for (Duration passed{}; passed < 2 * kSilenceLimit; passed += 10ms) {
      world.scheduler.sleep(10ms);
      stop = copy(vms[0], source).is(Standing::kLent) ? stop + 10ms : 0ms;
      longest = std::max(longest, stop);
    }
    return longest;
  }

  void await_handover() {
    AWAIT(count(Kind::kHandover) == 1);
    ASSERT_EQ(count([](const Crossing& crossing) {
                return std::ranges::any_of(crossing.header.handover().guests(),
                                           &wire::Handover::Guest::on_loan);
              }),
              0);
  }

  const Names vms = make_guests(2, 0.5);
};

TEST_F(WithoutLoan, AGuestIsNotStoppedWhileAReplyHasBegun) {
  ControlBlock& control = copy(vms[0], source).control();
  control.has_begun_replies = 1;
  start(vms, Options::POSTCOPY);
  AWAIT(control.begins_no_reply_until.load() != Instant{});
  world.scheduler.sleep(100ms);
  EXPECT_TRUE(copy(vms[0], source).is(Standing::kResident));
  control.has_begun_replies = 0;
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(WithoutLoan, GuestsGoOnWithinASecondIfAStreamStalls) {
  start(vms, Options::POSTCOPY);
  ASSERT_NO_FATAL_FAILURE(await_handover());
  constexpr size_t kBulkBack = 2;
  ++world.network.circuit_of(move->id)->cuts_of_stream(kBulkBack);
  EXPECT_LT(longest_stop(), 1s);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(WithoutLoan, AndIfAllBulkIsHeldUp) {
  start(vms, Options::POSTCOPY);
  ASSERT_NO_FATAL_FAILURE(await_handover());
  held = [](const Crossing& crossing) { return crossing.lane == Lane::kBulk; };
  EXPECT_LT(longest_stop(), 1s);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(WithoutLoan, AnAuditThatAlwaysStandsStillForASecondDoesNotKeepTheDrainFromEnding) {
  int handovers = 0;
  Time until{};
  destination.holds_thread = [&](std::string_view thread, Gap) {
    if (std::exchange(handovers, count(Kind::kHandover)) != count(Kind::kHandover))
      until = world.scheduler.now() + 1s;
    return thread == "work" && world.scheduler.now() < until;
  };
  start(vms, Options::POSTCOPY);
  EXPECT_TRUE(world.await([&] { return move->ending.has_value(); }, 30s, 10ms));
  EXPECT_GT(count(Kind::kRecall), 0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

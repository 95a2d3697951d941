// A full source cannot lend its guests, so they stand still from their handover to their commit.

#include <gtest/gtest-spi.h>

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

// Expected to fail: journal/open.md has it.
TEST_F(WithoutLoan, GuestsGoOnWithinASecondIfAStreamStalls) {
  start(vms, Options::POSTCOPY);
  ASSERT_NO_FATAL_FAILURE(await_handover());
  constexpr size_t kBulkBack = 2;
  ++world.network.circuit_of(move->id)->cuts_of_stream(kBulkBack);
  const Duration stop = longest_stop();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stop, 1s), "stop");
  EXPECT_LT(stop, 5s);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

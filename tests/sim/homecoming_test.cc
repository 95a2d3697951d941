// A migration that ends while its VMs are lent breaks no request.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

enum class Ending { kCancel, kDeathOfAnother, kCancelAfterLeave };

class Homecoming : public Stage, public testing::WithParamInterface<Ending> {
 protected:
  // The guests stay on loan while the source's audit, or the destination's commit, is held up.
  void SetUp() override {
    if (GetParam() == Ending::kCancelAfterLeave) {
      held = every(Kind::kLeave);
      start(vms, Options::POSTCOPY);
      AWAIT(count(Kind::kLeave) == 1);
      ++etcd_cuts(destination);
      release();
      AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
    } else {
      start(vms, Options::POSTCOPY);
      AWAIT(count(Kind::kReady) == 1);
      source.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
      AWAIT(count(Kind::kDigests) == 2);
    }
    ASSERT_TRUE(writer.write(1, kPatience));
    ASSERT_TRUE(writer.answered_on_loan());
  }

  void TearDown() override {
    etcd_cuts(destination) = 0;
    EXPECT_EQ(finish(), Migration::ABORTED);
    EXPECT_TRUE(read(vms[0], 1));
    EXPECT_TRUE(world.await([&] { return !copy(vms[0], destination).alive(); }, 3s));
    Stage::TearDown();
  }

  void end() {
    if (GetParam() == Ending::kDeathOfAnother) return world.kill(copy(vms[1], destination));
    ASSERT_TRUE(cancel(*move).ok());
  }
  void end_soon() {
    world.scheduler.spawn([this] {
      world.scheduler.sleep(20ms);
      end();
    });
  }

  const Names vms = make_guests(2, 0.5);
  Client writer = client(vms[0]);
};

TEST_P(Homecoming, AWriteThatTheSourceLacksIsMadeAgainThere) {
  held = every(Kind::kCheckpoints);
  end_soon();
  EXPECT_TRUE(writer.write(1, kWithinLease));
  EXPECT_EQ(writer.redirects(), 0);
}

TEST_P(Homecoming, AWriteThatTheSourceHasIsAnswered) {
  held = [&](const Crossing& crossing) {
    return crossing.header.has_applied() && count(Kind::kAbort) == 0;
  };
  end_soon();
  EXPECT_TRUE(writer.write(1, kWithinLease));
  EXPECT_EQ(writer.redirects(), 0);
  while (count(Kind::kReturned) < 2) ASSERT_TRUE(writer.write(1, kWithinLease));
}

// Its process stands still from before the replies come until it is at home.
TEST_P(Homecoming, RequestsThatWereAnsweredOnLoanAreNotExecutedAgain) {
  held = every(Kind::kCheckpoints);
  world.scheduler.spawn([this] {
    Copy& home = copy(vms[0], source);
    world.scheduler.sleep(20ms);
    ++home.process().freezes;
    held = nothing;
    world.scheduler.sleep(20ms);
    end();
    world.await([&] { return home.may_execute(); }, 2s);
    world.scheduler.thaw(home.process());
  });
  EXPECT_TRUE(writer.pipeline(1, "rwrw", 3s));
  EXPECT_EQ(writer.redirects(), 0);
}

TEST_P(Homecoming, AClientThatWasIdleIsServedAtHome) {
  end();
  world.scheduler.sleep(1s);
  EXPECT_TRUE(writer.write(1, kWithinLease));
  EXPECT_EQ(writer.redirects(), 0);
}

TEST_P(Homecoming, AProcessThatStandsStillIsEnded) {
  ++copy(vms[0], destination).process().freezes;
  end();
  EXPECT_TRUE(world.await([&] { return !copy(vms[0], destination).alive(); }, 600ms));
}

TEST_P(Homecoming, AWriteIsAnsweredThoughNeitherItsCheckpointNorAReceiptArrives) {
  held = [](const Crossing& crossing) {
    return crossing.header.has_checkpoints() || crossing.header.has_applied();
  };
  end_soon();
  const Time began = world.scheduler.now();
  EXPECT_TRUE(writer.pipeline(1, "rwr", 2s));
  EXPECT_EQ(writer.redirects(), 0);
  EXPECT_LT(world.scheduler.now() - began, 600ms);
}

INSTANTIATE_TEST_SUITE_P(Each, Homecoming,
                         testing::Values(Ending::kCancel, Ending::kDeathOfAnother,
                                         Ending::kCancelAfterLeave));

}  // namespace
}  // namespace caravan::sim

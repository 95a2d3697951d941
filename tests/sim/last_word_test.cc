// A destination gives a migration up during a cut, without having heard the leave. Its agent
// remembers that, so a source that dials again needs no etcd.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class LastWord : public Stage {
 protected:
  void lose_the_leave() {
    options.set_resume_within_ms(0);
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    cut_etcd(1);
    cut_link(1);
    world.scheduler.sleep(7s);
    ASSERT_TRUE(report().in_doubt());
    for (const std::string& vm : vms) ASSERT_FALSE(copy(vm, destination).alive());
  }

  // Returns whether the guests then run at home without etcd.
  bool mend_the_link() {
    const auto endings = [&] {
      return count([](const Crossing& crossing) {
        return !crossing.forward && (crossing.header.has_abort() || crossing.header.has_failing());
      });
    };
    const int before = endings();
    cut_link(0);
    EXPECT_TRUE(world.await([&] { return endings() > before; }, 5s, 1ms));
    const bool running = live_on(source, vms, 5s);

    cut_etcd(0);
    EXPECT_EQ(finish(), api::Migration::ABORTED);
    EXPECT_TRUE(live_on(source, vms, 5s));
    return running;
  }

  const Names vms = make_guests(2);
};

TEST_F(LastWord, GuestsWhoseLeaveWasNeverHeardRunAgainOnceTheLinkIsBack) {
  ASSERT_NO_FATAL_FAILURE(lose_the_leave());
  EXPECT_TRUE(mend_the_link());
}

TEST_F(LastWord, ItIsRememberedAfterTheRecordIsClosed) {
  ASSERT_NO_FATAL_FAILURE(lose_the_leave());
  --etcd_cuts(destination);
  world.scheduler.sleep(10s);
  ASSERT_FALSE(world.etcd.truth().migration(move->id)->open);
  EXPECT_TRUE(mend_the_link());
}

// It cannot know what the last one did.
TEST_F(LastWord, ANewAgentHasNone) {
  ASSERT_NO_FATAL_FAILURE(lose_the_leave());
  --etcd_cuts(destination);
  destination.kill_agent();
  destination.restart();
  world.scheduler.sleep(1s);
  EXPECT_FALSE(mend_the_link());
}

}  // namespace
}  // namespace caravan::sim

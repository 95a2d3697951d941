// A source that hears of a commit only after its redirections have lapsed.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class LongDoubt : public Stage {
 protected:
  void commit_after_nine_minutes() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    cut_etcd(1);
    release();
    AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
    cut_link(1);
    world.scheduler.sleep(9min);
    --etcd_cuts(destination);
    ASSERT_TRUE(live_on(destination, vms, 10s));
  }

  void heal() {
    --etcd_cuts(source);
    cut_link(0);
  }

  auto redirects_of(const std::string& vm) {
    Client asker = client(vm);
    asker.read(1, 1s);
    return asker.redirects();
  }

  const Names vms = make_guests(2, 0.5);
};

TEST_F(LongDoubt, ShowsNoRateOfSending) {
  ASSERT_NO_FATAL_FAILURE(commit_after_nine_minutes());
  ASSERT_TRUE(report().in_doubt());
  EXPECT_EQ(report().rate_bytes_per_s(), 0);
  heal();
  finish();
}

TEST_F(LongDoubt, AnOldAddressRedirectsForAMinuteAfterIt) {
  ASSERT_NO_FATAL_FAILURE(commit_after_nine_minutes());
  heal();
  ASSERT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_EQ(redirects_of(vms[0]), 1);
  world.scheduler.sleep(1min);
  EXPECT_EQ(redirects_of(vms[1]), 1);
}

TEST_F(LongDoubt, AlsoIfItsAgentHasRestarted) {
  ASSERT_NO_FATAL_FAILURE(commit_after_nine_minutes());
  source.kill_agent();
  source.restart();
  heal();
  world.scheduler.sleep(10s);
  ASSERT_TRUE(copy(vms[0], source).is(Standing::kGone));
  EXPECT_EQ(redirects_of(vms[0]), 1);
}

TEST_F(LongDoubt, OrIfEtcdIsAwayAgainAsTheSourceHearsOfIt) {
  ASSERT_NO_FATAL_FAILURE(commit_after_nine_minutes());
  heal();
  ASSERT_TRUE(world.await([&] { return copy(vms[0], source).is(Standing::kGone); }, 10s, 10us));
  ++etcd_cuts(source);
  world.scheduler.sleep(20s);
  ASSERT_EQ(redirects_of(vms[1]), 0);
  --etcd_cuts(source);
  world.scheduler.sleep(10s);
  EXPECT_EQ(redirects_of(vms[0]), 1);
}

TEST_F(LongDoubt, ButNotToAnAddressThatMayHaveBecomeAnotherVms) {
  ASSERT_NO_FATAL_FAILURE(commit_after_nine_minutes());
  world.scheduler.sleep(1s);
  world.kill(copy(vms[0], destination));
  world.scheduler.sleep(11min);
  heal();
  finish();
  EXPECT_EQ(redirects_of(vms[0]), 0);
  EXPECT_EQ(redirects_of(vms[1]), 1);
}

}  // namespace
}  // namespace caravan::sim

// The destination's agent is killed, and its guests outlive it.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Adoption : public Stage {
 protected:
  // Returns with the leave on the wire, where it stays until `release`.
  void start_and_hold_leave() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
  }

  // How many of the template's frames a later group could link.
  uint32_t indexed() {
    FrameStore& store = destination.agent().hypervisor().store();
    uint32_t frames = 0;
    for (const auto& [slot, entry] : store.templates().entries()) frames += store.frames_of(entry);
    return frames;
  }

  const Names vms = make_guests(2);
};

// The parameter counts the steps of 250 us from the leave to the kill.
class AdoptionAfterLeave : public Adoption, public testing::WithParamInterface<int> {};

TEST_P(AdoptionAfterLeave, KeepsATemplatesFramesShared) {
  const Names latecomer = make_guests(1);
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  release();
  ASSERT_TRUE(
      world.await([&] { return copy(vms[1], destination).is(Standing::kInDoubt); }, 1s, 10us));
  world.scheduler.sleep(GetParam() * 250us);
  // The source would otherwise be first to etcd, and keep its guests.
  ++etcd_cuts(source);
  destination.kill_agent();
  destination.restart();
  ASSERT_TRUE(live_on(destination, vms, 5s));
  --etcd_cuts(source);
  ASSERT_EQ(finish(), api::Migration::COMMITTED);

  AWAIT(destination.healthy());
  start(latecomer, Options::POSTCOPY);
  ASSERT_EQ(finish(), api::Migration::COMMITTED) << move->ending->reason();
  for (uint32_t page = 0; page < image.pages; ++page)
    ASSERT_EQ(frame(latecomer[0], destination, page), frame(vms[0], destination, page));
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, AdoptionAfterLeave, testing::Range(0, 24));

TEST_F(Adoption, ACopyInDoubtHasItsTemplateIndexedBeforeEtcdIsAsked) {
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  cut_etcd(1);
  release();
  AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));
  destination.kill_agent();
  destination.restart();
  world.scheduler.sleep(100ms);
  EXPECT_EQ(indexed(), image.pages);
  cut_etcd(0);
}

TEST_F(Adoption, FramesAreNotIndexedUntilTheSourceHasPassedThem) {
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  EXPECT_EQ(indexed(), 0);
  destination.kill_agent();
  destination.restart();
  ASSERT_TRUE(world.await([&] { return destination.copies(&Copy::alive).empty(); }, 1s, 1us));
  EXPECT_FALSE(world.await([&] { return indexed() > 0; }, 100ms, 10us));
}

TEST_F(Adoption, CopiesWithoutLeaveEndSoonIfNoAgentComes) {
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  destination.kill_agent();
  EXPECT_TRUE(world.await([&] { return destination.copies(&Copy::alive).empty(); }, 10s, 10ms));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  destination.restart();
}

TEST_F(Adoption, CopiesWithLeaveWaitForTheNextAgentHoweverLong) {
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  ++etcd_cuts(destination);
  release();
  AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));
  source.crash();
  destination.kill_agent();
  world.scheduler.sleep(5min);
  --etcd_cuts(destination);
  destination.restart();
  EXPECT_TRUE(live_on(destination, vms, 5s));
  source.restart();
}

// The simulator cannot kill an agent between two stores, so these two undo the later one.

TEST_F(Adoption, ALeaveThatWasHalfNotedIsForTheWholeRound) {
  ASSERT_NO_FATAL_FAILURE(start_and_hold_leave());
  cut_etcd(1);
  release();
  AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));
  destination.kill_agent();
  AgentArea::of(copy(vms[1], destination).region()).metadata.standing = Standing::kArriving;
  etcd_cuts(destination) = 0;
  destination.restart();
  EXPECT_TRUE(live_on(destination, vms, 5s));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(Adoption, AVmThatHadYetToEnterServiceDoesSo) {
  source.kill_agent();
  copy(vms[0], source).control().started = false;
  source.restart();
  AWAIT(source.healthy());
  EXPECT_TRUE(write(vms[0], 0));
}

TEST_F(Adoption, CopiesWaitForAnAgentThatOnlyStandsStill) {
  held = every(Kind::kDigests);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kDigests) > 0);
  ++destination.agent().process().freezes;
  world.scheduler.sleep(20s);
  world.scheduler.thaw(destination.agent().process());
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

// What becomes of a guest whose memory dies with its process, when the source's does during a loan.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using testing::HasSubstr;

class Mortals : public Stage {
 protected:
  // The first guest has all of its pages on the destination, and a write there. It has no leave.
  void lend_whole() {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kHandover) > 0);
    ++etcd_cuts(source);
    AWAIT(count(Kind::kDigests) == 2);
    ASSERT_TRUE(write(vms[0], 0));
  }

  void kill_at_home() { world.kill(copy(vms[0], source)); }
  bool is_spare(const std::string& vm) {
    return copy(vm, destination).is(Standing::kInDoubt) &&
           copy(vm, destination).metadata().quarantined;
  }

  // The oracle compares the revived copy with all that its clients have seen.
  void expect_only_the_first_to_be_revived() {
    ASSERT_TRUE(live_on(source, {vms[1]}, 10s));
    ASSERT_TRUE(world.await([&] { return is_spare(vms[0]) && !copy(vms[1], destination).alive(); },
                            10s, 10ms));
    world.scheduler.sleep(5s);
    ASSERT_TRUE(revive(destination, vms[0]).ok());
    EXPECT_TRUE(Client(world, vms[0]).read(0, kPatience));
  }

  const Names vms = make_guests(2, 0.5, "mortal");
};

TEST_F(Mortals, AWholeCopyIsKeptWhenTheSourceLosesItsOwn) {
  lend_whole();
  kill_at_home();
  --etcd_cuts(source);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("h2 has the only copy"));
  expect_only_the_first_to_be_revived();
}

TEST_F(Mortals, ACopyThatLacksPagesIsEndedAndReportedAsLost) {
  held = bulk_frames;
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kRunning) == 2);
  kill_at_home();
  AWAIT(count(Kind::kAbort) == 2);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr(vms[0] + " is lost"));
  EXPECT_FALSE(copy(vms[0], destination).alive());
}

TEST_F(Mortals, ACancelKeepsNoCopyThatTheSourceHas) {
  lend_whole();
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  for (const std::string& vm : vms) EXPECT_FALSE(copy(vm, destination).alive());
  --etcd_cuts(source);
}

TEST_F(Mortals, ADeathThatTheAgentHasYetToHearOfBuysNoReceiptAndCostsNoCopy) {
  lend_whole();
  source.agent().deaf_to_guests = true;
  kill_at_home();
  const int receipts = count(Kind::kApplied);
  Client there(world, vms[0]);
  there.connect([&](const Copy& each) { return &each.machine() == &destination; });
  EXPECT_FALSE(there.write(1, kPatience));
  EXPECT_EQ(count(Kind::kApplied), receipts);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  source.agent().deaf_to_guests = false;
  --etcd_cuts(source);
  expect_only_the_first_to_be_revived();
}

TEST_F(Mortals, WithoutALinkTheDestinationGoesByTheWordInEtcd) {
  options.set_resume_within_ms(500);
  lend_whole();
  cut_link(1);
  kill_at_home();
  ASSERT_TRUE(world.await([&] { return is_spare(vms[0]) && is_spare(vms[1]); }, 10s, 10ms));
  --etcd_cuts(source);
  expect_only_the_first_to_be_revived();
  cut_link(0);
}

TEST_F(Mortals, NewAgentsAtBothEndsComeToTheSameAnswer) {
  lend_whole();
  source.kill_agent();
  kill_at_home();
  ASSERT_TRUE(world.await([&] { return is_spare(vms[0]) && is_spare(vms[1]); }, 2min, 10ms));
  destination.kill_agent();
  world.scheduler.sleep(20s);
  destination.restart();
  --etcd_cuts(source);
  source.restart();
  expect_only_the_first_to_be_revived();
}

TEST_F(Mortals, OneThatHasLeaveIsCommitted) {
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  kill_at_home();
  world.scheduler.sleep(50ms);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_TRUE(live_on(destination, vms, 1s));
}

}  // namespace
}  // namespace caravan::sim

// Where P6 meets P3: on a full destination that cannot reach etcd. A drain gives way to a resident
// until it has leave, and from then on the resident waits.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class GivingWay : public Stage {
 protected:
  // It has a resident, and then room for exactly so many frames.
  Machine& add_destination(uint32_t frames) {
    const Image own{"own", image.pages, 8};
    Machine& machine = world.add_machine(own.pages + frames);
    CHECK(create_template(machine, own).ok());
    const WorkloadSpec idle{
        .set = "resident", .private_fraction = 0, .writes_per_s = 0, .reads_per_s = 0};
    CHECK(create_set(machine, own, idle, 1).ok());
    return machine;
  }

  // Its first write needs a frame.
  bool resident_grows() { return Client(world, "resident-0").write(0, kPatience); }

  static bool resident_waits(Machine& machine) {
    return machine.agent().hypervisor().find("resident-0")->waiting_for_memory();
  }

  const Names vms = make_guests(2);
};

TEST_F(GivingWay, ADrainThatHasNoLeaveGivesWayWithoutEtcd) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  AWAIT(count(Kind::kReady) == 1);
  cut_etcd(1);
  world.scheduler.sleep(6s);

  EXPECT_TRUE(resident_grows());
  EXPECT_TRUE(live_on(source, vms, 1s));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), testing::HasSubstr("gave way"));
}

TEST_F(GivingWay, GuestsWithLeaveRunOnWhileTheResidentWaitsVisibly) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  AWAIT(copy(vms[0], full).is(Standing::kInDoubt));

  EXPECT_FALSE(resident_grows());
  world.scheduler.sleep(20s);
  EXPECT_TRUE(resident_waits(full));
  EXPECT_TRUE(read(vms[0], 0));
  cut_etcd(0);
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(GivingWay, AResidentWaitsForAListThatAStoppedGuestHoldsBackUntilTheLinkIsLost) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  ++copy(vms[0], full).process().freezes;
  cut_link(1);
  source.crash();

  EXPECT_FALSE(resident_grows());
  EXPECT_TRUE(live_on(full, vms, kSilenceLimit));
  world.scheduler.thaw(copy(vms[0], full).process());
  cut_link(0);
  source.restart();
}

TEST_F(GivingWay, ACommitThatWonUnseenSurvivesAResidentAndThenTheSourcesCrash) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  cut_etcd(1);
  EXPECT_FALSE(resident_grows());
  source.crash();

  cut_etcd(0);
  EXPECT_TRUE(live_on(full, vms, 2s));
  source.restart();
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

TEST_F(GivingWay, ACommitThatWonUnseenSurvivesAResidentAndThenACut) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  cut_etcd(1);
  held = every(Kind::kAbort);
  EXPECT_FALSE(resident_grows());
  cut_link(1);
  world.scheduler.sleep(4s);
  cut_link(0);
  release();

  cut_etcd(0);
  Machine& home = finish() == api::Migration::COMMITTED ? full : source;
  EXPECT_TRUE(live_on(home, vms, 1s));
}

TEST_F(GivingWay, TheResidentHasItsFrameOnceTheSourceHasTakenTheGuestsBack) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  ++etcd_cuts(full);
  EXPECT_FALSE(resident_grows());
  ASSERT_TRUE(cancel(*move).ok());

  EXPECT_TRUE(live_on(source, vms, 5s));
  EXPECT_TRUE(resident_grows());
  --etcd_cuts(full);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  world.scheduler.sleep(1s);
  EXPECT_EQ(full.agent().migrations().history().latest.back().state(), api::Migration::ABORTED);
}

TEST_F(GivingWay, ADestinationKeepsWhatMayBeTheOnlyCopy) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  cut_etcd(1);
  source.crash();

  EXPECT_FALSE(resident_grows());
  cut_etcd(0);
  source.restart();
  AWAIT(copy(vms[0], full).is(Standing::kResident));
}

TEST_F(GivingWay, GuestsOutsideTheRoundInDoubtGoEvenIfThereIsNobodyToAsk) {
  const std::string later = make_guests(1, 0.5).front();
  Machine& full = add_destination(image.pages + image.pages / 2);
  options.set_commit_each(true);
  held = [](const Crossing& crossing) { return !crossing.header.frames().private_pages().empty(); };
  start({vms[0], later}, Options::PRECOPY, &full);
  AWAIT(count(Kind::kReady) == 1);
  world.etcd.trouble(full.name()).cuts = 1;
  AWAIT(copy(vms[0], full).is(Standing::kInDoubt));
  int& cuts = world.network.wire(full.name(), source.name()).cuts;
  ++cuts;

  ASSERT_EQ(full.agent().hypervisor().store().available(), 0);
  EXPECT_TRUE(resident_grows());
  --cuts;
  cut_etcd(0);
}

TEST_F(GivingWay, ANewAgentNeedsNoEtcdToEndGuestsThatHadNoLeave) {
  held = every(Kind::kDigests);
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  AWAIT(count(Kind::kDigests) > 0);
  cut_etcd(1);
  full.kill_agent();
  full.restart();

  EXPECT_TRUE(resident_grows());
  cut_etcd(0);
}

TEST_F(GivingWay, NewAgentsAtBothEndsNeedNoOperator) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(await_commit());
  cut_etcd(1);
  EXPECT_FALSE(resident_grows());
  source.kill_agent();
  full.crash();
  cut_etcd(0);
  full.restart();
  world.scheduler.sleep(10s);

  source.restart();
  EXPECT_TRUE(live_on(source, vms, 3s));
  EXPECT_EQ(finish(), api::Migration::ABORTED);
}

}  // namespace
}  // namespace caravan::sim

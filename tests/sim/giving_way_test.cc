// P6 where it is hardest to keep: on a full destination that cannot reach etcd.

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

  void cut_etcd(int cuts) {
    for (const Machine& machine : world.machines) world.etcd.trouble(machine.name()).cuts = cuts;
  }

  void expect_all_home() {
    cut_etcd(0);
    EXPECT_EQ(finish(), api::Migration::ABORTED);
    EXPECT_THAT(move->ending->reason(), testing::HasSubstr("gave way"));
    EXPECT_THAT(move->ending->committed_vms(), testing::IsEmpty());
    for (const std::string& vm : vms) EXPECT_TRUE(copy(vm, source).is(Standing::kResident));
  }

  const Names vms = make_guests(2);
};

TEST_F(GivingWay, ADestinationInDoubtHandsItsGuestsBack) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  AWAIT(count(Kind::kReady) == 1);
  cut_etcd(1);
  AWAIT(copy(vms[0], full).is(Standing::kInDoubt));

  EXPECT_TRUE(resident_grows());
  world.scheduler.sleep(20s);
  expect_all_home();
}

TEST_F(GivingWay, GuestsThatWereHandedBackComeHomeThoughTheCommitHadWon) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
  cut_etcd(1);

  EXPECT_TRUE(resident_grows());
  world.scheduler.sleep(20s);
  expect_all_home();
}

TEST_F(GivingWay, ASourceThatAloneHasSeenTheCommitStillTakesItsGuestsBack) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
  world.etcd.trouble(full.name()).cuts = 1;
  ASSERT_TRUE(cancel(*move).ok());
  AWAIT(copy(vms[0], source).notes().committed.load());

  EXPECT_TRUE(resident_grows());
  expect_all_home();
}

TEST_F(GivingWay, AGuestThatDiedAfterItsCommitHadWonIsHandedBackWithTheRest) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
  cut_etcd(1);
  world.kill(copy(vms[0], full));

  EXPECT_TRUE(resident_grows());
  expect_all_home();
}

TEST_F(GivingWay, ADestinationThatHandedBackDoesNotReportTheCommitAsItsOwn) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
  cut_etcd(1);
  ASSERT_TRUE(resident_grows());
  world.scheduler.sleep(kPatience);
  // The source is the last to reach etcd, so the destination finds the commit and nothing else.
  world.network.circuit_of(move->id)->source_end().close();
  world.etcd.trouble(full.name()).cuts = 0;
  world.scheduler.sleep(20s);
  expect_all_home();

  const api::Migration reported = full.agent().migrations().history().latest.back();
  EXPECT_EQ(reported.state(), api::Migration::ABORTED);
  EXPECT_THAT(reported.reason(), testing::HasSubstr("gave way"));
}

TEST_F(GivingWay, ADestinationKeepsWhatMayBeTheOnlyCopy) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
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
  held = [](const Crossing& crossing) {
    return !crossing.message.frames().private_pages().empty();
  };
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

TEST_F(GivingWay, GuestsThatWereHandedBackToASourceThatForgetsItAreKeptForAnOperator) {
  Machine& full = add_destination(image.pages);
  start(vms, Options::POSTCOPY, &full);
  ASSERT_TRUE(world.await([&] { return !move->committed.empty(); }, 2s, 10us));
  cut_etcd(1);
  ASSERT_TRUE(resident_grows());
  source.kill_agent();
  cut_etcd(0);
  world.scheduler.sleep(10s);
  EXPECT_EQ(world.etcd.truth().migration(move->id)->record.status().state(),
            api::Migration::COMMITTED);

  source.restart();
  EXPECT_EQ(finish(), api::Migration::COMMITTED);
}

}  // namespace
}  // namespace caravan::sim

// An agent that is stopping leaves nothing half done.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using testing::HasSubstr;

class Stopping : public Stage {
 protected:
  static void begin_to_stop(Machine& machine) {
    const Status told = machine.call([](Agent& agent) {
      agent.migrations().cancel_all("it was stopped");
      return ok();
    });
    CHECK(told.ok());
  }
  void TearDown() override {
    for (Machine& machine : world.machines) machine.agent().host().stopping = false;
    Stage::TearDown();
  }
};

TEST_F(Stopping, ASourceBeginsNoMigration) {
  api::StartMigrationRequest request;
  request.add_vms(make_guests(1).at(0));
  request.set_destination(destination.name());
  begin_to_stop(source);
  const Status started =
      source.call([&](Agent& agent) { return agent.migrations().start(request, "").status(); });
  EXPECT_THAT(message_of(started), HasSubstr("is stopping"));
}

TEST_F(Stopping, ADestinationTakesNoVm) {
  const Names group = make_guests(1);
  begin_to_stop(destination);
  start(group, Options::POSTCOPY);
  EXPECT_EQ(finish(), api::Migration::REFUSED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("is stopping"));
  EXPECT_TRUE(write(group.at(0), 0));
}

class StoppingAtTheCommit : public Stopping {
 protected:
  void SetUp() override {
    world.etcd.latency = 10ms;
    start(group, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1 && copy(group[0], destination).is(Standing::kInDoubt));
  }
  // The agent that was stopping has gone, and the next may not have its host yet.
  void TearDown() override { Stage::TearDown(); }  // NOLINT(bugprone-parent-virtual-call)
  // The agent exits as soon as it may.
  void expect_stop_to_leave_it_moved() {
    begin_to_stop(destination);
    destination.kill_agent();
    EXPECT_TRUE(copy(group[0], destination).is(Standing::kResident));
    EXPECT_TRUE(world.await([&] { return copy(group[0], source).is(Standing::kGone); }, 1s));
    cut_etcd(0);
    destination.restart();
    EXPECT_EQ(finish(), api::Migration::COMMITTED);
  }

  const Names group = make_guests(1);
};

TEST_F(StoppingAtTheCommit, ADestinationSeesItThrough) { expect_stop_to_leave_it_moved(); }

TEST_F(StoppingAtTheCommit, ADestinationThatMayHaveWrittenItsListWaitsForEtcd) {
  AWAIT(copy(group[0], destination).metadata().committed.load());
  cut_etcd(1);
  world.scheduler.spawn([&] {
    world.scheduler.sleep(20s);
    etcd_cuts(destination) = 0;
  });
  expect_stop_to_leave_it_moved();
}

}  // namespace
}  // namespace caravan::sim

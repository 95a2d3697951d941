// An agent that is stopping begins nothing that it would leave half done.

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

}  // namespace
}  // namespace caravan::sim

// A source's new agent follows one that noted its leave beside its guests, and not in etcd.

#include "registry/keys.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Upgrade : public Stage {
 protected:
  // Returns with the destination about to propose `commit`, and no agent on the source.
  void give_leave_as_an_older_source() {
    held = every(Kind::kLeave);
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    ++etcd_cuts(destination);
    release();
    AWAIT(copy(vms[1], destination).is(Standing::kInDoubt));
    source.kill_agent();
    for (const std::string& vm : vms) {
      Metadata& metadata = AgentArea::of(copy(vm, source).region()).metadata;
      metadata.quarantined = true;
      metadata.route = 0;  // It knew of none.
    }
    records::Migration record = world.etcd.truth().migration(move->id).value().record;
    record.clear_records_leave();
    const Transaction rewrite{
        .writes = {{keys::migration_record(move->id), record.SerializeAsString()},
                   Write::erase(keys::leave(move->id))}};
    ASSERT_TRUE(world.etcd.connect("")->transact(rewrite).ok());
  }

  const Names vms = make_guests(2);
};

TEST_F(Upgrade, ASourceThatHasLostItsGuestsLeavesThemToTheDestination) {
  ASSERT_NO_FATAL_FAILURE(give_leave_as_an_older_source());
  source.crash();
  source.restart();
  world.scheduler.sleep(3s);
  --etcd_cuts(destination);
  EXPECT_TRUE(live_on(destination, vms, 10s));
}

TEST_F(Upgrade, ALeaveIsNotTakenForAQuarantine) {
  ASSERT_NO_FATAL_FAILURE(give_leave_as_an_older_source());
  source.restart();
  EXPECT_TRUE(live_on(source, vms, 5s));
  --etcd_cuts(destination);
}

}  // namespace
}  // namespace caravan::sim

// A VM that turns out to run on another host too.

#include "agent/vms/quarantine.h"
#include "registry/records/keys.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using SecondCopy = Stage;

TEST_F(SecondCopy, IsStoppedThoughItIsBeingMigrated) {
  const Names vms = make_guests(1, 0.5);
  const Machine& owner = world.add_machine(kRoomy);
  start(vms, Options::PRECOPY);  // A guest that has never moved can have no rival.
  ASSERT_EQ(finish(), Migration::COMMITTED);
  world.scheduler.sleep(1s);
  move = migrate(destination, source, vms, options).value();
  const auto pause_it = [&](Agent& agent) {
    return agent.migrations().pause(move->id, "me").status();
  };
  ASSERT_TRUE(destination.call(pause_it).ok());
  world.scheduler.sleep(1s);

  // The record is all that this host sees of the other copy. The oracle knows of no such copy,
  // and so must stop following this one.
  violation_expected = true;
  world.custody.copy_ended(copy(vms[0], destination));
  const std::string key = keys::vm(vms[0]);
  records::Vm record;
  ASSERT_TRUE(record.ParseFromString(world.etcd.read(key).value_of(key)));
  record.set_host(owner.name());
  record.set_epoch(record.epoch() + 1);
  const Transaction change{
      .writes = {{key, record.SerializeAsString()},
                 {keys::vm_on(owner.name(), vms[0]), record.SerializeAsString()},
                 Write::erase(keys::vm_on(destination.name(), vms[0]))}};
  ASSERT_TRUE(world.etcd.connect("")->transact(change).ok());

  const auto vm = destination.agent().hypervisor().find(vms[0]);
  const auto quarantined = [&] { return is_quarantined(*vm); };
  EXPECT_TRUE(world.await(quarantined, 10s, 10ms));
  EXPECT_EQ(finish(), Migration::ABORTED);
}

}  // namespace
}  // namespace caravan::sim

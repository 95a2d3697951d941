// More defects of journal/open.md. Each test expects its one check to fail.

#include <gtest/gtest-spi.h>

#include "agent/host/quarantine.h"
#include "registry/keys.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using OpenFindings = Stage;

TEST_F(OpenFindings, GuestsWhoseLeaveWasNeverHeardRunAgainOnceTheLinkIsBack) {
  const Names vms = make_guests(2);
  options.set_resume_within_ms(0);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  cut_link(1);
  world.scheduler.sleep(7s);
  ASSERT_TRUE(report().in_doubt());
  for (const std::string& vm : vms) ASSERT_FALSE(copy(vm, destination).alive());

  const auto endings = [&] {
    return count([](const Crossing& crossing) {
      return !crossing.forward && (crossing.header.has_abort() || crossing.header.has_failing());
    });
  };
  const int before = endings();
  cut_link(0);
  ASSERT_TRUE(world.await([&] { return endings() > before; }, 5s, 1ms));
  const bool running = live_on(source, vms, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(running), "running");

  cut_etcd(0);
  EXPECT_EQ(finish(), Migration::ABORTED);
  EXPECT_TRUE(live_on(source, vms, 5s));
}

class ReportedAbort : public Stage {
 protected:
  void cancel_without_etcd() {
    held = bulk_frames;
    start(make_guests(1), Options::PRECOPY);
    AWAIT(count(Kind::kReady) > 0);
    ++etcd_cuts(source);
    ASSERT_TRUE(cancel(*move).ok());
    ASSERT_TRUE(world.await([&] { return report().state() == Migration::ABORTED; }, 10s));
  }

  // What a list shows if the source does not answer.
  Migration::State listed() {
    const MigrationEntry entry = world.etcd.truth().migration(move->id).value();
    if (entry.ending) return entry.ending->state();
    return entry.account.state.value_or(entry.record.status().state());
  }
};

TEST_F(ReportedAbort, IsListedThoughTheSourceIsKilledJustAfterwards) {
  ASSERT_NO_FATAL_FAILURE(cancel_without_etcd());
  source.kill_agent();
  const Migration::State state = listed();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(state, Migration::ADMITTING), "ADMITTING");

  release();
  EXPECT_TRUE(world.await([&] { return listed() == Migration::ABORTED; }, 1min, 10ms));
  --etcd_cuts(source);
  source.restart();
}

TEST_F(OpenFindings, ASecondCopyIsStoppedThoughItIsBeingMigrated) {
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
  const bool stopped = world.await(quarantined, 10s, 10ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stopped), "stopped");

  ASSERT_FALSE(move->ending.has_value());
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_TRUE(world.await(quarantined, 10s, 10ms));
}

}  // namespace
}  // namespace caravan::sim

// More defects of journal/open.md. Each test expects its one check to fail.

#include <gtest/gtest-spi.h>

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

}  // namespace
}  // namespace caravan::sim

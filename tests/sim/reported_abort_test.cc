// An abort that only its source knows of, and the command that passes it on.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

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

  // As a command does with each end that it hears from a source.
  void pass_on() { ASSERT_TRUE(Registry(world.etcd.connect("")).keep_reported_end(report()).ok()); }

  bool await_closing() {
    const auto closed = [&] { return !world.etcd.truth().migration(move->id).value().open; };
    return world.await(closed, 1min, 10ms);
  }

  // What etcd can tell a list if the source does not answer. With nothing, that says `unknown`.
  std::optional<Migration::State> listed() {
    const MigrationEntry entry = world.etcd.truth().migration(move->id).value();
    if (entry.ending) return entry.ending->state();
    return entry.account.state;
  }
};

TEST_F(ReportedAbort, IsListedThoughTheSourceIsKilledJustAfterwards) {
  ASSERT_NO_FATAL_FAILURE(cancel_without_etcd());
  pass_on();
  source.kill_agent();
  EXPECT_EQ(listed(), Migration::ABORTED);

  release();
  EXPECT_TRUE(await_closing());
  EXPECT_EQ(listed(), Migration::ABORTED);
  --etcd_cuts(source);
  source.restart();
}

// A viewer cannot pass the end on.
TEST_F(ReportedAbort, IsUnknownForAWhileIfNobodyWhoHeardOfItCouldWriteToEtcd) {
  ASSERT_NO_FATAL_FAILURE(cancel_without_etcd());
  source.kill_agent();
  EXPECT_EQ(listed(), std::nullopt);

  release();
  EXPECT_TRUE(await_closing());
  EXPECT_EQ(listed(), Migration::ABORTED);
  --etcd_cuts(source);
  source.restart();
}

TEST_F(ReportedAbort, DoesNotBecomeARefusalBecauseItsSourceLacksEtcd) {
  ASSERT_TRUE(world.etcd.truth().cordon(destination.name(), "ada").ok());
  held = every(Kind::kRefuse);
  start(make_guests(1), Options::PRECOPY);
  AWAIT(count(Kind::kRefuse) > 0);
  ++etcd_cuts(source);
  release();
  world.scheduler.sleep(100ms);
  destination.kill_agent();
  destination.restart();
  AWAIT(listed() == Migration::ABORTED);
  ASSERT_TRUE(world.await([&] { return is_final(report()); }, 1min, 10ms));
  EXPECT_EQ(report().state(), Migration::ABORTED) << report().reason();
  --etcd_cuts(source);
}

TEST_F(ReportedAbort, DoesNotWaitForACordonThatEtcdHasFailedAlready) {
  make_guests(1);
  held = bulk_frames;
  options.set_mode(Options::PRECOPY);
  move = migrate(source, destination, {}, options, /*drain=*/true).value();
  AWAIT(count(Kind::kOffer) > 0);
  ++etcd_cuts(source);
  AWAIT(count(Kind::kReady) > 0);
  world.await([] { return false; }, 1300ms);  // One attempt has failed, and the next has begun.
  ASSERT_TRUE(cancel(*move).ok());
  EXPECT_TRUE(world.await([&] { return report().state() == Migration::ABORTED; }, 500ms));
  --etcd_cuts(source);
}

}  // namespace
}  // namespace caravan::sim

// A dial may be answered by an agent that does not have the migration, and so knows nothing of its
// commit.

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "migration/protocol/timing.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class Strangers : public Stage {
 protected:
  // The source loses the link and etcd as the commit wins.
  void maroon_source() {
    start(vms, Options::POSTCOPY);
    ASSERT_TRUE(await_commit());
    ++etcd_cuts(source);
    cut_link(1);
  }

  // The first new link is cut off before its answer comes, so the source dials a second. That is
  // made only after the answer has come.
  void flap() {
    int links = 0;
    world.network.on_dialled = [&](const wire::Hello&) {
      if (++links == 1) return cut_link(1);
      world.scheduler.sleep(100ms);
    };
    cut_link(0);
    ASSERT_TRUE(world.await([&] { return links == 1; }, 5s));
    world.scheduler.sleep(1s);
    cut_link(0);
    world.scheduler.sleep(2s);
    world.network.on_dialled = [](const wire::Hello&) {};
    EXPECT_EQ(links, 2);
  }

  void expect_one_host() {
    ASSERT_FALSE(move->committed.empty());
    for (const std::string& vm : move->committed) {
      EXPECT_TRUE(copy(vm, destination).is(Standing::kResident));
      EXPECT_TRUE(copy(vm, source).is(Standing::kLent));
    }
    --etcd_cuts(source);
    finish();
    EXPECT_THAT(move->ending->committed_vms(), testing::UnorderedElementsAreArray(move->committed));
  }

  const Names vms = make_guests(2);
};

TEST_F(Strangers, ADestinationThatHasCommittedAndForgottenAbortsNothing) {
  maroon_source();
  world.scheduler.sleep(2 * kSilenceLimit);
  flap();
  expect_one_host();
}

TEST_F(Strangers, NorDoesItLogAnAbort) {
  maroon_source();
  world.scheduler.sleep(2 * kSilenceLimit);
  ASSERT_TRUE(live_on(destination, vms, 1s));

  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  flap();
  world.scheduler.sleep(2 * kSilenceLimit);
  spdlog::set_default_logger(usual);

  EXPECT_THAT(log.str(), testing::HasSubstr("source=" + source.name()));
  EXPECT_THAT(log.str(), testing::Not(testing::HasSubstr("state=aborted")));
  expect_one_host();
}

TEST_F(Strangers, NorDoesItsNextAgent) {
  maroon_source();
  destination.kill_agent();
  destination.restart();
  world.scheduler.sleep(2 * kSilenceLimit);
  flap();
  expect_one_host();
}

TEST_F(Strangers, NorOneThatHasEndedTheMigrationAfterARound) {
  options.set_commit_each(true);
  options.set_resume_within_ms(3'000);
  maroon_source();
  world.scheduler.sleep(4 * kSilenceLimit);
  flap();
  expect_one_host();
}

}  // namespace
}  // namespace caravan::sim

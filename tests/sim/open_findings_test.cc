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

}  // namespace
}  // namespace caravan::sim

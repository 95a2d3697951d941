// Defects of journal/open.md. Each test fails only at the check that shows its defect.

#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;

class KnownDefect : public Stage {};

TEST_F(KnownDefect, AnOldAddressRedirectsAfterNineMinutesInDoubt) {
  const Names vms = make_guests(1);
  held = every(Kind::kLeave);
  start(vms, Options::POSTCOPY);
  AWAIT(count(Kind::kLeave) == 1);
  cut_etcd(1);
  release();
  AWAIT(copy(vms[0], destination).is(Standing::kInDoubt));
  cut_link(1);
  world.scheduler.sleep(9min);
  --etcd_cuts(destination);
  ASSERT_TRUE(live_on(destination, vms, 10s));
  --etcd_cuts(source);
  cut_link(0);
  ASSERT_EQ(finish(), Migration::COMMITTED);

  Client asker = client(vms[0]);
  asker.read(1, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(asker.redirects(), 1), "redirects");
}

}  // namespace
}  // namespace caravan::sim

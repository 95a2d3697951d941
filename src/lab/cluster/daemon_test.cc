#include "lab/cluster/daemon.h"

#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/testing.h"

namespace caravan {
namespace {

TEST(Daemon, IsFoundAgainAndEndedWithItsOrphans) {
  const ScratchFolder folder;
  Daemon parent = must(Daemon::spawn({"sh", "-c", "sleep 600 & echo bye"}, folder.path()));
  while (parent.running()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(parent.log_tail(), "bye");
  parent.detach();

  std::optional<Daemon> orphans = Daemon::adopt(folder.path());
  ASSERT_TRUE(orphans);
  orphans.reset();
  EXPECT_FALSE(Daemon::adopt(folder.path()));
}

TEST(Daemon, LeavesAloneAStrangerWithItsOldPid) {
  const ScratchFolder elsewhere;
  const Daemon stranger = must(Daemon::spawn({"sleep", "600"}, elsewhere.path()));
  const ScratchFolder stale;
  std::ofstream(stale.path() / "pid") << stranger.pid();
  EXPECT_FALSE(Daemon::adopt(stale.path()));
  EXPECT_TRUE(stranger.running());
}

TEST(Daemon, SaysWhichProgramIsMissing) {
  const ScratchFolder folder;
  EXPECT_THAT(Daemon::spawn({"no-such-program"}, folder.path()),
              FailsWith(Code::kInternal, "no-such-program"));
}

}  // namespace
}  // namespace caravan

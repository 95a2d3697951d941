#include "lab/bench/reaper.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "base/process.h"
#include "base/socket.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobody = 65534;

// The parameter says whether to give up root, and with it the PID namespace.
class Reaper : public testing::TestWithParam<bool> {
 protected:
  // Starts a caller whose worker leaves a daemon behind, and then ends with `finish`. Returns once
  // the daemon runs. Every one of these processes holds the pipe open.
  pid_t start(int (*finish)()) {
    std::array<int, 2> ends{};
    CHECK(::pipe(ends.data()) == 0);
    pipe_ = Fd(ends[0]);
    const Fd lifeline(ends[1]);
    const pid_t caller = ::fork();
    if (caller == 0) {
      CHECK(!GetParam() || ::getuid() != 0 || ::setuid(kNobody) == 0);
      fs::create_directories(scratch_ / "inner");
      CHECK(continue_under_reaper({scratch_}).ok());
      if (::fork() == 0) ::_exit(::setsid() + ::pause());
      CHECK(::write(lifeline.get(), "!", 1) == 1);
      ::_exit(finish());
    }
    char sign = 0;
    EXPECT_EQ(::read(pipe_.get(), &sign, 1), 1);
    return caller;
  }

  void expect_nothing_left() {
    EXPECT_TRUE(wait_for(pipe_.get(), POLLHUP, 30s));
    EXPECT_FALSE(fs::exists(scratch_));
  }

  fs::path scratch_ = fmt::format("/tmp/caravan-reaper-test-{}", ::getpid());
  Fd pipe_;
};

TEST_P(Reaper, PassesOnTheExitCodeAndClearsUp) {
  EXPECT_EQ(wait_for_exit(start([] { return 3; })), 3);
  expect_nothing_left();
}

TEST_P(Reaper, ClearsUpWhenTheCallerIsKilled) {
  const pid_t caller = start(::pause);
  ASSERT_TRUE(fs::exists(scratch_));
  ::kill(caller, SIGKILL);
  wait_for_exit(caller);
  expect_nothing_left();
}

INSTANTIATE_TEST_SUITE_P(Unprivileged, Reaper, testing::Bool());

}  // namespace
}  // namespace caravan

#include "registry/recovery/roll_call.h"

#include "registry/calls/calls_testing.h"
#include "registry/recovery/stamps.h"

namespace caravan {
namespace {

class RollCalls : public CallsFixture {
 protected:
  RollCalls() {
    must(open_generation(*store_, {1, "secret", 1}));
    for (const char* host : {"a", "b", "c"}) must(note_spoken(*store_, generation(), host));
    roll_call_.begin(1h);
  }

  GenerationId generation() { return must(read_recovery(*store_)).id(); }
  calls::Request heartbeat_of(HostRegistry& agent) {
    must(agent.sync());
    return sent_.back();
  }
  void hear(const calls::Request& request) { must(roll_call_.hear(request.host(), request)); }

  RollCall roll_call_{*store_};
};

TEST_F(RollCalls, OneEndsWhenEachHostThatWasAliveHasShownASoundStamp) {
  must(c_.sign_off());
  hear(heartbeat_of(a_));
  calls::Request ahead = heartbeat_of(b_);
  ahead.mutable_stamp()->set_revision(1'000'000);
  hear(ahead);
  EXPECT_TRUE(roll_call_.is_on());
  hear(heartbeat_of(b_));
  EXPECT_FALSE(roll_call_.is_on());
}

TEST_F(RollCalls, TheDataIsUnconfirmedUntilOneOfThoseHostsHasSpoken) {
  calls::Request ahead = heartbeat_of(a_);
  ahead.mutable_stamp()->set_revision(1'000'000);
  hear(ahead);
  hear(heartbeat_of(start("new")));
  EXPECT_THAT(check_confirmed(*store_, "tell"), FailsWith(Code::kFailedPrecondition, "such as a"));
  hear(heartbeat_of(b_));
  must(check_confirmed(*store_, "tell"));
}

TEST_F(RollCalls, IfNoneWasAliveAnyThatIsKnownMustConfirmIt) {
  hear(heartbeat_of(a_));
  for (HostRegistry& agent : agents_) must(agent.sign_off());
  roll_call_.begin(1h);
  EXPECT_FALSE(check_confirmed(*store_, "tell").ok());
  hear(heartbeat_of(start("c")));
  must(check_confirmed(*store_, "tell"));
}

TEST_F(RollCalls, ARecoveryTakesItsPlace) {
  must(await_hosts(*store_, generation(), {{"d"}}));
  must(roll_call_.wait());
  EXPECT_FALSE(roll_call_.is_on());
}

TEST_F(RollCalls, ACommitWaitsForASilentHostUntilTheTimeIsUp) {
  open_migration();
  commit();
  const Instant began = Clock::now();
  roll_call_.begin(50ms);
  hear(sent_.back());
  EXPECT_GE(Clock::now() - began, 50ms);
}

}  // namespace
}  // namespace caravan

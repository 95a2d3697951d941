#include "agent/daemon/token.h"

#include "base/testing.h"
#include "registry/memory_store.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

class Namesake : public testing::Test {
 protected:
  Status starts(Whereabouts last_agent) {
    return confirm_machine(registry_, options_, "token", [&](Endpoint) { return last_agent; });
  }

  const ScratchFolder folder_;
  const AgentOptions options_{.name = "a", .state_dir = folder_.path()};
  Registry registry_{std::make_shared<MemoryStore>()};
  const Incarnation a_ = must(registry_.register_host(host_at("a", "192.0.2.1:7400")));
};

TEST_F(Namesake, CannotTakeAHostWhoseAgentStillAnswers) {
  remember_token(options_, "token");
  EXPECT_THAT(starts(Whereabouts::kAnswersElsewhere),
              FailsWith(Code::kAlreadyExists, "already has an agent"));
}

TEST_F(Namesake, CanTakeASilentHostOnlyIfThatIsEmpty) {
  must(starts(Whereabouts::kSilentElsewhere));
  must(registry_.add_vms(a_, group_on(a_, 1)));
  EXPECT_THAT(starts(Whereabouts::kSilentElsewhere),
              FailsWith(Code::kAlreadyExists, "is another machine"));
}

TEST_F(Namesake, IsNoneIfItHasTheHostsAddressOrItsStateFolder) {
  must(registry_.add_vms(a_, group_on(a_, 1)));
  must(starts(whereabouts_of(must(Endpoint::parse("127.0.0.1:7400")))));
  remember_token(options_, "token");
  must(starts(Whereabouts::kSilentElsewhere));
}

}  // namespace
}  // namespace caravan

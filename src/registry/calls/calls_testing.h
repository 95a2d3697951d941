#pragma once

// For tests only: three agents that reach one registry through its calls.

#include <deque>

#include "registry/calls/host_calls.h"
#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {

class CallsFixture : public testing::Test {
 protected:
  // The next agent of that host.
  HostRegistry& start(const std::string& host, const std::string& address = "192.0.2.1:7400") {
    HostRegistry& agent = agents_.emplace_back(host, [this](const calls::Request& request) {
      sent_.push_back(request);
      if (std::exchange(loses_next_call_, false))
        return Result<calls::Answer>(error(Code::kUnavailable, "timed out"));
      if (repeats_) deliver(request).IgnoreError();
      return deliver(request);
    });
    must(agent.register_host(host_at(host, address)));
    return agent;
  }

  // By a member that has only just started.
  Result<calls::Answer> deliver(const calls::Request& request) {
    return HostCalls(store_).answer(request.host(), request);
  }

  // The request that `call` makes times out, and can be delivered later.
  calls::Request hold_back(const std::function<Status()>& call) {
    loses_next_call_ = true;
    EXPECT_EQ(call().code(), Code::kUnavailable);
    return sent_.back();
  }

  // VM vm0 and vm1 on host a, and the open migration m-1 of both to b.
  void open_migration() {
    vms_ = group_on({"a"}, 2);
    must(a_.add_vms(vms_));
    must(a_.open_migration(move_of(vms_, "m-1", {"b"})));
  }
  void commit() {
    must(a_.record_leave("m-1", 0));
    EXPECT_EQ(must(b_.settle_doubt("m-1", Outcome::kCommit)), Outcome::kCommit);
  }

  std::shared_ptr<UnrulyStore> store_ =
      std::make_shared<UnrulyStore>(std::make_shared<MemoryStore>());
  Registry registry_{store_};
  std::vector<calls::Request> sent_;
  bool loses_next_call_ = false;
  bool repeats_ = false;  // Each call runs twice, and the second answer counts.
  std::deque<HostRegistry> agents_;
  HostRegistry& a_ = start("a");
  HostRegistry& b_ = start("b");
  HostRegistry& c_ = start("c", "192.0.2.3:7400");
  std::vector<records::Vm> vms_;
  const std::vector<std::string> both_ = {"vm0", "vm1"};
};

}  // namespace caravan

#include "control/roll/runner.h"

#include <grpcpp/server_builder.h>

#include <future>
#include <latch>
#include <set>
#include <thread>

#include "base/testing.h"
#include "control/placement/site.h"
#include "control/roll/launch.h"
#include "control/roll/recorder.h"
#include "control/roll/roll_store.h"
#include "control/roll/standby.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using api::RollHost;
using Context = grpc::ServerContext;

// It is empty, so nothing but the runner's own guard stands between it and a hook.
class EmptyAgent : public api::Agent::Service {
 public:
  explicit EmptyAgent(Registry& registry) {
    int port = 0;
    server_ = grpc::ServerBuilder()
                  .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                  .RegisterService(this)
                  .BuildAndStart();
    records::Host record;
    record.set_name("a");
    record.set_api_address(fmt::format("127.0.0.1:{}", port));
    must(registry.register_host(record));
  }
  ~EmptyAgent() override { server_->Shutdown(); }

  grpc::Status GetHost(Context* context, const api::Empty*, api::Host* host) override {
    host->set_name("a");
    return note(context);
  }
  grpc::Status ListVms(Context* context, const api::Names*, api::VmList*) override {
    return note(context);
  }
  grpc::Status CheckEmpty(Context* context, const api::EmptinessCheck*,
                          api::Emptiness* reply) override {
    reply->set_host("a");
    reply->set_empty(true);
    return note(context);
  }
  grpc::Status ClaimHook(Context* context, const api::HookClaim*, api::HookClaim*) override {
    return note(context);
  }
  grpc::Status CheckHost(Context* context, const api::Empty*, api::HostCheck*) override {
    return note(context);
  }

  size_t connections() const {
    const MutexLock lock(mutex_);
    return peers_.size();
  }

 private:
  grpc::Status note(const Context* context) {
    const MutexLock lock(mutex_);
    peers_.insert(context->peer());
    return {};
  }

  mutable Mutex mutex_;
  std::set<std::string> peers_;
  std::unique_ptr<grpc::Server> server_;
};

// Without certificates nothing is signed, so whoever can write to etcd can say that it is drained.
TEST(Runner, RunsNoHookOnAHostThatItDidNotDrain) {
  const Client client(std::make_shared<MemoryStore>(), nullptr);
  const EmptyAgent agent(client.registry());
  api::RollOptions options;
  options.set_exec("echo rebooting; exit 1");
  options.set_max_parallel(1);
  api::Roll roll = must(make_roll("r-1", options, must(read_fleet(client)), unix_ms()));
  must(pause_roll(roll, "ada"));
  roll = must(start_roll(client, roll));

  std::atomic<bool> leaving = false;
  RollLog log([](const std::string&) {});
  auto running = std::async(std::launch::async, [&] {
    return run_roll(client, {roll, options.exec(), leaving, log});
  });
  const auto await = [&](const auto& holds) {
    for (const Instant began = Clock::now();; std::this_thread::sleep_for(10ms)) {
      api::Roll now = must(read_roll(client.store(), "r-1")).roll;
      if (holds(now) || Clock::now() - began > 1min) return now;
    }
  };
  await([](const api::Roll& now) { return !now.runner().empty(); });
  must(change_roll(client, "r-1", [](api::Roll& forged) {
    forged.mutable_hosts(0)->set_step(RollHost::SERVICING);
    forged.mutable_hosts(0)->set_cordoned(true);
    return ok();
  }));
  const RollHost host = await([](const api::Roll& now) {
                          return now.hosts(0).step() != RollHost::SERVICING;
                        }).hosts(0);
  leaving = true;
  must(running.get());

  EXPECT_EQ(host.step(), RollHost::FAILED);
  EXPECT_THAT(host.reason(), testing::HasSubstr("this runner did not drain it"));
  EXPECT_THAT(host.hook_output(), testing::IsEmpty());
}

// 0.1.0 stored no word on a reboot unless it was to wait for one.
TEST(Runner, GuessesNothingOfARollThatDoesNotSayWhetherItsHookReboots) {
  const Client client(std::make_shared<MemoryStore>(), nullptr);
  const EmptyAgent agent(client.registry());
  api::RollOptions options;
  options.set_exec("true");
  options.set_return_timeout_ms(1);
  must(start_roll(client, must(make_roll("r-1", options, must(read_fleet(client)), unix_ms()))));
  EXPECT_THAT(amend_roll(client, "r-1", options, std::identity()),
              FailsWith(Code::kInvalidArgument, "--no-restart"));

  const api::Roll roll = must(change_roll(client, "r-1", [](api::Roll& stored) {
    stored.mutable_hosts(0)->set_step(RollHost::RETURNING);
    stored.mutable_hosts(0)->set_cordoned(true);
    stored.mutable_hosts(0)->set_hook_ended_unix_ms(unix_ms());
    return cancel_roll(stored, "ada");
  }));
  const std::atomic<bool> leaving = false;
  RollLog log([](const std::string&) {});
  const RollHost host = must(run_roll(client, {roll, std::nullopt, leaving, log})).hosts(0);
  EXPECT_TRUE(host.cordoned());
  EXPECT_THAT(host.reason(), testing::HasSubstr("may have ordered a reboot"));
}

TEST(Runner, StopsIfItsRollGoesBackToAnEarlierState) {
  const Client client(std::make_shared<MemoryStore>(), nullptr);
  const EmptyAgent agent(client.registry());
  api::RollOptions options;
  options.set_exec("true");
  options.set_max_parallel(1);
  api::Roll roll = must(make_roll("r-1", options, must(read_fleet(client)), unix_ms()));
  must(pause_roll(roll, "ada"));
  roll = must(start_roll(client, roll));
  const std::string backup = must(read_roll(client.store(), "r-1")).head;

  std::atomic<bool> leaving = false;
  RollLog log([](const std::string&) {});
  auto running = std::async(std::launch::async, [&] {
    return run_roll(client, {roll, options.exec(), leaving, log});
  });
  while (must(read_roll(client.store(), "r-1")).head == backup) std::this_thread::sleep_for(10ms);
  must(client.store().transact({.writes = {{"/caravan/roll/heads/r-1", backup}}}));
  leaving = running.wait_for(1min) != std::future_status::ready;
  EXPECT_THAT(running.get(), FailsWith(Code::kDataLoss, "restored"));
}

// Another process's way to the same etcd. Whatever `before` returns but OK is a call's answer.
class Way final : public Store {
 public:
  Way(Store& store, std::function<Status(const Transaction&)> before)
      : store_(store), before_(std::move(before)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    RETURN_IF_ERROR(before_(transaction));
    return store_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

 private:
  Store& store_;
  const std::function<Status(const Transaction&)> before_;
};

TEST(Runner, MakesFewCallsAndConnectionsForAHostsTurn) {
  const auto store = std::make_shared<MemoryStore>();
  std::atomic<int> reads_of_the_host = 0;
  const auto count = [&](const Transaction& transaction) {
    reads_of_the_host += std::ranges::any_of(transaction.reads, [](const Read& read) {
      return read.range.begin.ends_with("/a") || read.range.begin.find("/a/") != std::string::npos;
    });
    return ok();
  };
  const Client client(std::make_shared<Way>(*store, count), nullptr);
  const EmptyAgent agent(client.registry());
  api::RollOptions options;
  options.set_exec("true");
  options.set_no_restart(true);
  options.set_max_parallel(1);
  const api::Roll roll = must(
      start_roll(client, must(make_roll("r-1", options, must(read_fleet(client)), unix_ms()))));

  reads_of_the_host = 0;
  const std::atomic<bool> leaving = false;
  RollLog log([](const std::string&) {});
  EXPECT_EQ(must(run_roll(client, {roll, options.exec(), leaving, log})).state(), api::Roll::DONE);
  EXPECT_LE(reads_of_the_host, 16);
  EXPECT_LE(agent.connections(), 3);  // To plan, before the hook, and after it.
}

TEST(Recorder, KeepsNobodyWaitingAndLosesNothingAtItsEnd) {
  MemoryStore store;
  std::latch opened(1);
  const auto hold = [&](const Transaction&) {
    opened.wait();
    return ok();
  };
  const Client client(std::make_shared<Way>(store, hold), nullptr);
  {
    Recorder recorder(client);
    for (const char* host : {"a", "b"})
      recorder.add({Deed{"roll-host-done", "roll r-1", "", {host}}});
    opened.count_down();
  }
  std::vector<std::string> hosts;
  for (const api::Event& event : must(EventReader(store, {}).next()))
    hosts.push_back(event.hosts(0));
  EXPECT_THAT(hosts, testing::ElementsAre("a", "b"));
}

class RollWithARunner : public testing::Test {
 protected:
  RollWithARunner() {
    must(start_roll(client_, must(make_roll("r-1", {}, {{"a", {}}}, unix_ms()))));
    must(change_roll(client_, "r-1", [](api::Roll& roll) {
      take_over(roll, "the first");
      return ok();
    }));
  }

  // Whether it does so at its first sight of the roll without its runner's lease.
  bool standby_takes_over(bool meets_outage) {
    std::atomic<bool> leaving = false;
    int looks = 0;
    Way way(*store_, [&](const Transaction&) {
      if (++looks == 1 && meets_outage) return error(Code::kUnavailable, "etcd did not answer");
      leaving = looks > 1;
      return ok();
    });
    return must(stand_by(way, "r-1", leaving, RollLog([](const std::string&) {}))) != nullptr;
  }

  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  const Client client_{store_, nullptr};
};

TEST_F(RollWithARunner, IsTakenOverAtOnceIfThatHasGone) {
  EXPECT_TRUE(standby_takes_over(/*meets_outage=*/false));
}

TEST_F(RollWithARunner, IsNotTakenOverForALeaseThatLapsedInAnOutage) {
  EXPECT_FALSE(standby_takes_over(/*meets_outage=*/true));
}

TEST_F(RollWithARunner, IsNotTakenOverAtFirstSightDuringAHook) {
  must(change_roll(client_, "r-1", [](api::Roll& roll) {
    roll.mutable_hosts(0)->set_step(RollHost::SERVICING);
    return ok();
  }));
  EXPECT_FALSE(standby_takes_over(/*meets_outage=*/false));
}

TEST_F(RollWithARunner, NorByAStandbyOfLongStandingThatSeesItsLeaseGoneOnce) {
  must(change_roll(client_, "r-1", [](api::Roll& roll) {
    roll.mutable_hosts(0)->set_step(RollHost::SERVICING);
    return ok();
  }));
  std::unique_ptr<LeasedKey> lease = must(acquire_runner_lease(*store_, "r-1"));
  std::atomic<bool> leaving = false;
  const Instant revoked_at = Clock::now() + 3s;
  Way way(*store_, [&](const Transaction&) {
    leaving = lease == nullptr;
    if (Clock::now() > revoked_at) lease.reset();
    return ok();
  });
  EXPECT_EQ(must(stand_by(way, "r-1", leaving, RollLog([](const std::string&) {}))), nullptr);
}

TEST_F(RollWithARunner, IsCancelledByAnOperatorWhomThatAlwaysOvertakes) {
  const auto runner_writes = [&] {
    const StoredRoll stored = must(read_roll(*store_, "r-1"));
    api::Roll next = stored.roll;
    next.set_advances(next.advances() + 1);
    return must(write_roll(client_, stored, next)).has_value();
  };
  const auto far = std::make_shared<Way>(*store_, [&](const Transaction&) {
    runner_writes();
    return ok();
  });
  must(change_roll(Client(far, nullptr), "r-1",
                   [](api::Roll& roll) { return cancel_roll(roll, "ada"); }));
  EXPECT_EQ(must(read_roll_head(*store_, "r-1")).state(), api::Roll::CANCELLING);
  EXPECT_TRUE(runner_writes());
}

TEST(RollLog, LosesNoLineOfAHookThatIsFasterThanItsReader) {
  constexpr size_t kLineBytes = 1 << 20;
  constexpr size_t kWritten = 4 * RollLog::kMostBytesUnread / kLineBytes;
  size_t read = 0;
  {
    const RollLog log([&](const std::string& line) {
      std::this_thread::sleep_for(10ms);
      read += line.size() / kLineBytes;
    });
    for (size_t i = 0; i < kWritten; ++i) log.quote_hook("a", std::string(kLineBytes, 'x'));
  }
  EXPECT_EQ(read, kWritten);
}

TEST(RollLog, KeepsTheLatestLinesForAReaderWhoHasStopped) {
  std::promise<void> reading_again;
  std::vector<std::string> lines;
  const size_t written = 2 * RollLog::kMostBytesUnread / 4096;
  {
    const RollLog log([&, ready = reading_again.get_future().share()](const std::string& line) {
      ready.wait();
      lines.push_back(line);
    });
    for (size_t i = 0; i < written; ++i) log.quote_hook("a", std::string(4096, 'x'));
    log.say("a", "done");
    reading_again.set_value();
  }
  EXPECT_LT(lines.size(), written);
  EXPECT_THAT(lines, testing::Contains(testing::HasSubstr("lines are left out")));
  EXPECT_THAT(lines.back(), testing::EndsWith("a: done"));
}

}  // namespace
}  // namespace caravan

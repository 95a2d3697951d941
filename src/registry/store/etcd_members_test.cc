#include "registry/store/etcd_members.h"

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/server_builder.h>
#include <pthread.h>

#include <csignal>
#include <functional>
#include <list>
#include <set>
#include <thread>

#include "base/testing.h"
#include "proto/store.grpc.pb.h"
#include "registry/calls/hosts_service.h"
#include "security/testing.h"

namespace caravan {
namespace {

// Gives `reply` to each call whose caller's address `answers`, and leaves the rest open.
class FakeMember : public grpc::CallbackGenericService {
 public:
  explicit FakeMember(std::function<bool(const std::string&)> answers, std::string reply = "")
      : answers_(std::move(answers)), reply_(std::move(reply)) {}

  std::string url() const { return fmt::format("http://127.0.0.1:{}", port_); }

 private:
  class Call : public grpc::ServerGenericBidiReactor {
   public:
    Call(bool answers, const std::string& reply) : answers_(answers), bytes_(reply) {
      if (answers) StartWriteAndFinish(&reply_, {}, grpc::Status::OK);
    }

   private:
    void OnCancel() override {
      if (!answers_) Finish(grpc::Status::CANCELLED);
    }
    void OnDone() override {}

    const bool answers_;
    const grpc::Slice bytes_;
    const grpc::ByteBuffer reply_{&bytes_, 1};
  };

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* call) override {
    const MutexLock lock(mutex_);
    return keep_call(answers_(call->peer()), reply_);
  }

  // None is freed. gRPC orders a call's end after its other steps by a count that the thread
  // sanitizer cannot see.
  static Call* keep_call(bool answers, const std::string& reply) {
    static Mutex mutex;
    static auto* const calls = new std::list<Call>;
    const MutexLock lock(mutex);
    return &calls->emplace_back(answers, reply);
  }

  Mutex mutex_;
  const std::function<bool(const std::string&)> answers_;
  const std::string reply_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterCallbackGenericService(this)
          .BuildAndStart();
};

Status call(EtcdMembers& members, const std::string& method) {
  store::Lease response;
  return members.call("/caravan.store.Keys/" + method, store::Lease(), response, /*urgent=*/false,
                      /*redial=*/method == "RenewLease");
}

// The first connection is as one on which TCP is backing off, after a cut that has healed.
TEST(EtcdMembersTest, ARenewalGoesRoundAConnectionThatSleepsAndOtherCallsFollow) {
  FakeMember member([first = std::string()](const std::string& caller) mutable {
    if (first.empty()) first = caller;
    return caller != first;
  });
  const auto members = must(EtcdMembers::parse(member.url(), nullptr));
  must(call(*members, "RenewLease"));
  must(call(*members, "RevokeLease"));
}

// Without the back-off each of these renewals would dial three times.
TEST(EtcdMembersTest, AMemberThatStaysSilentIsDialledEverMoreSeldom) {
  std::set<std::string> connections;
  {
    FakeMember member([&](const std::string& caller) {
      connections.insert(caller);
      return false;
    });
    const auto members = must(EtcdMembers::parse(member.url(), nullptr));
    for (int i = 0; i < 3; ++i)
      EXPECT_THAT(call(*members, "RenewLease"), FailsWith(Code::kUnavailable, "no reply"));
  }
  EXPECT_LE(connections.size(), 4);
}

TEST(EtcdMembersTest, AMemberThatIsOnlySlowGetsEachLaterRenewalOnce) {
  std::atomic<int> second_tries = 0;
  FakeMember slow([first = std::string()](const std::string& caller) mutable {
    if (first.empty()) first = caller;
    if (caller == first) std::this_thread::sleep_for(1200ms);
    return caller == first;
  });
  FakeMember other([&](const std::string&) { return ++second_tries < 0; });
  const auto members = must(EtcdMembers::parse(slow.url() + "," + other.url(), nullptr));
  for (int i = 0; i < 3; ++i) must(call(*members, "RenewLease"));
  EXPECT_LE(second_tries, 1);
}

TEST(EtcdMembersTest, AHostStaysWithItsMemberIfAnotherIsBusyAndOtherwiseComesBackInTime) {
  for (const Code code : {Code::kUnavailable, Code::kOk}) {
    std::atomic<bool> answers = false;
    FakeMember own([&](const std::string&) { return answers.load(); });
    calls::Answer others;
    others.set_code(static_cast<int>(code));
    others.set_yes(true);
    FakeMember other([](const std::string&) { return true; }, others.SerializeAsString());
    const auto channel = must(connect_as_host(own.url() + "," + other.url(), nullptr, 0));
    calls::Request heartbeat;
    heartbeat.mutable_sync();
    ASSERT_TRUE(must(channel(heartbeat)).yes());

    answers = true;
    int elsewhere = 0;
    while (elsewhere < 1000 && must(channel(heartbeat)).yes()) ++elsewhere;
    EXPECT_EQ(elsewhere > 50, code == Code::kOk);
    EXPECT_LT(elsewhere, 1000);
  }
}

// As a member does by whose clock the caller's certificate has expired.
class WrongClock final : public store::Keys::Service {
 public:
  std::string url() const { return fmt::format("http://127.0.0.1:{}", port_); }

 private:
  grpc::Status RevokeLease(grpc::ServerContext*, const store::Lease*, store::Lease*) override {
    return {grpc::UNAUTHENTICATED, "the certificate has expired"};
  }

  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterService(this)
          .BuildAndStart();
};

TEST(EtcdMembersTest, AMemberWithAWrongClockShutsNobodyOutUnlessNoOtherServes) {
  const TestAuthority authority;
  WrongClock wrong;
  FakeMember right([](const std::string&) { return true; });
  const auto ask = [&](const std::string& urls) {
    return call(*must(EtcdMembers::parse(urls, authority.of_operator())), "RevokeLease");
  };
  EXPECT_EQ(ask(fmt::format("{0},{1},{1}", wrong.url(), right.url())), ok());
  EXPECT_THAT(ask(wrong.url()), FailsWith(Code::kPermissionDenied, "expired"));
}

TEST(BackoffTest, DoublesUpToItsLimitAndDiffersBetweenCallers) {
  std::set<Duration> firsts;
  for (int caller = 0; caller < 100; ++caller) {
    Backoff backoff(1s, 4s);
    for (const Duration most : {1s, 2s, 4s, 4s})
      EXPECT_THAT(backoff.next(), testing::AllOf(testing::Ge(most / 2), testing::Le(most)));
    backoff.reset();
    firsts.insert(backoff.next());
  }
  EXPECT_GT(firsts.size(), 90);
  EXPECT_LE(*firsts.rbegin(), 1s);
}

constexpr Duration kStandstill = EtcdMembers::kPatience + 50ms;

TEST(EtcdMembersTest, ACallerThatWakesJustAfterItsDeadlineDoesNotBlameEtcd) {
  const auto usual = std::signal(SIGUSR1, [](int) { std::this_thread::sleep_for(kStandstill); });
  FakeMember member([caller = ::pthread_self()](const std::string&) {
    ::pthread_kill(caller, SIGUSR1);
    std::this_thread::sleep_for(kStandstill + 100ms);
    return true;
  });
  EXPECT_EQ(call(*must(EtcdMembers::parse(member.url(), nullptr)), "RevokeLease"), ok());
  std::signal(SIGUSR1, usual);
}

}  // namespace
}  // namespace caravan

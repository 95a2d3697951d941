#include "registry/etcd_members.h"

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/server_builder.h>
#include <pthread.h>

#include <csignal>
#include <functional>
#include <thread>

#include "base/testing.h"
#include "proto/etcd.pb.h"

namespace caravan {
namespace {

// Gives an empty answer to each call whose caller's address `answers`, and leaves the rest open.
class FakeMember : public grpc::CallbackGenericService {
 public:
  explicit FakeMember(std::function<bool(const std::string&)> answers)
      : answers_(std::move(answers)) {}

  std::string url() const { return fmt::format("http://127.0.0.1:{}", port_); }

 private:
  class Call : public grpc::ServerGenericBidiReactor {
   public:
    explicit Call(bool answers) : answers_(answers) {
      if (answers) StartWriteAndFinish(&reply_, {}, grpc::Status::OK);
    }

   private:
    void OnCancel() override {
      if (!answers_) Finish(grpc::Status::CANCELLED);
    }
    void OnDone() override { delete this; }

    const bool answers_;
    const grpc::Slice nothing_;
    const grpc::ByteBuffer reply_{&nothing_, 1};
  };

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* call) override {
    const MutexLock lock(mutex_);
    return new Call(answers_(call->peer()));
  }

  Mutex mutex_;
  const std::function<bool(const std::string&)> answers_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterCallbackGenericService(this)
          .BuildAndStart();
};

Status call(EtcdMembers& members, const std::string& method) {
  etcd::LeaseResponse response;
  return members.call("/etcdserverpb.Lease/" + method, etcd::LeaseRequest(), response);
}

// The first connection is as one on which TCP is backing off, after a cut that has healed.
TEST(EtcdMembersTest, ARenewalGoesRoundAConnectionThatSleepsAndOtherCallsFollow) {
  FakeMember member([first = std::string()](const std::string& caller) mutable {
    if (first.empty()) first = caller;
    return caller != first;
  });
  const auto members = must(EtcdMembers::parse(member.url(), nullptr));
  must(call(*members, "LeaseKeepAlive"));
  must(call(*members, "LeaseRevoke"));
}

constexpr Duration kStandstill = EtcdMembers::kPatience + 50ms;

TEST(EtcdMembersTest, ACallerThatWakesJustAfterItsDeadlineDoesNotBlameEtcd) {
  const auto usual = std::signal(SIGUSR1, [](int) { std::this_thread::sleep_for(kStandstill); });
  FakeMember member([caller = ::pthread_self()](const std::string&) {
    ::pthread_kill(caller, SIGUSR1);
    std::this_thread::sleep_for(kStandstill + 100ms);
    return true;
  });
  EXPECT_EQ(call(*must(EtcdMembers::parse(member.url(), nullptr)), "LeaseRevoke"), ok());
  std::signal(SIGUSR1, usual);
}

}  // namespace
}  // namespace caravan

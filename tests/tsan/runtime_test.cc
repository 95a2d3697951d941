// ThreadSanitizer must be quiet about correct use of gRPC, and still see a race in a handler.

#include <absl/synchronization/mutex.h>
#include <grpcpp/server.h>

#include <atomic>
#include <thread>

#include "proto/agent.grpc.pb.h"
#include "security/grpc_security.h"
#include "security/testing.h"

namespace caravan {
namespace {

constexpr int kCallers = 4;

// Each handler appends to one string, while all of the others are under way too.
class Recorder final : public api::Agent::Service {
 public:
  explicit Recorder(bool locked) : locked_(locked) {}

  grpc::Status DeleteTemplate(grpc::ServerContext*, const api::DeleteTemplateRequest* name,
                              api::Empty*) override {
    meet(arrived_);
    {
      const absl::MutexLockMaybe lock(locked_ ? &mutex_ : nullptr);
      names_ += name->name();
    }
    meet(finished_);
    return {};
  }

  const std::string& names() const { return names_; }

 private:
  // Relaxed, so that it orders nothing in ThreadSanitizer's eyes.
  static void meet(std::atomic<int>& count) {
    count.fetch_add(1, std::memory_order_relaxed);
    while (count.load(std::memory_order_relaxed) < kCallers) std::this_thread::yield();
  }

  bool locked_;
  absl::Mutex mutex_;
  std::string names_;
  std::atomic<int> arrived_ = 0;
  std::atomic<int> finished_ = 0;
};

std::string record_calls(const Security& host, const Security& caller, bool locked) {
  Recorder recorder(locked);
  grpc::ServerBuilder builder;
  int port = 0;
  const auto credentials = agent_server_credentials(host);
  builder.AddListeningPort("127.0.0.1:0", credentials, &port);
  const auto server = builder.RegisterService(&recorder).BuildAndStart();

  api::Agent::Stub stub(channel_to_agent(caller, "a", fmt::format("127.0.0.1:{}", port)));
  const auto call = [&] {
    grpc::ClientContext context;
    api::DeleteTemplateRequest name;
    name.set_name("web ");
    api::Empty reply;
    EXPECT_TRUE(stub.DeleteTemplate(&context, name, &reply).ok());
  };
  std::vector<std::jthread> callers(kCallers);
  for (std::jthread& thread : callers) thread = std::jthread(call);
  callers.clear();
  server->Shutdown();
  return recorder.names();
}

TEST(ThreadSanitizerTest, IsQuietAboutHandlersThatLock) {
  const TestAuthority authority;
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(record_calls(authority.of_host("a"), authority.of_operator(), true),
              "web web web web ");
  }
}

class Refuser final : public api::Agent::Service {
 public:
  static constexpr const char* kReason = "a reason that is too long to do without the heap";

  grpc::Status DeleteTemplate(grpc::ServerContext*, const api::DeleteTemplateRequest*,
                              api::Empty*) override {
    return {grpc::FAILED_PRECONDITION, kReason};
  }
};

TEST(ThreadSanitizerTest, IsQuietAboutAnErrorThatAnotherThreadHasReceived) {
  Refuser refuser;
  grpc::ServerBuilder builder;
  int port = 0;
  builder.AddListeningPort("127.0.0.1:0", agent_server_credentials(nullptr), &port);
  const auto server = builder.RegisterService(&refuser).BuildAndStart();
  api::Agent::Stub stub(channel_to_agent(nullptr, "a", fmt::format("127.0.0.1:{}", port)));

  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  api::Empty reply;
  grpc::Status status;
  stub.AsyncDeleteTemplate(&context, {}, &queue)->Finish(&reply, &status, &status);

  // Whoever waits for a reply reads all that arrives on the connection.
  std::atomic<bool> received = false;
  std::jthread other([&] {
    for (int call = 0; call < 20; ++call) {
      grpc::ClientContext its_context;
      api::Empty its_reply;
      EXPECT_FALSE(stub.DeleteTemplate(&its_context, {}, &its_reply).ok());
    }
    received.store(true, std::memory_order_relaxed);
  });
  while (!received.load(std::memory_order_relaxed)) std::this_thread::yield();

  void* tag = nullptr;
  bool ignored = false;
  EXPECT_TRUE(queue.Next(&tag, &ignored));
  EXPECT_EQ(status.error_message(), Refuser::kReason);
  other.join();
  server->Shutdown();
}

TEST(ThreadSanitizerTest, ReportsHandlersThatRace) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(record_calls(nullptr, nullptr, false), "data race.*DeleteTemplate");
}

}  // namespace
}  // namespace caravan

#include "control/client/agent_client.h"

#include <grpcpp/server_builder.h>

#include <atomic>
#include <thread>

#include "base/testing.h"
#include "control/client/hosts.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

// It answers pings and questions, but finishes no work, as if its disk hung.
class HungAgent final : public api::Agent::Service {
 public:
  ~HungAgent() override { server_->Shutdown(); }

  AgentClient join(const Client& client, const std::string& version = "") const {
    records::Host record;
    record.set_name("a");
    record.set_version(version);
    record.set_api_address(fmt::format("127.0.0.1:{}", port_));
    must(client.registry().register_host(record));
    return must(client.agent("a"));
  }

  void miss_the_next_question() { busy_ = true; }

  grpc::Status GetHost(grpc::ServerContext* call, const api::Empty*, api::Host* host) override {
    if (busy_.exchange(false)) return hang(*call);
    host->add_templates()->set_name("web");
    return {};
  }
  grpc::Status CheckTemplates(grpc::ServerContext* call, const api::Names*,
                              api::TemplateList*) override {
    return hang(*call);
  }
  grpc::Status DeleteTemplate(grpc::ServerContext* call, const api::DeleteTemplateRequest*,
                              api::Empty*) override {
    return hang(*call);
  }
  grpc::Status DumpVm(grpc::ServerContext* call, const api::Name*,
                      grpc::ServerWriter<api::Chunk>*) override {
    return hang(*call);
  }

 private:
  static grpc::Status hang(const grpc::ServerContext& call) {
    while (!call.IsCancelled()) std::this_thread::sleep_for(10ms);
    return grpc::Status::CANCELLED;
  }

  std::atomic<bool> busy_ = false;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterService(this)
          .BuildAndStart();
};

class AgentClientTest : public testing::Test {
 protected:
  Client client_{std::make_shared<MemoryStore>(), nullptr};
  HungAgent hung_;
};

TEST_F(AgentClientTest, ABusyAgentIsWaitedForWhileTheRegistryHearsIt) {
  const AgentClient agent = hung_.join(client_);
  hung_.miss_the_next_question();
  EXPECT_EQ(must(await_agent(client_, agent)).templates_size(), 1);

  hung_.miss_the_next_question();
  EXPECT_THAT(await_agent(client_, agent, /*given_up=*/[] { return true; }),
              FailsWith(Code::kUnavailable, "does not answer"));

  must(client_.registry().sign_off({"a", 1}));
  hung_.miss_the_next_question();
  EXPECT_THAT(await_agent(client_, agent), FailsWith(Code::kUnavailable, "does not answer"));
}

TEST_F(AgentClientTest, WorkThatHangsEndsAndNamesTheLikelyCause) {
  const AgentClient agent = hung_.join(client_).within(200ms);
  EXPECT_THAT(agent.check_templates(), FailsWith(Code::kUnavailable, "its disk hangs"));
  EXPECT_THAT(agent.delete_template("web", false),
              FailsWith(Code::kUnavailable, "may have carried out the order"));
  EXPECT_THAT(agent.dump_vm("vm", [](std::string_view) { return ok(); }),
              FailsWith(Code::kUnavailable, "its disk hangs"));
}

TEST_F(AgentClientTest, AnAgentOfAnotherReleaseIsAskedQuestionsAndGivenNoWork) {
  const AgentClient old = hung_.join(client_, "0.1.0");
  must(old.get_host());
  const auto refused = FailsWith(Code::kFailedPrecondition, "upgrade the package on that host");
  EXPECT_THAT(old.check_deletion({"vm"}), refused);
  EXPECT_THAT(old.start_migration({}).status(), refused);
  EXPECT_THAT(old.dump_vm("vm", {}), refused);
  EXPECT_THAT(hung_.join(client_, "10.0.0").check_deletion({"vm"}),
              FailsWith(Code::kFailedPrecondition, "on this machine"));
}

TEST_F(AgentClientTest, AnAgentThatLacksACallHasNotConsented) {
  const AgentClient agent = hung_.join(client_);
  EXPECT_FALSE(agent.check_deletion({"vm"}).ok());
  EXPECT_FALSE(agent.note_hook("r-1", true).ok());
  EXPECT_FALSE(agent.expect_restart(true).ok());
}

TEST(Watchdog, DoesNotCountTheCallersOwnTime) {
  grpc::ClientContext context;
  Watchdog watchdog(context, 10ms);
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(watchdog.has_fired());
  EXPECT_TRUE(watchdog.await([&] {
    while (!watchdog.has_fired()) std::this_thread::sleep_for(1ms);
    return true;
  }));
}

}  // namespace
}  // namespace caravan

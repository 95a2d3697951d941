#include "control/placement/drain.h"
#include "control/placement/remains.h"

#include <grpcpp/create_channel.h>
#include <grpcpp/server_builder.h>

#include <atomic>

#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;

class RemainsTest : public testing::Test {
 protected:
  RemainsTest() {
    must(registry_.add_vms(a_, vms_));
    must(registry_.open_migration(a_, move_));
  }

  Client client_{std::make_shared<MemoryStore>(), nullptr};
  Registry& registry_ = client_.registry();
  Incarnation a_ = must(registry_.register_host(host_at("a", "127.0.0.1:1")));
  Incarnation b_ = must(registry_.register_host(host_at("b", "127.0.0.1:1")));
  std::vector<records::Vm> vms_ = group_on(a_, 1);
  records::Migration move_ = move_of(vms_, "m1", b_);
};

TEST_F(RemainsTest, ASilentHostIsNotKnownToBeEmptyWhateverTheRegistrySays) {
  must(registry_.decide(a_, "m1", Outcome::kAbort));
  EXPECT_THAT(look_for_remains(client_, must(client_.agent("b"))),
              FailsWith(Code::kUnavailable, "does not answer"));
}

// A source that hears of its commit only after it has been asked so many questions, and whose
// census names a pool that it does not have.
class UnreliableAgent final : public api::Agent::Service {
 public:
  explicit UnreliableAgent(int questions, std::string host = "a")
      : questions_(questions), host_(std::move(host)) {}

  std::string address() const { return fmt::format("127.0.0.1:{}", port_); }

  grpc::Status GetHost(grpc::ServerContext*, const api::Empty*, api::Host* host) override {
    host->set_vms(questions_-- > 0 ? 1 : 0);
    return {};
  }
  grpc::Status ListVms(grpc::ServerContext*, const api::Names*, api::VmList* list) override {
    if (questions_-- <= 0) return {};
    api::Vm& vm = *list->add_vms();
    vm.set_name("vm0");
    vm.set_migration("m1");
    return {};
  }
  grpc::Status CheckEmpty(grpc::ServerContext*, const api::EmptinessCheck*,
                          api::Emptiness* said) override {
    said->set_host(host_);
    if (questions_ > 0) said->add_vms("vm0");
    said->set_empty(said->vms().empty());
    return {};
  }
  grpc::Status Survey(grpc::ServerContext*, const api::Names*, api::Census* census) override {
    census->add_pools();
    census->add_guests()->add_shares()->set_pool(1);
    return {};
  }

 private:
  std::atomic<int> questions_;
  const std::string host_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_ =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_)
          .RegisterService(this)
          .BuildAndStart();
};

TEST_F(RemainsTest, AHostIsNotEmptyWhileVmsAreOnTheirWayToIt) {
  const UnreliableAgent agent(0, "b");
  const auto look = [&] {
    return must(look_for_remains(client_, client_.agent("b", agent.address())));
  };
  const Remains before = look();
  EXPECT_THAT(before.migrations, ElementsAre("m1"));
  EXPECT_FALSE(before.empty);
  must(registry_.decide(a_, "m1", Outcome::kAbort));
  EXPECT_TRUE(look().empty);
}

TEST_F(RemainsTest, NoOtherAgentCanCallAHostEmpty) {
  const UnreliableAgent agent(0, "b");
  EXPECT_THAT(client_.agent("a", agent.address()).check_empty(),
              FailsWith(Code::kUnavailable, "host b answers"));
}

class UnreliableSourceTest : public RemainsTest {
 protected:
  UnreliableSourceTest() {
    must(registry_.decide(b_, "m1", Outcome::kCommit));
    must(registry_.list_arrivals(b_, move_, std::vector<std::string>{"vm0"}));
    must(registry_.give_word(b_, "m1", word_of({"vm0"})));
  }

  AgentClient serve_as_a(const UnreliableAgent& agent) {
    must(registry_.sign_off(a_));
    a_ = must(registry_.register_host(host_at("a", agent.address())));
    return {"a", agent.address(),
            grpc::CreateChannel(agent.address(), grpc::InsecureChannelCredentials())};
  }
};

TEST_F(UnreliableSourceTest, VmsThatHaveMovedAreNotLeftBehindByASourceThatHearsOfItLate) {
  for (const int questions : {1, 2, 3}) {
    UnreliableAgent agent(questions);
    EXPECT_THAT(must(look_for_remains(client_, serve_as_a(agent))).vms, ElementsAre());
  }
}

TEST_F(UnreliableSourceTest, ASourceThatKeepsItsCopiesIsNotKnownToBeEmpty) {
  UnreliableAgent agent(1000);
  EXPECT_THAT(look_for_remains(client_, serve_as_a(agent)),
              FailsWith(Code::kUnavailable, "yet to free"));
}

TEST_F(UnreliableSourceTest, ACensusWithAShareOfNoPoolIsAnError) {
  UnreliableAgent agent(0);
  EXPECT_THAT(serve_as_a(agent).survey({}), FailsWith(Code::kInternal, "pool 1"));
}

}  // namespace
}  // namespace caravan

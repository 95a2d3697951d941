// The client against scripted agents, for the moments that are hard to catch on a real cluster.

#include "control/client/client.h"

#include <grpcpp/server_builder.h>

#include <atomic>
#include <climits>
#include <mutex>

#include "base/testing.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/retirement.h"
#include "control/client/templates.h"
#include "control/client/unsettled.h"
#include "control/client/vms.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

struct Script {
  std::vector<std::string> vms;
  std::vector<api::Migration> statuses;  // Reported once, to whoever watches.
  std::function<void()> before_listing;
  bool silent = false;
  api::Vm::State state = api::Vm::RUNNING;  // Of all its VMs.
  grpc::Status check_of_deletion;
  grpc::Status deletion;
  api::VmOrder last_deletion;
  grpc::Status pause;
  std::string busy;  // No order can be undone for this VM.
  std::map<uint64_t, api::Vm::State> before_order;
};

class ScriptedAgent : public api::Agent::Service {
 public:
  ScriptedAgent(const std::string& name, Registry& registry) {
    int port = 0;
    server = grpc::ServerBuilder()
                 .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                 .RegisterService(this)
                 .BuildAndStart();
    records::Host record;
    record.set_name(name);
    record.set_api_address(fmt::format("127.0.0.1:{}", port));
    self = must(registry.register_host(record));
  }

  ~ScriptedAgent() override { server->Shutdown(); }

  // Locked for as long as the result lives. A call on a socket orders the test's thread and the
  // server's, but ThreadSanitizer cannot see that.
  auto script() {
    struct Locked {
      Script* operator->() const { return script; }
      std::lock_guard<std::mutex> lock;
      Script* script;
    };
    return Locked{std::lock_guard(mutex_), &script_};
  }

  grpc::Status GetHost(grpc::ServerContext*, const api::Empty*, api::Host* host) override {
    host->set_name(self.host);
    host->set_pid(1);
    host->add_templates()->set_name("base");
    return {};
  }
  grpc::Status ListVms(grpc::ServerContext*, const api::Names*, api::VmList* list) override {
    const auto before_listing = script()->before_listing;
    if (before_listing) before_listing();
    const auto locked = script();
    if (locked->silent) return {grpc::UNAVAILABLE, "gone"};
    for (const std::string& name : locked->vms) list->add_vms()->set_name(name);
    for (api::Vm& vm : *list->mutable_vms()) vm.set_state(locked->state);
    return {};
  }
  grpc::Status DeleteVms(grpc::ServerContext*, const api::VmOrder* order, api::Empty*) override {
    const auto locked = script();
    locked->last_deletion = *order;
    if (locked->deletion.ok()) locked->vms.clear();
    return locked->deletion;
  }
  grpc::Status PauseVms(grpc::ServerContext*, const api::VmOrder* order, api::VmList*) override {
    const auto locked = script();
    if (locked->pause.ok())
      locked->before_order[order->id()] = std::exchange(locked->state, api::Vm::PAUSED);
    return locked->pause;
  }
  grpc::Status UndoOrder(grpc::ServerContext*, const api::VmOrder* order, api::Empty*) override {
    const auto locked = script();
    if (std::ranges::count(order->names(), locked->busy) > 0)
      return {grpc::FAILED_PRECONDITION, "it is busy"};
    locked->state = locked->before_order.at(order->id());
    return {};
  }
  grpc::Status ReviveVm(grpc::ServerContext*, const api::ReviveVmRequest*, api::Empty*) override {
    return {};
  }
  grpc::Status CheckDeletion(grpc::ServerContext*, const api::Names*, api::Empty*) override {
    return script()->check_of_deletion;
  }
  grpc::Status WatchMigration(grpc::ServerContext*, const api::Name*,
                              grpc::ServerWriter<api::Migration>* watcher) override {
    const auto statuses = std::exchange(script()->statuses, {});
    for (const api::Migration& status : statuses) watcher->Write(status);
    return {grpc::UNAVAILABLE, "gone"};
  }

  grpc::Status StartMigration(grpc::ServerContext* context, const api::StartMigrationRequest*,
                              api::Migration*) override {
    context->TryCancel();  // The reply is lost.
    return {};
  }

  size_t vms_left() { return script()->vms.size(); }

  Incarnation self;
  std::unique_ptr<grpc::Server> server;

 private:
  std::mutex mutex_;
  Script script_;
};

// An etcd that can be made to stop answering.
class FallibleStore : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    if (answers_left-- <= 0) return error(Code::kUnavailable, "etcd did not answer");
    return store_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

  std::atomic<int> answers_left = INT_MAX;

 private:
  MemoryStore store_;
};

class ClientTest : public testing::Test {
 protected:
  records::Vm add_vm(ScriptedAgent& agent, const std::string& name, uint64_t uid = 1) {
    records::Vm vm;
    vm.set_name(name);
    vm.set_host(agent.self.host);
    vm.set_uid(uid);
    must(registry_.add_vms(agent.self, {&vm, 1}));
    agent.script()->vms.push_back(name);
    return vm;
  }

  // Of a new VM, "web", from a to b.
  api::Migration open_migration() {
    *move_.add_vms() = add_vm(a_, "web");
    api::Migration& status = *move_.mutable_status();
    status.set_id("m1");
    status.set_source("a");
    status.set_destination("b");
    status.add_vms("web");
    must(registry_.open_migration(a_.self, move_));
    return status;
  }

  void switch_off(ScriptedAgent& agent) {
    agent.server->Shutdown();
    must(registry_.sign_off(agent.self));
  }

  // The source takes "web" back after a commit, and dies before it can give its word.
  void take_back_and_die() {
    open_migration();
    must(registry_.decide(b_.self, "m1", Outcome::kCommit));
    must(registry_.list_arrivals(a_.self, move_, {}));
    must(registry_.take_back(a_.self, move_, std::vector<std::string>{"web"}));
    switch_off(a_);
  }

  const std::shared_ptr<FallibleStore> store_ = std::make_shared<FallibleStore>();
  Client client_{store_, nullptr};
  Registry& registry_ = client_.registry();
  ScriptedAgent a_{"a", registry_};
  ScriptedAgent b_{"b", registry_};
  records::Migration move_;
};

TEST_F(ClientTest, ListsTheTemplatesOfAHostThatAnswersThoughEtcdHasNoSignOfIt) {
  must(registry_.sign_off(b_.self));
  EXPECT_EQ(must(list_templates(client_)).templates.size(), 2);
}

TEST_F(ClientTest, ListsWhatItCanWhenAHostIsDown) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  must(registry_.cordon("b", "ada"));
  a_.server->Shutdown();

  const auto hosts = must(list_hosts(client_));
  EXPECT_EQ(hosts.at(0).state(), api::Host::UNREACHABLE);
  EXPECT_EQ(hosts.at(1).state(), api::Host::CORDONED);
  const auto vms = must(list_vms(client_));
  EXPECT_EQ(vms.at(0).state(), api::Vm::UNKNOWN);
  EXPECT_EQ(vms.at(1).state(), api::Vm::RUNNING);
}

TEST_F(ClientTest, FindsAVmThatMovesWhileItIsLookedUp) {
  open_migration();
  a_.script()->before_listing = [&] {
    must(registry_.decide(b_.self, "m1", Outcome::kCommit));
    std::swap(a_.script()->vms, b_.script()->vms);
  };
  const api::Vm vm = must(show_vms(client_, {"web"})).at(0);
  EXPECT_EQ(vm.state(), api::Vm::RUNNING);
  EXPECT_EQ(vm.host(), "b");
}

TEST_F(ClientTest, DeletesNothingUnlessItCanDeleteAll) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  a_.server->Shutdown();
  EXPECT_THAT(delete_vms(client_, {"web", "typo"}, false), FailsWith(Code::kNotFound, "typo"));
  EXPECT_THAT(delete_vms(client_, {"web", "db"}, false), FailsWith(Code::kUnavailable, "--force"));
  EXPECT_EQ(b_.vms_left(), 1);

  must(delete_vms(client_, {"web", "db"}, true));
  EXPECT_EQ(b_.vms_left(), 0);
  EXPECT_THAT(registry_.vm("db"), FailsWith(Code::kNotFound, "db"));
}

TEST_F(ClientTest, ADeletionIsForTheVmsThatItHasFound) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  EXPECT_THAT(delete_vms(client_, {"db"}, false, {{"db", 2}}), FailsWith(Code::kNotFound, "anew"));
  must(delete_vms(client_, {"web", "db"}, false));
  EXPECT_THAT(a_.script()->last_deletion.uids(), testing::ElementsAre(testing::Pair("db", 1)));
  EXPECT_TRUE(a_.script()->last_deletion.if_present());

  add_vm(b_, "cache", 3);  // The uid of a deleted VM is never recorded again.
  must(delete_vms(client_, {"cache"}, false));
  EXPECT_THAT(b_.script()->last_deletion.uids(), testing::ElementsAre(testing::Pair("cache", 3)));
  EXPECT_FALSE(b_.script()->last_deletion.if_present());  // It may have moved.
}

TEST_F(ClientTest, DeletesNothingIfOneHostWouldRefuse) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  const grpc::Status busy(grpc::FAILED_PRECONDITION, "VM web is being dumped");
  b_.script()->check_of_deletion = busy;
  b_.script()->deletion = busy;
  EXPECT_THAT(delete_vms(client_, {"web", "db"}, false),
              FailsWith(Code::kFailedPrecondition, "dumped"));
  EXPECT_EQ(a_.vms_left(), 1);
}

TEST_F(ClientTest, ADeletionStandsIfAHostFailsAfterAll) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  b_.script()->deletion = {grpc::UNAVAILABLE, "gone"};
  EXPECT_THAT(must(delete_vms(client_, {"web", "db"}, false)), testing::ElementsAre("web"));
  EXPECT_EQ(a_.vms_left(), 0);
  EXPECT_THAT(must(registry_.vms()), testing::IsEmpty());
  EXPECT_EQ(must(registry_.tombstones_of("b")).size(), 1);
}

TEST_F(ClientTest, ADeletionIsOfAllOrNoneWheneverEtcdFails) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  size_t left = 2;
  for (int answers = 0; left > 0; ++answers) {
    store_->answers_left = answers;
    const Status outcome = delete_vms(client_, {"web", "db"}, false).status();
    store_->answers_left = INT_MAX;
    left = must(registry_.vms()).size();
    ASSERT_NE(left, 1);
    if (left > 0) {
      ASSERT_FALSE(outcome.ok());
      ASSERT_EQ(a_.vms_left() + b_.vms_left(), 2);
    } else if (!outcome.ok()) {
      EXPECT_THAT(outcome, FailsWith(Code::kUnavailable, "may have been deleted"));
    }
  }
}

TEST_F(ClientTest, APauseThatOneHostFailsIsUndoneOnTheOthers) {
  add_vm(a_, "db");
  add_vm(b_, "web");
  b_.script()->pause = {grpc::FAILED_PRECONDITION, "VM web is being dumped"};
  EXPECT_THAT(pause_vms(client_, {"web", "db"}), FailsWith(Code::kFailedPrecondition, "dumped"));
  EXPECT_EQ(a_.script()->state, api::Vm::RUNNING);

  b_.script()->pause = {grpc::UNAVAILABLE, "gone"};
  EXPECT_THAT(pause_vms(client_, {"web", "db"}),
              FailsWith(Code::kUnavailable, "; web may have been paused"));
  EXPECT_EQ(a_.script()->state, api::Vm::RUNNING);

  a_.script()->state = api::Vm::PAUSED;  // That is not this command's to undo.
  EXPECT_FALSE(pause_vms(client_, {"web", "db"}).ok());
  EXPECT_EQ(a_.script()->state, api::Vm::PAUSED);
}

TEST_F(ClientTest, APauseIsUndoneThoughAnotherVmOfTheHostHasBecomeBusy) {
  add_vm(a_, "db");
  add_vm(a_, "cache");
  add_vm(b_, "web");
  a_.script()->busy = "cache";
  b_.script()->pause = {grpc::FAILED_PRECONDITION, "VM web is being dumped"};
  EXPECT_THAT(pause_vms(client_, {"web", "db", "cache"}),
              FailsWith(Code::kUnavailable, "; cache may have been paused"));
  EXPECT_EQ(a_.script()->state, api::Vm::RUNNING);
}

TEST_F(ClientTest, ACopyThatGoesIntoQuarantineDuringItsRevivalIsNotRun) {
  add_vm(a_, "web");
  b_.script()->vms = {"web"};
  a_.script()->before_listing = [&] { b_.script()->state = api::Vm::UNKNOWN; };
  EXPECT_THAT(revive_vm(client_, "web", "b", /*force=*/true),
              FailsWith(Code::kFailedPrecondition, "no copy of web in quarantine"));
}

TEST_F(ClientTest, ForceFollowsAVmThatMovesBeforeItsRecordIsRemoved) {
  open_migration();
  a_.script()->silent = true;
  std::atomic<int> looks = 0;
  a_.script()->before_listing = [&] {
    if (++looks < 2) return;
    must(registry_.decide(b_.self, "m1", Outcome::kCommit));
    std::swap(a_.script()->vms, b_.script()->vms);
  };
  must(delete_vms(client_, {"web"}, true));
  EXPECT_EQ(looks, 2);
  EXPECT_EQ(b_.vms_left(), 0);
}

TEST_F(ClientTest, AndDeletesNothingIfItsNewHostRefuses) {
  open_migration();
  add_vm(a_, "db");
  a_.script()->silent = true;
  const grpc::Status busy(grpc::FAILED_PRECONDITION, "VM web is being dumped");
  b_.script()->check_of_deletion = busy;
  b_.script()->deletion = busy;
  std::atomic<int> looks = 0;
  a_.script()->before_listing = [&] {
    if (++looks != 2) return;
    must(registry_.decide(b_.self, "m1", Outcome::kCommit));
    b_.script()->vms = {"web"};
  };
  EXPECT_THAT(delete_vms(client_, {"web", "db"}, true),
              FailsWith(Code::kFailedPrecondition, "dumped"));
  EXPECT_EQ(must(registry_.vms()).size(), 2);
}

TEST_F(ClientTest, AnAgentsWordsCannotSteerATerminal) {
  const AgentClient agent = must(client_.agent("a"));
  a_.script()->vms = {"\x1b[2J"};
  EXPECT_EQ(must(agent.list_vms()).at(0).name(), "?[2J");

  api::Migration sent;
  sent.set_state(static_cast<api::Migration::State>(99));
  sent.set_reason("\x1b[2J");
  a_.script()->statuses = {sent};
  std::string reason;
  must(agent.sample_migration("m1", [&](const api::Migration& status) {
    reason = status.reason();
    return true;
  }));
  EXPECT_EQ(reason, "?[2J");
}

TEST_F(ClientTest, AVmIsNotLostWhileItsSourceMayHaveACopy) {
  api::Migration status = open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::UNKNOWN);
  must(registry_.list_arrivals(b_.self, move_, {}));
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::UNKNOWN);
  status.set_state(api::Migration::ABORTED);
  must(registry_.close_migration(status, /*overwrite=*/true));
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::LOST);
}

TEST_F(ClientTest, AVmIsNotLostWhenItsOwnerComesBackEmptyBetweenTwoLooks) {
  open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  std::atomic<int> looks = 0;
  b_.script()->before_listing = [&] { b_.script()->silent = ++looks == 1; };
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::UNKNOWN);
}

TEST_F(ClientTest, AVmIsNotLostWhenItMovesDuringTheSecondLook) {
  api::Migration status = open_migration();
  std::atomic<int> looks = 0;
  a_.script()->before_listing = [&] {
    a_.script()->silent = ++looks == 1;
    if (looks == 1) return;
    must(registry_.decide(b_.self, "m1", Outcome::kCommit));
    status.set_state(api::Migration::COMMITTED);
    must(registry_.close_migration(status, /*overwrite=*/true));
    std::swap(a_.script()->vms, b_.script()->vms);
  };
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::RUNNING);
}

TEST_F(ClientTest, ADeadSourceIsNotDeletedWhileItsDestinationHasCopiesInQuarantine) {
  take_back_and_die();
  b_.script()->vms = {"web"};
  b_.script()->state = api::Vm::UNKNOWN;
  EXPECT_THAT(delete_host(client_, "a", /*force=*/true),
              FailsWith(Code::kFailedPrecondition, "may hold the only copies"));
  EXPECT_EQ(must(registry_.vm("web")).host(), "a");
}

TEST_F(ClientTest, ADeletedHostsVmsPassToASilentPeerThatMayHaveTheOnlyCopies) {
  take_back_and_die();
  switch_off(b_);
  EXPECT_THAT(must(delete_host(client_, "a", /*force=*/true)).vms, testing::IsEmpty());
  EXPECT_EQ(must(registry_.vm("web")).host(), "b");
  EXPECT_THAT(must(delete_host(client_, "b", /*force=*/true)).vms, testing::ElementsAre("web"));
}

TEST_F(ClientTest, DeletingADeadSourceEndsAMigrationOfWhichItsDestinationHasNothing) {
  open_migration();
  switch_off(a_);
  must(delete_host(client_, "a", /*force=*/true));
  EXPECT_THAT(must(registry_.open_migrations_of("b")), testing::IsEmpty());
}

TEST_F(ClientTest, DeletingADeadSourceDoesNotChangeTheEndThatItReported) {
  api::Migration status = open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  must(registry_.list_arrivals(b_.self, move_, std::vector<std::string>{"web"}));
  status.set_state(api::Migration::COMMITTED);
  status.add_committed_vms("web");
  status.add_quarantined_vms("web");
  must(registry_.record_ending(a_.self, status));
  records::Word refusal;
  refusal.add_refused("web");
  must(registry_.give_word(b_.self, "m1", refusal));
  switch_off(a_);

  must(delete_host(client_, "a", /*force=*/true));
  const api::Migration closed = must(show_migration(client_, "m1"));
  EXPECT_EQ(closed.state(), api::Migration::COMMITTED);
  EXPECT_THAT(closed.committed_vms(), testing::ElementsAre("web"));
  EXPECT_THAT(closed.quarantined_vms(), testing::IsEmpty());
  EXPECT_THAT(closed.resolved_vms(), testing::ElementsAre("web"));
}

TEST_F(ClientTest, NorDoesItIfAVmInQuarantineHasBeenDeleted) {
  api::Migration status = open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  must(registry_.list_arrivals(b_.self, move_, std::vector<std::string>{"web"}));
  status.set_state(api::Migration::COMMITTED);
  status.add_committed_vms("web");
  must(registry_.record_ending(a_.self, status));  // As it is once the source has freed that copy.
  switch_off(a_);
  switch_off(b_);

  must(delete_host(client_, "a", /*force=*/true));
  must(delete_host(client_, "b", /*force=*/true));
  const api::Migration closed = must(show_migration(client_, "m1"));
  EXPECT_EQ(closed.state(), api::Migration::COMMITTED);
  EXPECT_THAT(closed.committed_vms(), testing::ElementsAre("web"));
}

TEST_F(ClientTest, DeletingADeadSourceAbortsNoMigrationWhoseVmsRunOnTheDestination) {
  open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  must(registry_.list_arrivals(b_.self, move_, std::vector<std::string>{"web"}));
  b_.script()->vms = {"web"};  // Its word has not reached etcd.
  switch_off(a_);

  must(delete_host(client_, "a", /*force=*/true));
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::UNCONFIRMED);
  records::Word word;
  word.add_alive("web");
  must(registry_.give_word(b_.self, "m1", word));
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::COMMITTED);
}

TEST_F(ClientTest, AVmIsLostIfItsSourceIsDeletedAndItsDestinationComesBackWithoutIt) {
  open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  must(registry_.list_arrivals(b_.self, move_, std::vector<std::string>{"web"}));
  switch_off(a_);
  switch_off(b_);
  must(delete_host(client_, "a", /*force=*/true));

  ScriptedAgent again("b", registry_);
  must(registry_.give_word(again.self, "m1", records::Word()));
  EXPECT_EQ(must(list_vms(client_)).at(0).state(), api::Vm::LOST);
  const api::Migration end = must(show_migration(client_, "m1"));
  EXPECT_EQ(end.state(), api::Migration::COMMITTED);
  EXPECT_THAT(end.missing_vms(), testing::ElementsAre("web"));

  // An agent of an earlier release leaves the record open, and that holds nothing up.
  switch_off(again);
  must(delete_vms(client_, {"web"}, /*force=*/true));
  must(delete_host(client_, "b", /*force=*/false));
  EXPECT_EQ(must(show_migration(client_, "m1")).DebugString(), end.DebugString());
}

TEST_F(ClientTest, DoesNotBlameAHostForTheSilenceOfEtcd) {
  add_vm(a_, "web");
  store_->answers_left = 1;
  EXPECT_THAT(list_vms(client_).status(), FailsWith(Code::kUnavailable, "etcd did not answer"));
}

TEST_F(ClientTest, DoesNotCallAVmCommittedThatTheDestinationsWordLeftOut) {
  open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kCommit));
  must(registry_.list_arrivals(b_.self, move_, std::vector<std::string>{"web"}));
  must(registry_.give_word(b_.self, "m1", {}));
  const api::Migration status = must(show_migration(client_, "m1"));
  EXPECT_EQ(status.state(), api::Migration::UNCONFIRMED);
  EXPECT_THAT(status.committed_vms(), testing::IsEmpty());
  EXPECT_THAT(status.reason(), testing::HasSubstr("b has said that it does not have web"));
}

TEST_F(ClientTest, AnEndIsNotTakenBackByASourceThatHasYetToLearnOfIt) {
  api::Migration status = open_migration();
  must(registry_.decide(b_.self, "m1", Outcome::kAbort));
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::ABORTED);
  status.set_state(api::Migration::COMMITTING);
  a_.script()->statuses = {status};
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::ABORTED);
}

TEST_F(ClientTest, AnAbortThatWasShownIsListedThoughOnlyItsSourceKnewOfIt) {
  api::Migration status = open_migration();
  status.set_state(api::Migration::ABORTED);
  a_.script()->statuses = {status};
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::ABORTED);
  switch_off(a_);
  EXPECT_EQ(must(list_migrations(client_, {})).at(0).state(), api::Migration::ABORTED);
}

TEST_F(ClientTest, AMigrationIsUnknownWhileNeitherItsSourceNorEtcdCanTell) {
  open_migration();
  switch_off(a_);
  EXPECT_EQ(must(list_migrations(client_, {})).at(0).state(), api::Migration::UNKNOWN);
  EXPECT_EQ(must(show_migration(client_, "m1")).state(), api::Migration::UNKNOWN);
  must(registry_.decide(b_.self, "m1", Outcome::kAbort));
  EXPECT_EQ(must(list_migrations(client_, {})).at(0).state(), api::Migration::ABORTED);
}

TEST_F(ClientTest, ARefusalThatWasWatchedIsListedThoughOnlyItsSourceKnewOfIt) {
  const api::Migration started = open_migration();
  api::Migration status = started;
  status.set_state(api::Migration::REFUSED);
  a_.script()->statuses = {status};
  must(watch_migration(client_, started, [](const api::Migration&) { return true; }));
  switch_off(a_);
  EXPECT_EQ(must(list_migrations(client_, {})).at(0).state(), api::Migration::REFUSED);
}

TEST_F(ClientTest, AStartIsUnsettledOnlyIfItMayHaveBeenSent) {
  EXPECT_TRUE(is_unsettled(must(client_.agent("a")).start_migration({}).status()));
  b_.server->Shutdown();
  const Status unsent = must(client_.agent("b")).start_migration({}).status();
  EXPECT_THAT(unsent, FailsWith(Code::kUnavailable, "does not answer"));
  EXPECT_FALSE(is_unsettled(unsent));
}

TEST_F(ClientTest, LearnsTheOutcomeFromTheRegistryWhenTheSourceDies) {
  const api::Migration started = open_migration();
  api::Migration committing = started;
  committing.set_state(api::Migration::COMMITTING);
  committing.set_wire_bytes(7);
  a_.script()->statuses = {committing};

  const std::vector<std::string> arrived = {"web"};
  records::Word word;
  word.add_alive("web");
  int steps = 0;
  const api::Migration last =
      must(watch_migration(client_, started, [&](const api::Migration& status) {
        if (!status.reason().empty()) must(registry_.decide(b_.self, "m1", Outcome::kCommit));
        if (status.state() != api::Migration::UNCONFIRMED) return true;
        EXPECT_EQ(status.committed_vms_size(), 0);
        if (++steps == 1) must(registry_.list_arrivals(b_.self, move_, arrived));
        if (steps == 2) must(registry_.give_word(b_.self, "m1", word));
        return true;
      }));
  EXPECT_EQ(steps, 2);
  EXPECT_EQ(last.state(), api::Migration::COMMITTED);
  EXPECT_TRUE(must(registry_.migration("m1")).arrivals.has_value());
  EXPECT_EQ(last.wire_bytes(), 7);
  EXPECT_THAT(last.unknown_figures(), testing::Contains("wire_bytes"));
  EXPECT_THAT(last.unknown_figures(), testing::Contains("seconds"));
  EXPECT_THAT(last.committed_vms(), testing::ElementsAre("web"));
}

}  // namespace
}  // namespace caravan

#include "registry/permissions.h"

#include <atomic>
#include <thread>

#include "registry/events.h"
#include "registry/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using Role = Principal::Role;

// Holds a host to its permissions in nested transactions too, as etcd 3.4.23 does not.
class StrictStore final : public Store {
 public:
  StrictStore(std::shared_ptr<Store> store, const std::string& host) : store_(std::move(store)) {
    permissions_.push_back(permission_of_host(host));
  }

  Result<Reply> transact(const Transaction& transaction) override {
    if (!allows(transaction)) return error(Code::kPermissionDenied, "permission denied");
    return store_->transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override { return store_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }

 private:
  bool allows(const KeyRange& range, bool write) const {
    return std::ranges::any_of(permissions_, [&](const Permission& given) {
      return given.range.begin <= range.begin && range.end <= given.range.end &&
             (given.writable || !write);
    });
  }

  bool allows(const Transaction& transaction) const {
    const auto may_read = [&](const auto& step) { return allows(step.range, false); };
    const auto may_write = [&](const Write& step) {
      return allows(KeyRange::only(step.key), true);
    };
    return std::ranges::all_of(transaction.conditions, may_read) &&
           std::ranges::all_of(transaction.reads, may_read) &&
           std::ranges::all_of(transaction.writes, may_write) &&
           std::ranges::all_of(transaction.parts, [&](const auto& part) { return allows(part); });
  }

  std::shared_ptr<Store> store_;
  std::vector<Permission> permissions_ = permissions_of_every_host();
};

TEST(Permissions, AllowWhatAgentsDoAndNothingToAnotherHost) {
  const auto store = std::make_shared<MemoryStore>();
  Registry as_a(std::make_shared<StrictStore>(store, "a"));
  Registry as_b(std::make_shared<StrictStore>(store, "a-2"));
  const Incarnation a = must(as_a.register_host(host_at("a", "192.0.2.1:7400")));
  const Incarnation b = must(as_b.register_host(host_at("a-2", "192.0.2.2:7400")));
  must(as_a.hold_ports(a, "192.0.2.1", 1min, [](auto&) { return PortBlocks{{16384}}; }));
  records::Template web;
  web.set_name("web");
  web.set_pages(1);
  must(as_a.hold_template(a, web));
  must(as_b.hold_template(b, web));
  must(as_a.drop_template(a, "web"));

  const std::vector<records::Vm> vms = group_on(a, 200);
  const records::Migration move = move_of(vms, "m1", b);
  must(as_a.add_vms(a, vms));
  must(as_a.cordon("a", "ada"));
  must(as_a.open_migration(a, move));
  must(as_a.record_leave(a, move, 0));
  must(as_a.settle_attempt(a, move, Outcome::kAbort, "", 0));
  must(as_a.record_leave(a, move, 1));
  ASSERT_EQ(must(as_b.settle_attempt(b, move, Outcome::kCommit, "", 1)), Outcome::kCommit);
  must(as_a.list_arrivals(a, move, {}));
  const std::vector<records::Vm> back = must(as_a.take_back(a, move, {&vms[0].name(), 1}));
  must(as_a.give_word(a, "m1", word_of({vms[0].name()})));
  must(as_b.list_arrivals(b, move, {}));
  must(as_b.close_migration(move.status(), /*overwrite=*/false));
  must(as_a.expire_migrations(a, 1, [](const std::string&) { return false; }));
  must(as_b.expire_migrations(b, 1, [](const std::string&) { return false; }));
  must(as_a.tombstone_vms(back));
  must(as_a.clear_tombstones("a", must(as_a.tombstones_of("a"))));

  must(as_a.notices_for("a"));
  StrictStore store_of_a(store, "a");
  std::array events{event_of("a", {"agent-started"}), event_of("b", {.hosts = {"b"}})};
  events[0].set_time_unix_ms(1);
  must(record_events(store_of_a, events));
  must(expire_events(store_of_a, "a", 1h));
  EXPECT_EQ(must(EventReader(store_of_a, {}).next()).size(), 1);

  const auto denied = FailsWith(Code::kPermissionDenied, "denied");
  EXPECT_THAT(as_a.tombstone_vms(must(as_b.vms_on(b.host))), denied);
  EXPECT_THAT(as_a.cordon(b.host, "a"), denied);
  EXPECT_THAT(as_a.drop_template(b, "web"), denied);
  EXPECT_THAT(as_a.publish_figures(b, {}), denied);
  EXPECT_THAT(store_of_a.transact({.writes = {Write::erase(keys::revocations())}}), denied);
}

class SecuredEtcd : public testing::Test {
 protected:
  // Gives the hosts that are new.
  Result<std::vector<std::string>> secure(const std::set<std::string>& hosts,
                                          std::set<Principal> others = {}) {
    for (const std::string& host : hosts) others.insert({Role::kHost, host});
    std::set<EtcdUser> users;
    for (const Principal& holder : others) users.insert(EtcdUser::of(holder, 0));
    ASSIGN_OR_RETURN(const auto added, secure_etcd(etcd_.urls(), authority_.of_operator(), users));
    return hosts_among(added);
  }

  TestAuthority authority_;
  TestEtcd etcd_{1, &authority_};
  std::shared_ptr<Store> as_a_ = must(connect_to_etcd(etcd_.urls(), authority_.of_host("a")));
};

TEST_F(SecuredEtcd, AdmitsEachHostOnceAndNoneUnderAnOperatorsName) {
  must(secure({}, {{Role::kOperator, "ada"}}));
  EXPECT_THAT(Registry(as_a_).hosts(), FailsWith(Code::kUnavailable, "caravan etcd secure"));
  EXPECT_THAT(must(secure({"a"})), ElementsAre("a"));
  EXPECT_THAT(must(secure({"a", "b"})), ElementsAre("b"));
  must(Registry(as_a_).register_host(host_at("a", "192.0.2.1:7400")));

  for (const char* name : {"ada", "operator", "root"}) {
    EXPECT_THAT(secure({name}), FailsWith(Code::kInvalidArgument, "etcd cannot tell"));
  }
  EXPECT_THAT(secure({}, {{Role::kViewer, "a"}}),
              FailsWith(Code::kInvalidArgument, "etcd cannot tell"));
}

TEST_F(SecuredEtcd, AViewerMayWriteNoKey) {
  must(secure({}, {{Role::kViewer, "noc"}}));
  const auto viewer = must(connect_to_etcd(etcd_.urls(), authority_.of_viewer("noc")));
  must(viewer->glance({KeyRange::under(keys::all())}));
  EXPECT_FALSE(viewer->transact({.writes = {{keys::unused(), "filler"}}}).ok());
}

TEST_F(SecuredEtcd, AdmittingHostsFailsNoRequestOfThoseThatRun) {
  must(secure({"a"}));
  std::atomic<bool> done = false;
  std::vector<std::jthread> agents;
  for (int i = 0; i < 4; ++i) {
    agents.emplace_back([&] {
      Status status;
      while (!done && status.ok()) status = as_a_->read({KeyRange::under(keys::vm())}).status();
      EXPECT_EQ(status, ok());
    });
  }
  std::set<std::string> hosts;
  for (int i = 0; i < 20; ++i) hosts.insert(fmt::format("h{}", i));
  EXPECT_EQ(secure(hosts).status(), ok());
  done = true;
}

}  // namespace
}  // namespace caravan

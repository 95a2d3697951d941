#include "registry/store/etcd_store.h"

#include "registry/calls/hosts_service.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

Status put(Store& store) { return store.transact({.writes = {{"k", "v"}}}).status(); }

TEST(EtcdStoreTest, RefusesWhatIsNotAUrl) {
  for (const char* urls : {"", "127.0.0.1:2379", "ftp://a:1", "http://a", "http://:1", "http://a:x",
                           "http://a:65536", "http://a:1,"}) {
    EXPECT_THAT(connect_to_etcd(urls, nullptr),
                FailsWith(Code::kInvalidArgument, "is not an etcd URL"))
        << urls;
  }
}

TEST(EtcdStoreTest, FindsAMemberByName) {
  const TestEtcd etcd;
  const std::string port = etcd.urls().substr(etcd.urls().rfind(':'));
  must(put(*must(connect_to_etcd("http://localhost" + port + "/", nullptr))));
}

TEST(EtcdStoreTest, WorksOverMutualTls) {
  const TestAuthority authority;
  const TestEtcd etcd(1, &authority);
  HostRegistry agent("a", must(connect_as_host(etcd.urls(), authority.of_host("a"), 0)));
  must(agent.register_host(host_at("a", "192.0.2.1:1")));
  must(agent.sync());

  const TestAuthority other;
  for (const Security& credentials :
       {authority.trusted_by(other.of_operator()), other.trusted_by(authority.of_operator())}) {
    EXPECT_THAT(put(*must(connect_to_etcd(etcd.urls(), credentials))),
                FailsWith(Code::kUnavailable, etcd.urls()));
  }
}

TEST(EtcdStoreTest, AViewerReadsMoreRangesThanOneTransactionHolds) {
  const TestAuthority authority;
  const TestEtcd etcd(1, &authority);
  std::vector<KeyRange> ranges;
  std::vector<Transaction> writes;
  for (int i = 0; i < 300; ++i) {
    ranges.push_back(KeyRange::only(fmt::format("/caravan/labels/{}", i)));
    writes.push_back({.writes = {{ranges.back().begin, "v"}}});
  }
  Transaction all;
  all.add_parts(std::move(writes));
  must(etcd.connect()->transact(all));
  const auto viewer = must(connect_to_etcd(etcd.urls(), authority.of_viewer("noc")));
  EXPECT_EQ(must(viewer->read(ranges)).entries.size(), 300);
  EXPECT_THAT(viewer->transact(all), FailsWith(Code::kPermissionDenied, "viewer 'noc'"));
}

TEST(EtcdStoreTest, NamesASilentEtcdAndRecoversWithIt) {
  const TestEtcd etcd;
  const auto store = etcd.connect();
  must(put(*store));
  etcd.signal(0, SIGSTOP);
  EXPECT_THAT(put(*store), FailsWith(Code::kUnavailable, "etcd at " + etcd.urls()));
  etcd.signal(0, SIGCONT);
  must(put(*store));
}

// Three members, of which some get a signal.
class EtcdFailoverTest : public testing::TestWithParam<int> {
 protected:
  TestEtcd etcd_{3};
};
INSTANTIATE_TEST_SUITE_P(, EtcdFailoverTest, testing::Values(SIGKILL, SIGSTOP),
                         [](const auto& info) {
                           return info.param == SIGKILL ? "Killed" : "Frozen";
                         });

TEST_P(EtcdFailoverTest, LosingTheMemberInUseFailsNoCall) {
  const size_t follower = (etcd_.leader() + 1) % 3;
  Registry registry(etcd_.connect(follower));
  const Incarnation a = must(registry.register_host(host_at("a", "192.0.2.1:1")));
  etcd_.signal(follower, GetParam());
  must(registry.keep_alive(a));
  must(registry.add_vms(a, group_on(a, 40)));
}

// An election can outlast a call, so this asks again as an agent in doubt does.
TEST_P(EtcdFailoverTest, ACommitOutlivesTheLeader) {
  const size_t leader = etcd_.leader();
  Registry registry(etcd_.connect(leader));
  const Incarnation a = must(registry.register_host(host_at("a", "192.0.2.1:1")));
  const Incarnation b = must(registry.register_host(host_at("b", "192.0.2.2:1")));
  must(registry.add_vms(a, group_on(a, 40)));
  must(registry.open_migration(a, move_of(group_on(a, 40), "m1", b)));

  etcd_.signal(leader, GetParam());
  must(TestEtcd::patiently([&] { return registry.decide(b, "m1", Outcome::kCommit).status(); }));

  etcd_.signal(leader, SIGCONT);
  Registry through_old_leader(etcd_.connect(leader));
  EXPECT_EQ(must(through_old_leader.vms_on("b")).size(), 40);
  EXPECT_EQ(must(through_old_leader.decide(a, "m1", Outcome::kAbort)), Outcome::kCommit);
}

TEST_P(EtcdFailoverTest, AMinorityDecidesNothing) {
  const size_t leader = etcd_.leader();
  etcd_.signal((leader + 1) % 3, GetParam());
  etcd_.signal((leader + 2) % 3, GetParam());
  EXPECT_THAT(Registry(etcd_.connect(leader)).decide({"a", 1}, "m1", Outcome::kAbort),
              FailsWith(Code::kUnavailable, etcd_.urls(leader)));
}

// Such a member may have missed a revocation.
TEST_P(EtcdFailoverTest, AMinorityJudgesNoCondition) {
  const size_t leader = etcd_.leader();
  etcd_.signal((leader + 1) % 3, GetParam());
  etcd_.signal((leader + 2) % 3, GetParam());
  EXPECT_FALSE(etcd_.socket(leader)->transact({{Condition::absent(KeyRange::only("k"))}}).ok());
}

}  // namespace
}  // namespace caravan

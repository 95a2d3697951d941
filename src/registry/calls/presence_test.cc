#include "registry/calls/presence.h"

#include <set>

#include "base/random.h"
#include "registry/calls/host_calls.h"
#include "registry/records/keys.h"
#include "registry/recovery/stamps.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

// Two members, in simulated time.
class PresenceTest : public testing::Test {
 protected:
  void start(const std::string& host) {
    calls::Request& request = requests_[host];
    request.set_incarnation(must(registry_.register_host(host_at(host, "192.0.2.1:1"))).number);
    request.mutable_sync()->set_sequence(0);
    figures(host).set_memory_cap_bytes(kGiB);
    member_of_[host] = 0;
  }
  api::Host& figures(const std::string& host) {
    return *requests_[host].mutable_sync()->mutable_figures();
  }

  calls::Answer deliver(const std::string& host, const calls::Request& request) {
    return must(members_.at(member_of_[host])->hear(host, request, [&](const std::string& keeper) {
      return HostCalls(store_, keeper).answer(host, request);
    }));
  }
  calls::Answer beat(const std::string& host) {
    calls::Request& request = requests_[host];
    request.mutable_sync()->set_sequence(request.sync().sequence() + 1);
    calls::Answer answer = deliver(host, request);
    if (!answer.synced().wants_inventory()) return answer;
    calls::Inventory& empty = *request.mutable_sync()->mutable_inventory();
    empty.set_taken_after(answer.synced().revision());
    answer = deliver(host, request);
    request.mutable_sync()->clear_inventory();
    request.mutable_sync()->set_inventory_digest(answer.synced().inventory_digest());
    return answer;
  }

  // Hosts that have a member beat, and must be alive throughout.
  void pass(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += Presence::kTickInterval;
      memory_->advance(Presence::kTickInterval);
      for (const int member : {0, 1}) {
        if (still_.contains(member)) continue;
        members_.at(member)->tick().IgnoreError();
        if (now_.time_since_epoch() % Beacons::kInterval != 0s) continue;
        for (const std::string& host : sending_)
          members_.at(member)->beacons().hear(hash_text(host), now_);
      }
      for (const auto& [host, member] : member_of_) {
        ASSERT_TRUE(alive(host)) << host;
        if (now_.time_since_epoch() % kAliveInterval == 0s && !still_.contains(member)) beat(host);
      }
    }
  }
  bool alive(const std::string& host) { return must(registry_.is_alive(host)); }
  Revision revision() { return must(memory_->transact({})).revision; }
  std::unique_ptr<Presence> new_member() {
    return std::make_unique<Presence>(store_, ++ids_, [this] { return now_; });
  }

  Instant now_{1h};
  uint64_t ids_ = 0;
  std::shared_ptr<MemoryStore> memory_ = std::make_shared<MemoryStore>();
  std::shared_ptr<UnrulyStore> store_ = std::make_shared<UnrulyStore>(memory_);
  Registry registry_{memory_};
  std::array<std::unique_ptr<Presence>, 2> members_ = {new_member(), new_member()};
  std::set<int> still_;
  std::set<std::string> sending_;
  std::map<std::string, calls::Request> requests_;
  std::map<std::string, int> member_of_;
};

class OneHostsPresence : public PresenceTest {
 protected:
  OneHostsPresence() {
    start("a");
    pass(9s);
  }
};

TEST_F(OneHostsPresence, AnIdleHeartbeatAsksNothingOfEtcd) {
  const Revision before = revision();
  pass(60s);
  EXPECT_EQ(revision(), before);
  const int requests = store_->requests();
  EXPECT_TRUE(beat("a").has_synced());
  EXPECT_EQ(store_->requests(), requests);
}

// Its hosts stamp their requests, and ask for their neighbours.
class FleetsPresence : public PresenceTest {
 protected:
  FleetsPresence() {
    must(open_generation(*memory_, {1, "secret", 1}));
    for (int i = 100; i < 140; ++i) join(fmt::format("h{}", i));
    hosts_that_need_etcd();
  }

  void join(const std::string& name) {
    HostRegistry& host =
        hosts_
            .try_emplace(name, name,
                         [this, name](const calls::Request& request) {
                           const auto afresh = [&](const std::string& keeper) {
                             needed_etcd_.insert(name);
                             return HostCalls(store_, keeper).answer(name, request);
                           };
                           return request.has_sync() ? members_[0]->hear(name, request, afresh)
                                                     : afresh("");
                         })
            .first->second;
    must(host.register_host(host_at(name, "192.0.2.1:1")));
  }

  // In a minute, which is long enough for each to ask.
  std::set<std::string> hosts_that_need_etcd() {
    needed_etcd_.clear();
    for (const Instant end = now_ + 1min; now_ < end; now_ += kAliveInterval) {
      must(members_[0]->tick());
      for (auto& [name, host] : hosts_) {
        calls::Sync& sync = *requests_[name].mutable_sync();
        const calls::Synced answer = must(host.sync(sync));
        sync.set_inventory_digest(answer.inventory_digest());
        sync.set_templates_reported_in(answer.revision_in());
        sync.clear_inventory();
        if (!answer.wants_inventory()) continue;
        sync.mutable_inventory()->set_taken_after(answer.revision());
        sync.mutable_inventory()->set_generation(answer.revision_in());
      }
    }
    return needed_etcd_;
  }

  std::map<std::string, HostRegistry> hosts_;
  std::set<std::string> needed_etcd_;
};

TEST_F(FleetsPresence, ANewHostIsNewsOnlyToTheFewBeforeIt) {
  join("h102a");
  const std::set<std::string> needy = hosts_that_need_etcd();
  std::set<std::string> informed = {"h102a"};
  for (auto& [name, host] : hosts_) {
    if (std::ranges::count(host.membership().memo().neighbours(), "h102a") > 0)
      informed.insert(name);
  }
  EXPECT_EQ(informed.size(), kNeighbours + 1);
  EXPECT_LE(needy.size(), 2 * kNeighbours);
}

TEST_F(FleetsPresence, AnotherMembersStartSendsNoHostToEtcd) {
  must(open_generation(*memory_, {1, "secret", 2}));
  EXPECT_THAT(hosts_that_need_etcd(), testing::IsEmpty());
  must(hosts_.at("h100").cordon("ada"));
  EXPECT_EQ(hosts_.at("h100").membership().losses(), 0);
}

TEST_F(OneHostsPresence, ASilentHostIsGivenUpAfterFiveSecondsAndMayReturn) {
  member_of_.clear();
  pass(4500ms);
  EXPECT_TRUE(alive("a"));
  pass(500ms);
  EXPECT_FALSE(alive("a"));
  beat("a");
  pass(10s);
}

TEST_F(OneHostsPresence, AMemberLeavesAloneAHostThatAnotherHears) {
  member_of_["a"] = 1;
  pass(20s);
}

TEST_F(OneHostsPresence, AHostThatDiesWithItsKeeperIsGivenUp) {
  member_of_.clear();
  still_ = {0};
  pass(8s);
  EXPECT_FALSE(alive("a"));
}

TEST_F(OneHostsPresence, MembersThatHaveStoodStillOrRestartedListenFirst) {
  for (const bool restart : {false, true}) {
    member_of_.clear();
    still_ = {0, 1};
    pass(10s);
    if (restart) members_ = {new_member(), new_member()};
    still_.clear();
    pass(4500ms);
    EXPECT_TRUE(alive("a"));
    beat("a");
    pass(10s);
  }
}

TEST_F(OneHostsPresence, ALateErasureDoesNotUndoAReturn) {
  member_of_.clear();
  store_->delay_next_write();
  pass(5s);
  beat("a");
  store_->deliver();
  EXPECT_TRUE(alive("a"));
}

TEST_F(OneHostsPresence, AChangeInEtcdReachesTheHostAfterATick) {
  must(registry_.cordon("a", "ada"));
  pass(500ms);
  EXPECT_TRUE(beat("a").synced().notices().cordoned());
  must(memory_->transact({.writes = {{keys::revocations(), "list"}}}));
  pass(500ms);
  EXPECT_EQ(beat("a").synced().notices().revocations(), "list");
  must(registry_.register_host(host_at("a", "192.0.2.1:1")));
  pass(500ms);
  EXPECT_EQ(beat("a").code(), static_cast<int>(Code::kAborted));
}

TEST_F(OneHostsPresence, NewsIsStoredAtOnceAndNoOlderHeartbeatUndoesIt) {
  const calls::Request older = requests_["a"];
  figures("a").set_vms(1);
  beat("a");
  deliver("a", older);
  EXPECT_EQ(must(registry_.host("a")).figures.vms(), 1);
}

TEST_F(OneHostsPresence, AnAgentThatIsGivenAnOldNumberAgainIsHeard) {
  must(memory_->transact({.writes = {Write::erase(keys::incarnation("a"))}}));
  start("a");
  pass(500ms);
  EXPECT_TRUE(beat("a").has_synced());
}

TEST_F(PresenceTest, ACrowdThatFallsSilentGetsHalfAMinute) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  pass(6s);
  member_of_.clear();
  pass(Presence::kCrowdsSilence - 500ms);
  EXPECT_TRUE(alive("h0"));
  pass(500ms);
  EXPECT_FALSE(alive("h0"));
}

TEST_F(PresenceTest, AMemberThatHearsTheRestWellGivesACrowdFiveSeconds) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  pass(9s);
  for (int i = 0; i < 30; ++i) member_of_.erase(fmt::format("h{}", i));
  pass(kLongestSilence);
  EXPECT_FALSE(alive("h0"));
}

TEST_F(PresenceTest, ACrowdOfWhichSomeComeBackGetsMore) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  pass(9s);
  for (int i = 0; i < 30; ++i) member_of_.erase(fmt::format("h{}", i));
  pass(2s);
  start("h1");
  pass(20s);
  EXPECT_TRUE(alive("h0"));
}

TEST_F(PresenceTest, SoDoesTheLastOfACrowdThatReturns) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  pass(6s);
  member_of_.erase("h0");
  still_ = {0, 1};
  pass(10s);
  still_.clear();
  pass(Presence::kCrowdsSilence - 1s);
  EXPECT_TRUE(alive("h0"));
}

TEST_F(PresenceTest, ACrowdIsAwaitedForAsLongAsItKeepsComingBack) {
  for (int i = 0; i < 200; ++i) start(fmt::format("h{}", i));
  pass(6s);
  member_of_.clear();
  pass(6s);
  for (int i = 1; i < 200; ++i) {
    member_of_[fmt::format("h{}", i)] = i % 2;
    pass(500ms);
  }
  EXPECT_TRUE(alive("h0"));
  pass(10s);
  EXPECT_FALSE(alive("h0"));
}

TEST_F(PresenceTest, TheLastOfALostMembersHostsIsAwaitedThoughTheRestMovedAtOnce) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  pass(6s);
  still_ = {0};
  member_of_.erase("h0");
  for (auto& [host, member] : member_of_) member = 1;
  pass(20s);
  EXPECT_TRUE(alive("h0"));
  pass(15s);
  EXPECT_FALSE(alive("h0"));
}

// 200 hosts with beacons. None has been heard for a while, and they come back slowly.
class ReturningCrowd : public PresenceTest {
 protected:
  static constexpr int kHosts = 200;

  ReturningCrowd() {
    for (int i = 0; i < kHosts; ++i) {
      start(name(i));
      sending_.insert(name(i));
    }
    pass(6s);
    member_of_.clear();
    pass(6s);
    come_back_for(10s);
  }

  static std::string name(int number) { return fmt::format("h{}", number); }
  void come_back_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; pass(500ms)) member_of_[name(--away_)] = 0;
  }
  void set_beacons(int first, int end, bool arrive) {
    for (int i = first; i < end; ++i) {
      sending_.erase(name(i));
      if (arrive) sending_.insert(name(i));
    }
  }
  int given_up() {
    return static_cast<int>(std::ranges::count(must(registry_.hosts()), false, &HostEntry::alive));
  }

  int away_ = kHosts;
};

TEST_F(ReturningCrowd, ItsDeadAreGivenUpAfterFiveSecondsAndNobodyElse) {
  set_beacons(0, 10, false);
  come_back_for(kLongestSilence - 500ms);
  EXPECT_EQ(given_up(), 0);
  come_back_for(500ms);
  EXPECT_FALSE(alive("h0"));
  come_back_for(1min);
  EXPECT_EQ(given_up(), 10);
}

TEST_F(ReturningCrowd, IfOverATenthOfItDiesThoseGetHalfAMinute) {
  set_beacons(0, 50, false);
  come_back_for(Presence::kCrowdsSilence - 500ms);
  EXPECT_EQ(given_up(), 0);
  come_back_for(500ms);
  EXPECT_EQ(given_up(), 50);
}

TEST_F(ReturningCrowd, AMemberThatWasDeafWaitsForTheLastBeaconsToReturn) {
  set_beacons(0, kHosts, false);
  come_back_for(10s);
  set_beacons(5, kHosts, true);
  come_back_for(3s);
  set_beacons(0, 5, true);
  come_back_for(10s);
  EXPECT_EQ(given_up(), 0);
}

TEST_F(ReturningCrowd, NobodyIsGivenUpForBeaconsThatALossyLinkDrops) {
  // Each second, five hosts begin to lose three in a row. After a while h0 loses twenty.
  for (int second = 0; second < 30; ++second) {
    set_beacons(0, kHosts, true);
    set_beacons(5 * std::max(0, second - 2), 5 * second + 5, false);
    set_beacons(0, 1, second < 10);
    come_back_for(1s);
  }
  EXPECT_EQ(given_up(), 0);
}

TEST_F(PresenceTest, AHostWhoseBeaconsAreBlockedIsAwaitedWithItsCrowd) {
  for (int i = 0; i < 100; ++i) start(fmt::format("h{}", i));
  sending_ = {"h0"};
  pass(6s);
  sending_.clear();
  pass(12s);
  member_of_.clear();
  pass(20s);
  EXPECT_TRUE(alive("h0"));
}

TEST_F(OneHostsPresence, BeaconsKeepNoHostAlive) {
  sending_ = {"a"};
  member_of_.clear();
  pass(kLongestSilence);
  EXPECT_FALSE(alive("a"));
}

TEST_F(OneHostsPresence, AHostWithBeaconsThatDiesWithItsKeeperGetsOnlyFiveSeconds) {
  sending_ = {"a"};
  pass(3s);
  sending_.clear();
  member_of_.clear();
  still_ = {0};
  pass(kLongestSilence - 500ms);
  EXPECT_TRUE(alive("a"));
  pass(500ms);
  EXPECT_FALSE(alive("a"));
}

TEST_F(OneHostsPresence, AMemberThatMissesAHostsBeaconsLeavesItToItsKeeper) {
  member_of_["a"] = 1;
  sending_ = {"a"};
  pass(6s);
  sending_.clear();
  pass(20s);
}

TEST_F(OneHostsPresence, TheTimeForWhichItsMemberKeepsAHostWaitingIsNoSilence) {
  member_of_.clear();
  pass(kLongestSilence - 2s);
  members_[0]->excuse("a");
  pass(kLongestSilence - 1s);
  EXPECT_TRUE(alive("a"));
  pass(1s);
  EXPECT_FALSE(alive("a"));
}

TEST_F(PresenceTest, DriftingFiguresOfALargeFleetCostFewWrites) {
  for (int i = 0; i < 1500; ++i) start(fmt::format("h{}", i));
  pass(9s);
  const Revision before = revision();
  for (int step = 1; step <= 15; ++step) {
    for (const auto& [host, member] : member_of_) figures(host).set_frames_used(step);
    pass(6s);
  }
  EXPECT_LT(raw(revision()) - raw(before), 90 * 35);
  for (const HostEntry& host : must(registry_.hosts())) ASSERT_GT(host.figures.frames_used(), 0);
}

TEST_F(PresenceTest, NoHostOfALargeFleetHasFiguresOlderThanTenSeconds) {
  for (int i = 0; i < 600; ++i) start(fmt::format("h{}", i));
  pass(9s);
  const int allowed = Presence::kOldestFigures / Presence::kTickInterval;
  for (int tick = 1; tick <= 3 * allowed; ++tick) {
    for (const auto& [host, member] : member_of_) figures(host).set_frames_used(tick);
    pass(Presence::kTickInterval);
    for (const HostEntry& host : must(registry_.hosts()))
      ASSERT_LT(tick - static_cast<int>(host.figures.frames_used()), allowed);
  }
}

TEST_F(PresenceTest, AnIdleHostHearsHowFarTheRegistryHasCome) {
  start("a");
  pass(10s);
  must(memory_->transact({.writes = {{keys::rule("new"), ""}}}));
  pass(Presence::kTickInterval);
  const int before = store_->requests();
  EXPECT_EQ(beat("a").stamp().revision(), raw(revision()));
  EXPECT_EQ(store_->requests(), before);
}

}  // namespace
}  // namespace caravan

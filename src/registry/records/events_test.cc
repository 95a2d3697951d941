#include "registry/records/events.h"

#include <memory>
#include <thread>

#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> read(EventReader& reader) {
  std::vector<std::string> texts;
  for (const api::Event& event : must(reader.next())) texts.push_back(event.what());
  return texts;
}

class Events : public testing::Test {
 protected:
  api::Event add(const std::string& what, const std::string& host = "a", Duration ago = 0s) {
    api::Event event = event_of("ada", {"pause", what, "", {host}});
    event.set_time_unix_ms(event.time_unix_ms() - ago / 1ms);
    must(record_events(store_, {&event, 1}));
    return event;
  }
  void add_by_agent(const std::string& host, Duration ago = 0s) {
    api::Event event = event_of(host, {"start", host, "", {host}});
    event.set_time_unix_ms(event.time_unix_ms() - ago / 1ms);
    must(record_events(store_, {&event, 1}));
  }
  void put(const std::string& key) { must(store_.transact({.writes = {{key, "\xff"}}})); }
  std::vector<std::string> latest(const EventFilter& filter = {}) {
    EventReader reader(store_, filter);
    return read(reader);
  }

  MemoryStore store_;
};

TEST_F(Events, TheNewestAreFoundHoweverMuchElseHasBeenWritten) {
  add("old", "b", 2h);
  for (const char* what : {"1", "2", "3"}) {
    for (int i = 0; i < 2000; ++i) put("/other");
    add(what);
  }
  EXPECT_THAT(latest({.limit = 2}), ElementsAre("2", "3"));
  EXPECT_THAT(latest({.host = "b", .limit = 1}), ElementsAre("old"));
  EXPECT_THAT(latest({.since_unix_ms = unix_ms() - 1h / 1ms}), ElementsAre("1", "2", "3"));
  EXPECT_THAT(latest({.who = "bob"}), IsEmpty());
}

TEST_F(Events, AFollowerGetsALateOneAndNoneTwice) {
  EventReader reader(store_, {.limit = 1});
  EXPECT_THAT(read(reader), IsEmpty());
  const api::Event first = add("1");
  add("2");
  EXPECT_THAT(read(reader), ElementsAre("1", "2"));
  must(record_events(store_, {&first, 1}));
  add("late", "a", 1h);
  EXPECT_THAT(read(reader), ElementsAre("late"));
  EXPECT_THAT(latest(), ElementsAre("late", "1", "2"));
}

TEST(EventsFromAfar, TakeOneTryThoughOthersOvertakeThemAndAFollowerMissesNone) {
  const auto store = std::make_shared<MemoryStore>();
  UnrulyStore far(store);
  EventReader reader(*store, {});
  EXPECT_THAT(read(reader), IsEmpty());
  far.before_next_write([&] {
    for (int i = 0; i < 100; ++i) must(record_events(*store, std::array{event_of("a", {"pause"})}));
    EXPECT_EQ(read(reader).size(), 100);
  });
  must(record_events(far, std::array{event_of("a", {"pause", "far"})}));
  EXPECT_EQ(far.requests(), 2);  // A read of the revision, and the write.
  EXPECT_THAT(read(reader), ElementsAre("far"));
}

// Its keys then begin with revisions that the follower has passed.
TEST_F(Events, AFollowerGoesOnAfterEtcdIsRestored) {
  const api::Event old = add("old", "a", 1h);
  const api::Event kept = add("kept");
  for (int i = 0; i < 100; ++i) put("/other");
  add("lost");
  EventReader reader(store_, {.limit = 2});
  EXPECT_THAT(read(reader), ElementsAre("kept", "lost"));

  std::destroy_at(&store_);
  std::construct_at(&store_);
  for (const api::Event& event : {old, kept}) must(record_events(store_, {&event, 1}));
  add("1");
  for (int i = 0; i < 200; ++i) put("/other");
  for (const char* what : {"2", "3"}) add(what);
  EXPECT_THAT(read(reader), ElementsAre("1", "2", "3"));
  add("4");
  EXPECT_THAT(read(reader), ElementsAre("4"));
}

TEST_F(Events, AFollowerRepeatsNothingOfABusyMinuteAfterARestore) {
  std::vector<api::Event> kept(1100);
  for (api::Event& event : kept) event = add("kept");
  add("lost");
  EventReader reader(store_, {});
  EXPECT_EQ(read(reader).size(), kept.size() + 1);

  std::destroy_at(&store_);
  std::construct_at(&store_);
  for (const api::Event& event : kept) must(record_events(store_, {&event, 1}));
  add("new");
  EXPECT_THAT(read(reader), ElementsAre("new"));
}

TEST_F(Events, AStrayKeyStopsNobody) {
  EventReader reader(store_, {});
  add("1");
  for (const char* key : {"0", "00000000ffffffff", "z"}) put(keys::events() + key);
  EXPECT_THAT(read(reader), ElementsAre("1"));
  EXPECT_THAT(read(reader), IsEmpty());
  add("2");
  EXPECT_THAT(read(reader), ElementsAre("2"));
}

TEST_F(Events, OnlyOldOnesExpire) {
  for (size_t i = 0; i < 3 * kMostEventsAtOnce; ++i) add("old", "a", 2h);
  add("new");
  add_by_agent("b");
  must(expire_events(store_, "a", 1h));
  EXPECT_THAT(latest(), ElementsAre("new", "b"));
}

TEST_F(Events, NoneExpiresByTheSweepersClockAlone) {
  add("before its clock stepped", "a", 2h);
  add_by_agent("a");
  must(expire_events(store_, "a", 1h));
  EXPECT_THAT(latest(), ElementsAre("before its clock stepped", "a"));
}

// To a host whose clock is two hours ahead, all that others have recorded seems that old.
TEST_F(Events, ASweeperWhoseClockIsAheadGoesByAnotherHosts) {
  add("recent", "b", 2h);
  add_by_agent("b", 2h);
  add_by_agent("a");
  must(expire_events(store_, "a", 1h));
  EXPECT_THAT(latest(), ElementsAre("recent", "b", "a"));
}

TEST_F(Events, HostsWhoseClocksAreAheadAlikeEraseNothing) {
  add("recent");
  for (const char* host : {"a", "b"}) add_by_agent(host, -40 * 24h);
  for (const char* host : {"a", "b"}) must(expire_events(store_, host, kEventsKeptFor));
  EXPECT_THAT(latest(), testing::UnorderedElementsAre("recent", "a", "b"));
}

TEST_F(Events, OtherHostsWrongClocksNeitherHastenNorStopTheSweep) {
  for (size_t i = 0; i < 3 * kMostEventsAtOnce; ++i) add("far ahead", "b", -1000h);
  add("old", "a", 2h);
  add("recent");
  add("behind", "c", 2h);
  add_by_agent("b", -1000h);
  must(expire_events(store_, "a", 1h));
  EXPECT_THAT(latest(), ElementsAre("behind", "recent", "b"));
}

TEST_F(Events, ALateOneHidesNoRecentOnes) {
  add("recent");
  for (int i = 0; i < 2000; ++i) put("/other");
  add("late", "a", 2h);
  for (const char* host : {"a", "b"}) add_by_agent(host, 2h);
  EXPECT_THAT(latest({.since_unix_ms = unix_ms() - 1h / 1ms}), ElementsAre("recent"));
}

TEST_F(Events, AClockThatIsBehindHidesNoRecentOnes) {
  add("recent", "a", -2h);  // It is now two hours later than host b thinks.
  for (int i = 0; i < 2000; ++i) put("/other");
  add_by_agent("b");
  EXPECT_THAT(latest({.since_unix_ms = unix_ms() + 1h / 1ms}), ElementsAre("recent"));
}

TEST(EventsInEtcd, AFollowerMissesNoneOfACrowds) {
  constexpr size_t kWriters = 32;
  constexpr size_t kEach = 10;
  const TestEtcd etcd;
  const auto store = etcd.connect();
  EventReader reader(*store, {});
  size_t seen = read(reader).size();
  std::atomic<size_t> done = 0;
  std::vector<std::jthread> writers;
  while (writers.size() < kWriters) {
    writers.emplace_back([&] {
      for (size_t i = 0; i < kEach; ++i) {
        const std::array events = {event_of("a", {"pause"})};
        while (!record_events(*store, events).ok()) continue;
      }
      ++done;
    });
  }
  while (done < kWriters) seen += read(reader).size();
  EXPECT_EQ(seen + read(reader).size(), kWriters * kEach);
}

}  // namespace
}  // namespace caravan

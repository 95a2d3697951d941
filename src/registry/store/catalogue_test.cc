#include "registry/store/catalogue.h"

#include <random>

#include "base/ids.h"
#include "base/threads.h"
#include "registry/store/etcd_testing.h"

namespace caravan {
namespace {

using Values = std::map<std::string, std::string>;

Values values_of(const Snapshot& snapshot) {
  Values values;
  for (const auto& [key, entry] : snapshot.entries) values[key] = entry.value;
  return values;
}

void await_copy(Catalogue& catalogue) {
  const uint64_t before = catalogue.reads_from_memory();
  must(TestEtcd::patiently([&] {
    RETURN_IF_ERROR(catalogue.transact({}).status());
    return catalogue.reads_from_memory() > before ? ok() : absl::UnavailableError("no copy");
  }));
}

// Over so few keys that they meet all the time.
class RandomTransactions {
 public:
  Transaction write() {
    Transaction write{.conditions = conditions(), .reads = {{range(), below(3)}}};
    for (const std::string& each : std::set{key(), key()})
      write.writes.push_back(below(3) == 0 ? Write::erase(each) : Write{each, value()});
    return write;
  }
  Transaction read() {
    const Revision past = below(2) == 0 ? Revision::kNone : revision();
    return {.conditions = conditions(),
            .parts = {{.conditions = conditions(), .reads = {{range(), 0, past}}}},
            .reads = {{range(), below(3), past}},
            .ordered = below(2) == 0};
  }

  Revision latest{1};

 private:
  size_t below(size_t end) { return random_() % end; }
  std::string key() { return fmt::format("/{}/{}", below(3), below(3)); }
  std::string value() { return std::string(below(3), 'v'); }
  Revision revision() {
    return Revision{std::max<int64_t>(raw(latest) - static_cast<int64_t>(below(8)), 1)};
  }
  KeyRange range() {
    return below(2) ? KeyRange::only(key()) : KeyRange::under(key().substr(0, 3));
  }
  std::vector<Condition> conditions() {
    if (below(2) == 0) return {};
    return {below(2) ? Condition::equals(key(), value())
                     : Condition::not_written_since(range(), revision())};
  }

  std::mt19937_64 random_{7};
};

TEST(CatalogueTest, AnswersAsEtcdDoes) {
  const TestEtcd etcd;
  const auto direct = etcd.socket(0);
  RandomTransactions random;
  for (int i = 0; i < 30; ++i) random.latest = must(direct->transact(random.write())).revision;
  Catalogue catalogue(etcd.socket(0));
  await_copy(catalogue);
  for (int i = 0; i < 300; ++i) {
    random.latest = must(direct->transact(random.write())).revision;
    const Transaction read = random.read();
    const Store::Reply ours = must(catalogue.transact(read));
    const Store::Reply theirs = must(direct->transact(read));
    ASSERT_EQ(ours.revision, theirs.revision);
    ASSERT_EQ(ours.applied, theirs.applied);
    ASSERT_EQ(values_of(ours), values_of(theirs));
  }
  EXPECT_GT(catalogue.reads_from_memory(), 200);
}

TEST(CatalogueTest, LoadsManyPagesAndFollowsTheEndOfALease) {
  const TestEtcd etcd;
  const auto direct = etcd.socket(0);
  const LeaseId lease = must(direct->grant_lease(1h));
  for (int batch = 0; batch < 3; ++batch) {
    std::vector<Transaction> parts;
    for (size_t i = 0; i < Store::kPageKeys; ++i)
      parts.push_back({.writes = {{fmt::format("/{}/{}", batch, i), "v", lease}}});
    Transaction all;
    all.add_parts(std::move(parts));
    must(direct->transact(all));
  }
  Catalogue catalogue(etcd.socket(0));
  await_copy(catalogue);
  const auto is_leased = [&](const auto& entry) { return entry.second.lease == lease; };
  EXPECT_EQ(std::ranges::count_if(must(catalogue.read({KeyRange{"/0", "/3"}})).entries, is_leased),
            3 * Store::kPageKeys);
  must(direct->revoke_lease(lease));
  EXPECT_THAT(must(catalogue.read({KeyRange{"/0", "/3"}})).entries, testing::IsEmpty());
}

TEST(CatalogueTest, HasWhatAnotherMemberHasJustWrittenAndNothingOnceItIsCutOff) {
  const TestEtcd etcd(3);
  const size_t follower = (etcd.leader() + 1) % 3;
  const auto other = etcd.socket(etcd.leader());
  Catalogue catalogue(etcd.socket(follower));
  await_copy(catalogue);
  for (int i = 0; i < 100; ++i) {
    const std::string value = std::to_string(i);
    must(TestEtcd::patiently([&] { return other->transact({.writes = {{"k", value}}}).status(); }));
    must(TestEtcd::patiently([&]() -> Status {
      ASSIGN_OR_RETURN(const Snapshot found, catalogue.read({KeyRange::only("k")}));
      EXPECT_EQ(found.value_of("k"), value);
      return ok();
    }));
  }
  for (const size_t step : {1, 2}) etcd.signal((follower + step) % 3, SIGSTOP);
  EXPECT_FALSE(catalogue.glance({KeyRange::only("k")}).ok());
  EXPECT_FALSE(catalogue.for_one_call()->read({KeyRange::only("k")}).ok());
}

TEST(CatalogueTest, TheReadsOfOneCallShareABarrierAndSeeItsWrites) {
  const TestEtcd etcd;
  const auto socket = etcd.socket(0);
  Catalogue catalogue(socket);
  await_copy(catalogue);
  const auto read_often = [&](Store& store) {
    const uint64_t before = socket->log_entries();
    for (int i = 0; i < 50; ++i) must(store.read({KeyRange::only("k")}));
    return socket->log_entries() - before;
  };
  EXPECT_EQ(read_often(catalogue), 50);
  const auto call = catalogue.for_one_call();
  EXPECT_EQ(read_often(*call), 1);
  for (const char* value : {"1", "2", "3"}) {
    must(call->transact({.writes = {{"k", value}}}));
    EXPECT_EQ(must(call->glance({KeyRange::only("k")})).value_of("k"), value);
  }
}

TEST(CatalogueTest, GivesTheChangesBetweenTwoRevisions) {
  const TestEtcd etcd;
  Catalogue catalogue(etcd.socket(0));
  await_copy(catalogue);
  const auto write = [&](const Write& one) {
    return must(catalogue.transact({.writes = {one}})).revision;
  };
  const Revision after = write({"/a", "1"});
  write({"/b", "2"});
  const Revision until = write(Write::erase("/a"));
  write({"/c", "3"});
  await_copy(catalogue);
  std::string seen;
  for (const Write& change : must(catalogue.changes(after, until)))
    seen += change.key + "=" + change.value.value_or("none");
  EXPECT_EQ(seen, "/b=2/a=none");
}

TEST(KeyHistoryTest, ForgetsOnlyWhatIsOlderThanItIsTold) {
  KeyHistory history(Revision{1}, {{Revision{1}, {"gone", "0"}}, {Revision{1}, {"kept", "0"}}});
  history.add({Revision{2}, Write::erase("gone")});
  history.add({Revision{3}, {"kept", "1"}});
  history.add({Revision{4}, {"kept", "2"}});
  history.forget_before(Revision{3});
  const auto at = [&](int64_t revision) {
    return history.answer({.reads = {{KeyRange::under(""), 0, Revision{revision}}}});
  };
  EXPECT_FALSE(at(2) || at(5) || history.changes(Revision{2}, Revision{4}).ok());
  EXPECT_EQ(values_of(at(3).value_or(Store::Reply())), (Values{{"kept", "1"}}));
  history.add({Revision{5}, {"gone", "3"}});
  history.forget_before(Revision{5});
  EXPECT_EQ(values_of(at(5).value_or(Store::Reply())), (Values{{"gone", "3"}, {"kept", "2"}}));
}

// Each thread adds to a counter of its own and to one that all share, by a read and a condition.
TEST(BatchedWrites, LoseNoUpdateInEtcd) {
  constexpr int kThreads = 32;
  constexpr int kRounds = 10;
  const TestEtcd etcd;
  Catalogue catalogue(etcd.socket(0));
  const auto add_one = [&](const std::string& key) {
    for (bool applied = false; !applied;) {
      const Snapshot before = must(catalogue.read({KeyRange::only(key)}));
      const std::string next = before.value_of(key) + "+";
      const Store::Reply after = must(catalogue.transact(
          {.conditions = {Condition::not_written_since(KeyRange::only(key), before.revision)},
           .writes = {{key, next}},
           .reads = {{KeyRange::only(key)}}}));
      applied = after.applied;
      EXPECT_TRUE(!applied || values_of(after) == (Values{{key, next}}));
    }
  };
  std::vector<Task> threads;
  for (int thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      for (int round = 0; round < kRounds; ++round)
        add_one(round == thread % kRounds ? "/n/all" : fmt::format("/n/{}", thread));
    });
  }
  threads.clear();
  const Values counters = values_of(must(etcd.socket(0)->read({KeyRange::under("/n/")})));
  EXPECT_EQ(counters.size(), kThreads + 1);
  for (const auto& [key, value] : counters)
    EXPECT_EQ(value.size(), key == "/n/all" ? kThreads : kRounds - 1) << key;
}

}  // namespace
}  // namespace caravan

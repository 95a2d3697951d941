#include "registry/store/store.h"

#include <thread>

#include "registry/store/etcd_testing.h"

namespace caravan {
namespace {

class StoreTest : public StoreFixture {
 protected:
  Revision write(const Write& write) {
    return must(store_->transact({.writes = {write}})).revision;
  }
  bool holds(const Condition& condition) {
    return must(store_->transact({.conditions = {condition}})).applied;
  }
  bool exists(const std::string& key) { return !holds(Condition::absent(KeyRange::only(key))); }
};
ON_BOTH_STORES(StoreTest);

std::vector<Write> numbered(const std::string& prefix, size_t count) {
  std::vector<Write> writes;
  while (writes.size() < count) writes.push_back({prefix + std::to_string(writes.size()), "v"});
  return writes;
}

TEST_P(StoreTest, JudgesConditions) {
  const KeyRange all = KeyRange::under("k/");
  EXPECT_TRUE(holds(Condition::absent(all)));
  EXPECT_FALSE(holds(Condition::equals("k/a", "")));

  const Revision first = write({"k/a", ""});
  const Revision second = write({"k/b", "2"});
  write({"k0", "outside"});
  EXPECT_TRUE(holds(Condition::equals("k/a", "")));
  EXPECT_FALSE(holds(Condition::equals("k/b", "")));
  EXPECT_FALSE(holds(Condition::absent(all)));
  EXPECT_FALSE(holds(Condition::not_written_since(all, first)));
  EXPECT_FALSE(holds(Condition::not_written_since(KeyRange::between("k/a", "k/b"), first)));
  EXPECT_TRUE(holds(Condition::not_written_since(all, second)));

  write(Write::erase("k/b"));
  EXPECT_TRUE(holds(Condition::not_written_since(all, first)));
}

TEST_P(StoreTest, ReadsAfterWritingOrRefusing) {
  for (const char* value : {"first", "second"}) {
    const auto reply =
        must(store_->transact({.conditions = {Condition::absent(KeyRange::only("k"))},
                               .writes = {{"k", value}},
                               .reads = {{KeyRange::only("k")}}}));
    EXPECT_EQ(reply.applied, value == std::string("first"));
    EXPECT_TRUE(reply.has("k", "first"));
  }
}

TEST_P(StoreTest, PartsAreJudgedAloneAndBeforeAnyWrite) {
  must(store_->transact(
      {.writes = {{"k", "v"}},
       .parts = {
           {.conditions = {Condition::equals("k", "v")}, .writes = {{"after", ""}}},
           {.conditions = {Condition::absent(KeyRange::only("k"))}, .writes = {{"before", ""}}}}}));
  EXPECT_TRUE(exists("before"));
  EXPECT_FALSE(exists("after"));
}

TEST_P(StoreTest, EnforcesEtcdsLimits) {
  const auto too_many = FailsWith(Code::kInvalidArgument, "too many operations");
  must(store_->transact({.writes = numbered("a", 128)}));
  EXPECT_THAT(store_->transact({.writes = numbered("a", 129)}), too_many);
  must(store_->transact({.writes = numbered("a", 99), .parts = {{.writes = numbered("b", 28)}}}));
  EXPECT_THAT(
      store_->transact({.writes = numbered("a", 99), .parts = {{.writes = numbered("b", 29)}}}),
      too_many);
  must(store_->transact({.writes = {Write::erase("k"), Write::erase("k")}}));
  EXPECT_THAT(store_->transact({.writes = {{"k", "1"}}, .parts = {{.writes = {{"k", "2"}}}}}),
              FailsWith(Code::kInvalidArgument, "duplicate key"));
}

TEST_P(StoreTest, ReadsManyPagesAtOneRevision) {
  const size_t count = 2 * Store::kPageKeys + 100;
  const std::vector<Write> writes = numbered("k/", count);
  for (auto next = writes.begin(); next != writes.end(); next += 100) {
    must(store_->transact({.writes = {next, next + 100}}));
  }
  const Snapshot before = must(store_->read({KeyRange::under("k/")}));
  EXPECT_EQ(before.entries.size(), count);

  write(Write::erase("k/999"));
  write({"k/998", "changed"});
  const Snapshot again = must(store_->read_at(before.revision, {KeyRange::under("k/")}));
  EXPECT_EQ(again.entries.size(), count);
  EXPECT_TRUE(again.has("k/998", "v"));
}

TEST_P(StoreTest, AKeyGoesWithItsLease) {
  const LeaseId revoked = must(store_->grant_lease(600s));
  const LeaseId neglected = must(store_->grant_lease(3s));
  write({"revoked", "", revoked});
  write({"neglected", "", neglected});
  while (exists("neglected")) etcd_ ? std::this_thread::sleep_for(100ms) : memory_->advance(1s);
  EXPECT_FALSE(must(store_->renew_lease(neglected)));
  EXPECT_TRUE(must(store_->renew_lease(revoked)));
  EXPECT_TRUE(exists("revoked"));

  must(store_->revoke_lease(revoked));
  must(store_->revoke_lease(revoked));
  EXPECT_FALSE(exists("revoked"));
  EXPECT_THAT(store_->transact({.writes = {{"late", "", revoked}}}),
              FailsWith(Code::kUnavailable, "lease"));
}

}  // namespace
}  // namespace caravan

#include "control/client/read_ahead.h"

#include "registry/registry_testing.h"

namespace caravan {
namespace {

class ReadAheadTest : public testing::Test {
 protected:
  ReadAheadTest() { must(memory_->transact({.writes = {{"a/1", "old"}, {"a/2", ""}, {"b", ""}}})); }

  void change() { must(memory_->transact({.writes = {{"a/1", "new"}}})); }
  std::string glance() { return must(ahead_->glance({KeyRange::only("a/1")})).value_of("a/1"); }
  std::string read() { return must(ahead_->read({KeyRange::only("a/1")})).value_of("a/1"); }

  std::shared_ptr<MemoryStore> memory_ = std::make_shared<MemoryStore>();
  std::shared_ptr<UnrulyStore> store_ = std::make_shared<UnrulyStore>(memory_);
  std::shared_ptr<Store> ahead_ = read_ahead(store_, {KeyRange::under("a/"), KeyRange::only("b")});
};

TEST_F(ReadAheadTest, SeveralReadsShareOneRequestThatIsNeverStale) {
  store_->go_stale();
  change();
  const int before = store_->requests();
  EXPECT_EQ(glance(), "new");
  EXPECT_EQ(read(), "new");
  EXPECT_EQ(must(ahead_->read({KeyRange::only("b")})).entries.size(), 1);
  EXPECT_EQ(must(ahead_->glance({KeyRange::under("a/")})).entries.size(), 2);
  EXPECT_EQ(must(ahead_->transact({.reads = {{KeyRange::under("a/"), 1}}})).entries.size(), 1);
  EXPECT_EQ(store_->requests(), before + 1);
}

TEST_F(ReadAheadTest, ALoopSeesAChange) {
  EXPECT_EQ(read(), "old");
  change();
  EXPECT_EQ(read(), "new");
  EXPECT_EQ(glance(), "new");
}

TEST_F(ReadAheadTest, ACallerSeesItsOwnWrite) {
  EXPECT_EQ(glance(), "old");
  must(ahead_->transact({.writes = {{"a/1", "own"}}}));
  EXPECT_EQ(read(), "own");
}

TEST_F(ReadAheadTest, NothingIsOlderThanAnOrderedReadBeforeIt) {
  EXPECT_EQ(glance(), "old");
  change();
  must(ahead_->read({KeyRange::only("c")}));
  EXPECT_EQ(read(), "new");
}

TEST_F(ReadAheadTest, NorThanALease) {
  EXPECT_EQ(glance(), "old");
  change();
  must(ahead_->grant_lease(5s));
  EXPECT_EQ(read(), "new");
}

}  // namespace
}  // namespace caravan

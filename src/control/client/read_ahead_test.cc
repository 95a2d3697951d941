#include "control/client/read_ahead.h"

#include "registry/registry_testing.h"

namespace caravan {
namespace {

class ReadAheadTest : public testing::Test {
 protected:
  std::string read(const std::string& key) {
    return must(ahead_->read({KeyRange::only(key)})).value_of(key);
  }

  std::shared_ptr<UnrulyStore> store_ =
      std::make_shared<UnrulyStore>(std::make_shared<MemoryStore>());
  std::shared_ptr<Store> ahead_ = read_ahead(store_, {KeyRange::only("a"), KeyRange::only("b")});
};

TEST_F(ReadAheadTest, AnswersEachRangeOnceFromOneRequest) {
  must(store_->transact({.writes = {{"a", "1"}, {"b", "2"}}}));
  EXPECT_EQ(read("a"), "1");
  EXPECT_EQ(read("b"), "2");
  EXPECT_EQ(store_->requests(), 2);
  must(store_->transact({.writes = {{"b", "3"}}}));
  EXPECT_EQ(read("b"), "3");
}

TEST_F(ReadAheadTest, AnyOtherRequestEndsIt) {
  EXPECT_EQ(read("a"), "");
  must(ahead_->transact({.writes = {{"b", "new"}}}));
  EXPECT_EQ(read("b"), "new");
}

}  // namespace
}  // namespace caravan

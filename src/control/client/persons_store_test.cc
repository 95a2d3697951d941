#include "control/client/persons_store.h"

#include "registry/records/keys.h"
#include "registry/registry_testing.h"
#include "security/testing.h"

namespace caravan {
namespace {

class PersonsStoreTest : public testing::Test {
 protected:
  void publish(const std::string& revocations) {
    must(memory_->transact({.writes = {{keys::revocations(), revocations}, {"key", "value"}}}));
  }

  const TestAuthority authority_;
  std::shared_ptr<MemoryStore> memory_ = std::make_shared<MemoryStore>();
  std::shared_ptr<UnrulyStore> counted_ = std::make_shared<UnrulyStore>(memory_);
};

TEST_F(PersonsStoreTest, TheLookForRevocationsCostsAFirstReadNoRoundTrip) {
  publish("");
  const auto store = store_for_person(counted_, authority_.of_operator());
  const Snapshot found = must(store->read({KeyRange::only("key")}));
  EXPECT_TRUE(found.has("key", "value"));
  EXPECT_EQ(found.entries.size(), 1);
  EXPECT_EQ(counted_->requests(), 1);
}

TEST_F(PersonsStoreTest, APersonWhoIsRevokedGetsNoAnswerAndWritesNothing) {
  const std::array people = {authority_.of_operator(), authority_.of_operator()};
  publish(authority_.revoke(people[0]));
  std::filesystem::remove(revocations_file(authority_.path()));
  EXPECT_FALSE(store_for_person(counted_, people[0])->read({KeyRange::only("key")}).ok());
  EXPECT_FALSE(store_for_person(counted_, people[1])->transact({.writes = {{"key", ""}}}).ok());
  EXPECT_TRUE(must(memory_->read({KeyRange::only("key")})).has("key", "value"));
}

}  // namespace
}  // namespace caravan

#include "registry/drainers.h"

#include "base/testing.h"
#include "registry/events.h"
#include "registry/keys.h"
#include "registry/memory_store.h"

namespace caravan {
namespace {

class DrainersTest : public testing::Test {
 protected:
  DrainersTest() { put(keys::host_record("a"), "record"); }

  void put(const std::string& key, const std::string& value) {
    must(store_.transact({.writes = {{key, value}}}));
  }
  Result<Transaction> confined(const Transaction& transaction) {
    return confine_to_drainer(store_, bot_, transaction);
  }
  bool writes(const Write& write) {
    const Result<Transaction> allowed = confined({.writes = {write}});
    return allowed.ok() && must(store_.transact(*allowed)).applied;
  }

  const Principal bot_{Principal::Role::kDrainer, "bot"};
  MemoryStore store_;
};

TEST_F(DrainersTest, EveryOtherKeyIsDenied) {
  for (const std::string& key :
       {keys::host_record("a"), keys::held("a"), keys::tombstone("a", "cordoned"), keys::vm("v"),
        keys::rule("r"), keys::labels("v"), keys::proviso("edition"), keys::revocations(),
        keys::leave("m1"), keys::outcome("m1"), keys::final_status("m1"), keys::generation(),
        keys::cordoned("a") + "/", keys::run(), std::string()}) {
    EXPECT_FALSE(writes({key, "by bot"})) << key;
    EXPECT_FALSE(writes(Write::erase(key))) << key;
  }
  EXPECT_THAT(confined({.parts = {{.parts = {{.writes = {{keys::vm("v"), ""}}}}}}}),
              FailsWith(Code::kPermissionDenied, "drainer 'bot'"));
}

TEST_F(DrainersTest, ItChangesOnlyItsOwnCordon) {
  const std::string key = keys::cordoned("a");
  EXPECT_FALSE(writes({keys::cordoned("nobody"), "by bot"}));
  EXPECT_FALSE(writes({key, "by ada"}));
  EXPECT_FALSE(writes({key, "by bot, for roll r"}));
  EXPECT_TRUE(writes({key, "by bot\nkernel"}));
  EXPECT_TRUE(writes({key, keys::kNo}));

  EXPECT_TRUE(writes({key, "by bot"}));
  const Transaction late = must(confined({.writes = {{key, keys::kNo}}}));
  put(key, "by ada");
  EXPECT_FALSE(must(store_.transact(late)).applied);
  EXPECT_FALSE(writes({key, keys::kNo}));
  EXPECT_FALSE(writes({key, "by bot"}));
  EXPECT_TRUE(writes({key, "by ada"}));

  put(key, "by bot");
  put(keys::held("a"), "r");
  EXPECT_FALSE(writes({key, keys::kNo}));
}

TEST_F(DrainersTest, ItAddsEventsInItsOwnNameAndReplacesNone) {
  const std::string key = keys::events() + "1";
  EXPECT_FALSE(writes({key, event_of("ada", {"cordon"}).SerializeAsString()}));
  EXPECT_TRUE(writes({key, event_of("bot", {"cordon"}).SerializeAsString()}));
  EXPECT_FALSE(writes({key, event_of("bot", {"nothing"}).SerializeAsString()}));
}

TEST_F(DrainersTest, ItEndsNoMigrationThatAHostHasOpened) {
  put(keys::migration_record("open"), "record");
  for (const std::string id : {"open", "open.1", "new"}) {
    api::Migration refusal;
    refusal.set_id(id);
    refusal.set_state(api::Migration::REFUSED);
    refusal.set_started_by("bot");
    EXPECT_FALSE(writes({keys::final_status(id), refusal.SerializeAsString()}));
    EXPECT_EQ(writes({keys::outcome(id), keys::kAbort}), id == "new");
    put(keys::outcome(id), keys::kAbort);
    EXPECT_EQ(writes({keys::final_status(id), refusal.SerializeAsString()}), id == "new");
  }
}

TEST_F(DrainersTest, ItTakesOnlyAFreeTurnUnderItsOwnShortLease) {
  const std::string key = keys::placing("a");
  EXPECT_FALSE(grant_drainers_lease(store_, bot_, 1h).ok());
  EXPECT_FALSE(writes({key, ""}));
  EXPECT_FALSE(writes({key, "", must(store_.grant_lease(5s))}));
  EXPECT_TRUE(writes({key, "", must(grant_drainers_lease(store_, bot_, 5s))}));
  EXPECT_FALSE(writes({key, "", must(grant_drainers_lease(store_, bot_, 5s))}));
}

}  // namespace
}  // namespace caravan

#include "registry/upgrade/format.h"

#include "base/testing.h"
#include "registry/records/keys.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;

const std::string kOrder = keys::tombstone("a", "1");

Status erase_order(Store& store) {
  return store.transact({.writes = {Write::erase(kOrder)}}).status();
}

TEST(Format, AnEmptyStoreIsThisReleasesForGood) {
  MemoryStore store;
  must(check_format(store));
  must(store.transact({.writes = {{kOrder, "vm"}}}));
  must(check_format(store));
  EXPECT_THAT(upgrade_format(store, erase_order), FailsWith(Code::kFailedPrecondition, "data_dir"));
  EXPECT_TRUE(must(store.read({KeyRange::only(kOrder)})).has(kOrder));
}

TEST(Format, OldDataStaysShutUntilAWholeCheckAndWhatWasDroppedIsNeverForgotten) {
  MemoryStore store;
  must(store.transact({.writes = {{kOrder, "vm"}, {keys::vm("x"), ""}}}));
  const auto cut_short = [](Store& old) {
    must(erase_order(old));
    return error(Code::kUnavailable, "gone");
  };
  EXPECT_FALSE(upgrade_format(store, cut_short).ok());
  EXPECT_THAT(check_format(store), FailsWith(Code::kUnimplemented, "caravan etcd upgrade"));
  EXPECT_THAT(must(upgrade_format(store, [](Store&) { return ok(); })).dropped,
              ElementsAre(kOrder));
  must(check_format(store));
}

TEST(Format, AMemberThatWakesAfterAnotherHasUpgradedDropsNoNewOrder) {
  MemoryStore store;
  must(store.transact({.writes = {{keys::vm("x"), ""}}}));
  must(upgrade_format(store, [&](Store& old) {
    must(upgrade_format(store, [](Store&) { return ok(); }));
    must(store.transact({.writes = {{kOrder, "vm"}}}));
    return erase_order(old);
  }));
  EXPECT_TRUE(must(store.read({KeyRange::only(kOrder)})).has(kOrder));
}

}  // namespace
}  // namespace caravan

#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

class Expiry : public RegistryFixture {
 protected:
  Expiry() {
    must(registry_.add_vms(a_, vms_));
    move_.mutable_status()->set_started_unix_ms(1000);
    must(registry_.open_migration(a_, move_));
    must(registry_.decide(b_, "m1", Outcome::kCommit));
  }

  void close() {
    move_.mutable_status()->set_seconds(2);
    must(registry_.close_migration(move_.status(), /*overwrite=*/true));
  }
  void sweep(const Incarnation& host, int64_t before = 5000, bool attending = false) {
    must(registry_.expire_migrations(host, before, [&](const std::string&) { return attending; }));
  }
  size_t keys_left() {
    return must(
               store_->read({KeyRange::under(keys::migrations()), KeyRange::under(keys::claim("a")),
                             KeyRange::under(keys::claim("b"))}))
        .entries.size();
  }

  std::vector<records::Vm> vms_ = group_on(a_, 3);
  records::Migration move_ = move_of(vms_, "m1", b_);
};

ON_BOTH_STORES(Expiry);

TEST_P(Expiry, ForgetsAMigrationOnceBothHostsHaveLetGo) {
  close();
  sweep(b_);
  sweep(c_);
  EXPECT_EQ(must(registry_.decide(a_, "m1", Outcome::kAbort)), Outcome::kCommit);
  sweep(a_);
  EXPECT_EQ(keys_left(), 0);
  EXPECT_EQ(must(registry_.vm("vm0")).host(), "b");
}

TEST_P(Expiry, ALateRequestDoesNotOpenItAgain) {
  const std::vector<records::Vm> vms = group_on(a_, 1, "late", 2);
  must(registry_.add_vms(a_, vms));
  const records::Migration move = move_of(vms, "m2", b_);
  unruly_->delay_next_write();
  EXPECT_FALSE(registry_.open_migration(a_, move).ok());
  must(registry_.open_migration(a_, move));
  must(registry_.decide(a_, "m2", Outcome::kAbort));
  must(registry_.close_migration(move.status(), /*overwrite=*/true));
  for (const Incarnation& host : {a_, b_}) sweep(host);
  unruly_->deliver();
  EXPECT_THAT(registry_.migration("m2"), FailsWith(Code::kNotFound, "m2"));
}

TEST_P(Expiry, KeepsOneThatIsOpenOrRecentOrAttended) {
  const auto survives = [&](int64_t before, bool attending) {
    for (const Incarnation& host : {a_, b_}) sweep(host, before, attending);
    return registry_.migration("m1").ok();
  };
  EXPECT_TRUE(survives(5000, false));
  close();
  EXPECT_TRUE(survives(3000, false));
  EXPECT_TRUE(survives(3001, true));
  EXPECT_FALSE(survives(3001, false));
}

TEST_P(Expiry, AReplacedAgentCannotLetGoForItsSuccessor) {
  close();
  start("a");
  sweep(b_);
  sweep(a_);
  EXPECT_TRUE(registry_.migration("m1").ok());
}

TEST_P(Expiry, ForgetsARefusalThatWasNeverOpened) {
  api::Migration refusal;
  refusal.set_id("m2");
  refusal.set_source("c");
  must(registry_.close_migration(refusal, /*overwrite=*/true));
  sweep(c_);
  EXPECT_THAT(registry_.migration("m2"), FailsWith(Code::kNotFound, "m2"));
}

}  // namespace
}  // namespace caravan

#include "registry/registry_testing.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;

class WithdrawalTest : public RegistryFixture {
 protected:
  WithdrawalTest() {
    must(registry_.add_vms(a_, vms_));
    must(registry_.open_migration(a_, move_));
    must(registry_.decide(b_, "m1", Outcome::kCommit));
  }

  bool listed() { return must(registry_.decision(a_, move_)).arrivals.has_value(); }

  std::vector<records::Vm> vms_ = group_on(a_, 2);
  records::Migration move_ = move_of(vms_, "m1", b_);
  const Names all_{"vm0", "vm1"};
};
ON_BOTH_STORES(WithdrawalTest);

TEST_P(WithdrawalTest, ADestinationErasesItsListOnlyOnce) {
  must(registry_.list_arrivals(b_, move_, all_));
  EXPECT_TRUE(must(registry_.withdraw_arrivals(b_, move_, all_)).withdrawn);
  EXPECT_FALSE(listed());
  EXPECT_TRUE(must(registry_.list_arrivals(b_, move_, all_, /*after_withdrawal=*/true)).arrivals);
  EXPECT_TRUE(must(registry_.withdraw_arrivals(b_, move_, all_)).arrivals);
}

TEST_P(WithdrawalTest, TheSourcesListStands) {
  must(registry_.list_arrivals(a_, move_, all_));
  EXPECT_TRUE(must(registry_.withdraw_arrivals(b_, move_, all_)).arrivals);
}

TEST_P(WithdrawalTest, OneOfTheLastAgentComesTooLate) {
  must(registry_.list_arrivals(b_, move_, all_));
  unruly_->delay_next_write();
  EXPECT_FALSE(registry_.withdraw_arrivals(b_, move_, all_).ok());
  start(b_.host);
  unruly_->deliver();
  EXPECT_TRUE(listed());
}

TEST_P(WithdrawalTest, AListThatWasSentBeforeItDoesNotLandAfterIt) {
  // The first write is the transfer of ownership.
  unruly_->before_next_write(
      [&] { unruly_->before_next_write([&] { unruly_->delay_next_write(); }); });
  EXPECT_FALSE(registry_.list_arrivals(a_, move_, {}).ok());
  must(registry_.list_arrivals(b_, move_, all_));
  must(registry_.withdraw_arrivals(b_, move_, all_));
  unruly_->deliver();
  EXPECT_FALSE(listed());
}

}  // namespace
}  // namespace caravan

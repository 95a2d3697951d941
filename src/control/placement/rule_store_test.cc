#include "control/placement/rule_store.h"

#include <future>

#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Host a has vm0, vm1 and vm2, of which the first two are to be apart.
class RuleStore : public RegistryFixture {
 protected:
  void SetUp() override {
    must(registry_.add_vms(a_, vms_));
    for (const int i : {0, 1}) must(change_labels(*store_, vms_[i], {{{"role", "db"}}}));
    rule_.set_name("databases");
    (*rule_.mutable_selector())["role"] = "db";
    must(add_rule(*store_, rule_));
  }

  Labels labels_of(const records::Vm& vm) {
    return must(read_labels(*store_, {&vm, 1})).at(vm.name());
  }

  Clearance clear_vm1_for_b() {
    return must(ask_clearance(client_, bindings_of("vm1", labels_of(vms_[1]), {rule_}), "b"));
  }

  Client client_{store_, nullptr};
  std::vector<records::Vm> vms_ = group_on(a_, 3);
  api::Rule rule_;
};
ON_BOTH_STORES(RuleStore);

TEST_P(RuleStore, LabelsAreChangedOneByOneAndDoNotPassToALaterVm) {
  must(change_labels(*store_, vms_[0], {{{"tier", "1"}, {"role", "web"}}}));
  EXPECT_EQ(format_labels(labels_of(vms_[0])), "role=web,tier=1");
  must(change_labels(*store_, vms_[0], {.removed = {"role"}}));
  EXPECT_EQ(format_labels(labels_of(vms_[0])), "tier=1");

  records::Vm namesake = vms_[0];
  namesake.set_uid(namesake.uid() + 100);
  EXPECT_THAT(labels_of(namesake), IsEmpty());
  EXPECT_THAT(change_labels(*store_, namesake, {{{"tier", "2"}}}),
              FailsWith(Code::kNotFound, "deleted"));
  must(erase_labels(*store_, {&namesake, 1}));
  EXPECT_EQ(format_labels(labels_of(vms_[0])), "tier=1");
  must(erase_labels(*store_, vms_));
  EXPECT_THAT(labels_of(vms_[0]), IsEmpty());
}

TEST_P(RuleStore, ANameMeansOneRule) {
  must(add_rule(*store_, rule_));
  rule_.set_kind(api::Rule::STAY);
  EXPECT_THAT(add_rule(*store_, rule_), FailsWith(Code::kAlreadyExists, "databases"));
  must(delete_rule(*store_, "databases"));
  EXPECT_THAT(delete_rule(*store_, "databases"), FailsWith(Code::kNotFound, "databases"));
}

TEST_P(RuleStore, ALateWriteUndoesNoLaterOne) {
  const auto timed_out = FailsWith(Code::kUnavailable, "timed out");
  unruly_->delay_next_write();
  EXPECT_THAT(delete_rule(*unruly_, "databases"), timed_out);
  must(delete_rule(*store_, "databases"));
  must(add_rule(*store_, rule_));
  unruly_->deliver();
  EXPECT_EQ(must(read_rules(*store_)).size(), 1);

  must(delete_rule(*store_, "databases"));
  unruly_->delay_next_write();
  EXPECT_THAT(add_rule(*unruly_, rule_), timed_out);
  must(add_rule(*store_, rule_));
  must(delete_rule(*store_, "databases"));
  unruly_->deliver();
  EXPECT_THAT(must(read_rules(*store_)), IsEmpty());

  unruly_->delay_next_write();
  EXPECT_THAT(change_labels(*unruly_, vms_[0], {{{"tier", "1"}}}), timed_out);
  must(change_labels(*store_, vms_[0], {.removed = {"role", "tier"}}));
  unruly_->deliver();
  EXPECT_THAT(labels_of(vms_[0]), IsEmpty());
}

// Its revisions have gone back, so they do not show that the labels have been written since.
TEST_P(RuleStore, NorDoesOneThatReachesARestoredEtcd) {
  const auto restored = std::make_shared<MemoryStore>();
  Registry registry(restored);
  const Incarnation a = must(registry.register_host(host_at("a", "192.0.2.1:7400")));
  const std::vector<records::Vm> later = group_on(a, 1, "vm", vms_[0].uid() + 1);
  must(registry.add_vms(a, later));
  must(change_labels(*restored, later[0], {{{"role", "web"}}}));

  unruly_->delay_next_write();
  EXPECT_FALSE(change_labels(*unruly_, vms_[0], {{{"tier", "1"}}}).ok());
  unruly_->deliver_to(*restored);
  EXPECT_EQ(format_labels(must(read_labels(*restored, later)).at("vm0")), "role=web");
}

TEST_P(RuleStore, SaysWhereARuleIsBroken) {
  const api::Rule described = must(read_rule_map(client_)).describe(rule_);
  EXPECT_THAT(described.vms(), ElementsAre("vm0", "vm1"));
  EXPECT_THAT(described.broken_on(), ElementsAre("a"));
}

TEST_P(RuleStore, OfTwoVmsThatRaceForAHostTheSecondSeesTheFirstOnItsWay) {
  auto first = std::make_optional(must(ask_clearance(client_, {{"vm0", "databases"}}, "b")));
  EXPECT_EQ(first->obstacle, "");
  auto second = std::async(std::launch::async, [&] { return clear_vm1_for_b().obstacle; });
  EXPECT_EQ(second.wait_for(300ms), std::future_status::timeout);
  must(registry_.open_migration(a_, move_of({vms_[0]}, "m1", b_)));
  first.reset();
  EXPECT_EQ(second.get(), "rule databases keeps vm1 apart from vm0 on b");
}

TEST_P(RuleStore, AVmCountsAtItsSourceUntilItsDestinationHasTakenItOver) {
  const auto obstacle = [&] {
    return must(ask_clearance(client_, {{"vm1", "databases"}}, "a")).obstacle;
  };
  const records::Migration move = move_of({vms_[0]}, "m1", b_);
  must(registry_.open_migration(a_, move));
  must(registry_.decide(b_, "m1", Outcome::kCommit));
  EXPECT_EQ(obstacle(), "rule databases keeps vm1 apart from vm0 on a");
  must(registry_.list_arrivals(b_, move, std::vector<std::string>{"vm0"}));
  EXPECT_NE(obstacle(), "");
  must(registry_.give_word(b_, "m1", word_of({"vm0"})));
  EXPECT_EQ(obstacle(), "");
}

}  // namespace
}  // namespace caravan

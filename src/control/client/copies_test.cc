#include "control/client/copies.h"

#include "base/testing.h"

namespace caravan {
namespace {

struct Held {
  uint64_t epoch = 1;
  bool arrived = false;
  std::string migration = "m1";
  uint64_t uid = 7;
  bool alive = true;
  api::Vm::State state = api::Vm::UNKNOWN;
};

api::VmList on(const std::string& host, const Held& held) {
  api::VmList list;
  api::Vm& vm = *list.add_vms();
  vm.set_name("x");
  vm.set_host(host);
  vm.set_state(held.state);
  api::VmList::Copy& copy = *list.mutable_copy();
  copy.set_uid(held.uid);
  copy.set_epoch(held.epoch);
  copy.set_arrived(held.arrived);
  copy.set_migration(held.migration);
  copy.set_alive(held.alive);
  return list;
}

Status revive(const Held& chosen, const Held& other, bool force = false) {
  return check_revivable_beside(on("b", other), on("a", chosen), force);
}

auto IsRefused(const std::string& words) { return FailsWith(Code::kFailedPrecondition, words); }

TEST(Copies, EitherEndOfOneCommitWillDo) {
  must(revive({}, {.arrived = true}));
  must(revive({.arrived = true}, {}));
}

TEST(Copies, AnEarlierEpochIsRefusedEvenByForce) {
  const Held later{.epoch = 2, .arrived = true, .migration = "m2"};
  EXPECT_THAT(revive({}, later, /*force=*/true), IsRefused("a later copy"));
  must(revive(later, {}));
}

TEST(Copies, WhatAnAbortHasLeftIsEarlierThanTheVmThatRanOn) {
  EXPECT_THAT(revive({.arrived = true}, {.migration = "m2"}), IsRefused("a later copy"));
  must(revive({.migration = "m2"}, {.arrived = true}));
}

TEST(Copies, OneThatIsDeadOrOfAnotherVmDoesNotCount) {
  must(revive({}, {.epoch = 2, .alive = false}));
  must(revive({}, {.epoch = 2, .uid = 8}));
}

TEST(Copies, ItTakesForceIfNothingShowsWhichIsTheLater) {
  const Held second{.arrived = true, .migration = "m2"};
  EXPECT_THAT(revive({.arrived = true}, second), IsRefused("nothing shows"));
  must(revive({.arrived = true}, second, /*force=*/true));

  api::VmList of_an_earlier_release = on("b", {});
  of_an_earlier_release.clear_copy();
  EXPECT_THAT(check_revivable_beside(of_an_earlier_release, on("a", {}), /*force=*/false),
              IsRefused("nothing shows"));
}

TEST(Copies, OnlyOneThatTheRunningVmHasSupersededIsToBeDiscarded) {
  EXPECT_THAT(revive({}, {.epoch = 2, .state = api::Vm::RUNNING}), IsRefused("vm discard"));
  EXPECT_THAT(revive({.epoch = 2}, {.state = api::Vm::RUNNING}), IsRefused("may lack"));
  EXPECT_THAT(revive({.migration = ""}, {.epoch = 2, .state = api::Vm::RUNNING}),
              IsRefused("may lack"));
  EXPECT_THAT(revive({}, {.epoch = 1'000'001, .state = api::Vm::RUNNING}), IsRefused("may lack"));
  EXPECT_THAT(revive({}, {.uid = 8, .state = api::Vm::RUNNING}), IsRefused("another VM"));
}

TEST(Copies, WhatAnEarlierMigrationHasLeftUnsettledIsNotInTheWay) {
  must(revive({.migration = "m2"}, {.arrived = true, .state = api::Vm::MIGRATING}));
}

TEST(Copies, NoneIsToBeDiscardedForOneThatMayYetBeFreed) {
  const Held unsettled{.arrived = true, .state = api::Vm::MIGRATING};
  EXPECT_THAT(revive({}, unsettled, /*force=*/true), IsRefused("may lack"));
  EXPECT_THAT(revive({.arrived = true, .migration = "m2"}, unsettled), IsRefused("may lack"));
  EXPECT_THAT(revive({.arrived = true}, {.state = api::Vm::MIGRATING}), IsRefused("may lack"));
  EXPECT_THAT(revive({}, {.epoch = 2, .alive = false, .state = api::Vm::MIGRATING}),
              IsRefused("may lack"));
}

}  // namespace
}  // namespace caravan

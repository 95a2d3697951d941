#include "registry/calls/judge.h"

#include <gtest/gtest.h>

#include <source_location>
#include <string>
#include <vector>

namespace caravan {
namespace {

using calls::Copy;
using enum Ruling::Action;
using enum Evidence::Owner;

constexpr uint64_t kUid = 7;
constexpr uint64_t kEpoch = 5;

records::Vm on(const std::string& host, uint64_t epoch, uint64_t uid = kUid) {
  records::Vm vm;
  vm.set_name("vm");
  vm.set_host(host);
  vm.set_uid(uid);
  vm.set_epoch(epoch);
  return vm;
}

records::Vm namesake_on(const std::string& host) { return on(host, 1, kUid + 1); }

// Every copy is on host a, in epoch 5.
Copy copy(Copy::State state, const std::string& migration = "") {
  Copy copy;
  *copy.mutable_vm() = on("a", kEpoch);
  copy.set_state(state);
  copy.set_migration(migration);
  return copy;
}

Copy resident() { return copy(Copy::RESIDENT); }
Copy leaving() { return copy(Copy::LEAVING, "m-1"); }
Copy in_round() { return copy(Copy::BUSY, "m-1"); }
Copy stopped() { return copy(Copy::STOPPED); }
Copy unsettled() { return copy(Copy::STOPPED, "m-1"); }
Copy saved() {
  Copy copy = resident();
  copy.set_saved(true);
  return copy;
}

struct Row {
  Copy copy;
  Evidence evidence;
  Ruling::Action action;
  std::source_location where = std::source_location::current();
};

void check(const std::vector<Row>& rows) {
  for (const Row& row : rows)
    EXPECT_EQ(judge(row.copy, row.evidence).action, row.action) << "line " << row.where.line();
}

// clang-format off

TEST(Judge, ACopyThatIsRecordedOrInARoundIsLeftAlone) {
  check({
      {resident(), {.record = on("a", 5)}, kKeep},
      {resident(), {.record = on("a", 5), .tombstone = 5}, kKeep},
      {leaving(), {.record = on("a", 5)}, kKeep},
      {stopped(), {.record = on("a", 5)}, kKeep},
      {in_round(), {}, kKeep},
      {in_round(), {.record = on("b", 6)}, kKeep},
      {in_round(), {.tombstone = 5}, kKeep},
      {in_round(), {.record = on("a", 5), .forgotten = true}, kCallOff},
      {leaving(), {.forgotten = true}, kCallOff},
      {unsettled(), {.forgotten = true}, kKeep},
  });
}

TEST(Judge, OnlyItsOwnTombstoneEndsACopy) {
  check({
      {resident(), {.tombstone = 5}, kEnd},
      {stopped(), {.tombstone = 5}, kEnd},
      {resident(), {.record = namesake_on("b"), .tombstone = 5}, kEnd},
      {unsettled(), {.tombstone = 6}, kEnd},
      {unsettled(), {.record = on("b", 9), .tombstone = 6}, kKeep},
      {stopped(), {.tombstone = 6}, kKeep},
      {resident(), {.tombstone = 6}, kStop},
      {resident(), {.tombstone = 4}, kStop},
  });
}

TEST(Judge, ASaveMakesNoRecordButAfterARestore) {
  check({
      {saved(), {.record = on("a", 5)}, kKeep},
      {saved(), {.record = on("a", 6)}, kKeep},  // It has been used up, as its agent will see.
      {saved(), {.record = on("a", 4)}, kRecord},
      {saved(), {.record = on("b", 7)}, kStop},
      {saved(), {.tombstone = 5}, kEnd},
      {saved(), {}, kStop},
      {saved(), {.record = namesake_on("a")}, kStop},
      {saved(), {.spoken = false, .recovering = true}, kRecord},
  });
}

TEST(Judge, WhatEtcdHasForgottenIsRecordedAgain) {
  check({
      {resident(), {}, kRecord},
      {resident(), {.record = on("a", 3)}, kRecord},
      {resident(), {.record = on("a", 6)}, kKeep},
      {leaving(), {}, kWait},
      {stopped(), {}, kKeep},
      {stopped(), {.record = on("b", 1), .owner = kLacks}, kKeep},
  });
}

TEST(Judge, OfTwoCopiesTheEarlierIsStopped) {
  check({
      {resident(), {.record = on("b", 6)}, kStop},
      {resident(), {.record = on("b", 5)}, kStop},
      {leaving(), {.record = on("b", 6)}, kStop},
      {resident(), {.record = on("b", 6), .owner = kLacks, .spoken = false, .recovering = true}, kStop},
      {resident(), {.record = on("b", 4), .owner = kRuns, .spoken = false, .recovering = true}, kRecord},
      {resident(), {.passed_over = true}, kStop},
      {resident(), {.record = on("b", 4), .passed_over = true, .spoken = false, .recovering = true}, kStop},
  });
}

TEST(Judge, OutsideARecoveryOnlyItsOwnerLetsAVmGo) {
  check({
      {resident(), {.record = on("b", 4)}, kWait},
      {resident(), {.record = on("b", 4), .spoken = false}, kWait},
      {resident(), {.record = on("b", 4), .recovering = true}, kWait},
      {resident(), {.record = on("b", 4), .owner = kRuns}, kStop},
      {resident(), {.record = on("b", 4), .owner = kLacks}, kRecord},
      {resident(), {.record = on("b", 4), .owner = kHasStopped}, kRecord},
      {resident(), {.record = on("b", 4), .owner = kGivenUp}, kRecord},
      {resident(), {.record = on("b", 4), .owner = kLacks, .moving = true}, kWait},
      {resident(), {.record = on("b", 4), .moving = true, .spoken = false, .recovering = true}, kWait},
      {resident(), {.record = on("a", 4), .moving = true}, kKeep},
  });
}

TEST(Judge, ANamesakeRunsOnAndGetsTheNameOnlyIfThatIsVacant) {
  check({
      {resident(), {.record = namesake_on("a")}, kRecord},
      {resident(), {.record = namesake_on("b"), .owner = kLacks}, kRecord},
      {resident(), {.record = namesake_on("b"), .owner = kLacks, .moving = true}, kKeep},
      {resident(), {.record = namesake_on("b"), .owner = kHasStopped}, kKeep},
      {resident(), {.record = namesake_on("b"), .spoken = false, .recovering = true}, kKeep},
  });
}

TEST(Judge, ADeletedHostThatReturnsGetsBackWhatWasOnlyGuessedAway) {
  check({
      {resident(), {.record = on("b", 6), .moving = true, .bequeathed = true}, kRecord},
      {resident(), {.record = on("b", 7), .bequeathed = true}, kStop},
      {resident(), {.bequeathed = true}, kStop},
  });
}

// clang-format on

std::vector<Evidence> all_evidence() {
  std::vector<std::optional<records::Vm>> records = {{}, namesake_on("a"), namesake_on("b")};
  std::vector<std::optional<uint64_t>> tombstones = {std::nullopt};
  for (const uint64_t epoch : {kEpoch - 1, kEpoch, kEpoch + 1, kEpoch + 2}) {
    records.insert(records.end(), {on("a", epoch), on("b", epoch)});
    tombstones.emplace_back(epoch);
  }
  std::vector<Evidence> all;
  for (const auto& record : records) {
    for (const auto& tombstone : tombstones) {
      for (const Evidence::Owner owner : {kUnheard, kRuns, kHasStopped, kLacks, kGivenUp}) {
        for (unsigned flags = 0; flags < 64; ++flags) {
          const auto flag = [&](unsigned bit) { return (flags >> bit & 1U) != 0; };
          all.push_back(
              {record, owner, flag(0), tombstone, flag(1), flag(2), flag(3), flag(4), flag(5)});
        }
      }
    }
  }
  return all;
}

TEST(Judge, OnAnyEvidenceNothingIsFreedWithoutATombstoneAndOnlyAResidentIsRecorded) {
  for (const Evidence& evidence : all_evidence()) {
    for (const Copy& each : {resident(), leaving(), in_round(), stopped(), unsettled()}) {
      const Ruling::Action action = judge(each, evidence).action;
      ASSERT_TRUE(action != kEnd || evidence.tombstone >= kEpoch);
      ASSERT_TRUE(action != kRecord || each.state() == Copy::RESIDENT);
      ASSERT_TRUE(each.state() != Copy::BUSY || action == kKeep || action == kCallOff);
    }
  }
}

}  // namespace
}  // namespace caravan

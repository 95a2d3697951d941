#include "registry/calls/authorize.h"

#include <google/protobuf/text_format.h>

#include "registry/calls/calls_testing.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"

namespace caravan {
namespace {

constexpr Code kAllowed = Code::kOk;
constexpr Code kDenied = Code::kPermissionDenied;
constexpr Code kInvalid = Code::kInvalidArgument;
constexpr Code kForgotten = Code::kDataLoss;

// How far m-1 has come, which takes vm0 and vm1 from a to b. Host c has no part in it.
enum Stage { kOpen, kLeave, kListed, kVouched };

struct Row {
  const char* caller;
  Code verdict;
  const char* request;
  Stage stage = kOpen;
};

#define VM(host) "{ name: 'vm0' host: '" host "' uid: 1 }"
#define MOVE(id, from, to) "id: '" id "' source: '" from "' destination: '" to "'"
#define EVENT(rest) "record_events { events { id: 'e-1' " rest " } }"

// clang-format off
const Row kRows[] = {
    {"c", Code::kUnimplemented, ""},
    {"../a", kInvalid, "sync {}"},

    {"c", kAllowed, "register_host { name: 'c' api_address: '192.0.2.3:1' }"},
    {"c", kDenied,  "register_host { name: 'a' api_address: '192.0.2.3:1' }"},
    {"c", kDenied,  "host: 'a' register_host { name: 'a' api_address: '192.0.2.3:1' }"},
    {"c", kInvalid, "register_host { name: 'c' api_address: '-oProxyCommand=x' }"},
    {"c", kAllowed, "sync { figures { templates { name: 't' host: 'c' } } }"},
    {"c", kInvalid, "sync { figures { templates { name: 't' host: 'a' } } }"},
    {"c", kInvalid, "publish_roster { vms { address: 'nowhere' } }"},
    {"c", kInvalid, "find_host: 'a/struck'"},
    {"c", kInvalid, "is_alive: ''"},

    {"c", kAllowed, EVENT("who: 'c' hosts: 'c' hosts: 'a'")},
    {"c", kAllowed, EVENT("who: 'ada' hosts: 'c'")},
    {"c", kAllowed, EVENT("who: 'a' hosts: 'c'")},  // An operator may be called that too.
    {"c", kDenied,  EVENT("who: 'a' hosts: 'a' hosts: 'c'")},
    {"c", kDenied,  EVENT("who: 'c' hosts: 'a'")},
    {"c", kDenied,  EVENT("who: 'ada'")},
    {"c", kInvalid, "record_events {}"},
    {"c", kInvalid, "record_events { events { id: '../x' who: 'c' hosts: 'c' } }"},

    {"c", kAllowed, "hold_ports { ip: '192.0.2.3' own { holdings { host: 'c' } } }"},
    {"c", kDenied,  "hold_ports { ip: '192.0.2.1' own { holdings { host: 'c' } } }"},
    {"b", kDenied,  "hold_ports { ip: '192.0.2.1' own { holdings { host: 'a' } } }"},
    {"c", kInvalid, "hold_ports { ip: '192.0.2.3' own { latest: -1 } }"},
    {"c", kDenied,  "read_ports: '192.0.2.1'"},

    {"c", kAllowed, "hold_template { record { name: 't' pages: 1 } }"},
    {"c", kInvalid, "hold_template { record { name: 't/a' pages: 1 } }"},
    {"c", kInvalid, "hold_template { record { name: 't' } }"},
    {"c", kAllowed, "report_template { name: 't' }"},
    {"c", kAllowed, "report_template { name: 't' copies { name: 't' pages: 1 } }"},
    {"c", kInvalid, "report_template { name: 't' copies { name: 'u' pages: 1 } }"},
    {"c", kInvalid, "report_template { name: 't/a' }"},

    {"c", kAllowed, "add_vms { vms " VM("c") " }"},
    {"c", kDenied,  "add_vms { vms " VM("a") " }"},
    {"c", kInvalid, "add_vms { vms { name: 'x' host: 'c' epoch: 18446744073709551615 } }"},
    {"c", kInvalid, "add_vms { vms { name: 'x' host: 'c' pages: 99999999999999 } }"},
    {"a", kAllowed, "remove_vms { vms " VM("a") " }"},
    {"c", kDenied,  "remove_vms { vms " VM("a") " }"},
    {"a", kAllowed, "tombstone_vms { vms " VM("a") " }"},
    {"c", kDenied,  "tombstone_vms { vms " VM("c") " vms " VM("a") " }"},
    {"c", kDenied,  "tombstone_unless_moved { vms " VM("a") " }"},
    {"c", kAllowed, "sync { inventory { copies { vm " VM("c") " } } }"},
    {"c", kDenied,  "sync { inventory { copies { vm " VM("a") " } } }"},
    {"c", kInvalid, "sync { inventory { copies { vm { name: 'a/b' host: 'c' } } } }"},
    {"c", kInvalid, "locate { vms {} }"},

    // An operator has let b revive vm0 from epoch 7.
    {"b", kAllowed, "revive_vm { vm " VM("b") " recorded_epoch: 7 }"},
    {"b", kDenied,  "revive_vm { vm " VM("b") " recorded_epoch: 8 }"},
    {"b", kDenied,  "revive_vm { vm { name: 'vm0' host: 'b' uid: 2 } recorded_epoch: 7 }"},
    {"b", kDenied,  "revive_vm { vm { name: 'vm1' host: 'b' uid: 1 } recorded_epoch: 7 }"},
    {"c", kDenied,  "revive_vm { vm " VM("c") " recorded_epoch: 7 }"},
    {"c", kDenied,  "revive_vm { vm " VM("b") " recorded_epoch: 7 }"},

    {"a", kAllowed, "open_migration { record { status { " MOVE("m-2", "a", "c") " } vms " VM("a") " } }"},
    {"c", kDenied,  "open_migration { record { status { " MOVE("m-2", "a", "c") " } vms " VM("a") " } }"},
    {"c", kInvalid, "open_migration { record { status { " MOVE("m-2", "c", "b") " } vms " VM("a") " } }"},
    {"c", kDenied,  "open_migration { record { status { " MOVE("m-2", "c", "b") " vms: 'vm1' } } }"},
    {"c", kDenied,  "open_migration { record { status { " MOVE("m-1", "c", "b") " } } }"},
    {"a", kAllowed, "open_migration { record { status { " MOVE("m-1.1", "a", "b") " round_of: 'm-1' } } }"},
    {"a", kDenied,  "open_migration { record { status { " MOVE("m-1.1", "a", "c") " round_of: 'm-1' } } }"},
    {"c", kDenied,  "open_migration { record { status { " MOVE("m-1.1", "c", "b") " round_of: 'm-1' } } }"},
    {"a", kForgotten, "open_migration { record { status { " MOVE("m-9.1", "a", "b") " round_of: 'm-9' } } }"},
    {"c", kInvalid, "open_migration { record { status { " MOVE("m-1.1", "c", "b") " } } }"},
    {"c", kInvalid, "open_migration { record { status { " MOVE("m-2", "c", "b") " round_of: 'm-1' } } }"},

    {"a", kAllowed,   "record_leave { id: 'm-1' }"},
    {"b", kDenied,    "record_leave { id: 'm-1' }"},
    {"b", kForgotten, "commit { id: 'm-1' }"},
    {"b", kAllowed,   "commit { id: 'm-1' }", kLeave},
    {"a", kAllowed,   "commit { id: 'm-1' }", kLeave},
    {"c", kDenied,    "commit { id: 'm-1' }", kLeave},
    {"b", kAllowed,   "abort { id: 'm-1' }"},
    {"c", kDenied,    "abort { id: 'm-1' }", kLeave},
    {"c", kForgotten, "abort { id: 'm-1.1' }"},
    {"c", kInvalid,   "abort { id: 'm-1/word' }"},
    {"a", kAllowed,   "retract { id: 'm-1' }", kLeave},
    {"b", kDenied,    "retract { id: 'm-1' }", kLeave},
    {"a", kInvalid,   "retract { id: 'm-1' attempt: 65536 }", kLeave},
    {"c", kDenied,    "probe { id: 'm-1' }"},

    {"b", kAllowed,   "list_arrivals { id: 'm-1' vms: 'vm0' }", kListed},
    {"b", kDenied,    "list_arrivals { id: 'm-1' vms: 'other' }", kListed},
    {"c", kDenied,    "list_arrivals { id: 'm-1' }", kListed},
    {"b", kAllowed,   "withdraw_arrivals { id: 'm-1' }", kListed},
    {"a", kDenied,    "withdraw_arrivals { id: 'm-1' }", kListed},
    {"a", kAllowed,   "seal_arrivals { id: 'm-1' }", kListed},
    {"b", kDenied,    "seal_arrivals { id: 'm-1' }", kListed},
    {"c", kDenied,    "decision { id: 'm-1' }", kListed},
    {"b", kAllowed,   "give_word { id: 'm-1' vms: 'vm0' refused: 'vm1' }", kListed},
    {"b", kDenied,    "give_word { id: 'm-1' refused: '-' }", kListed},
    {"c", kDenied,    "give_word { id: 'm-1' vms: 'vm0' }", kListed},
    {"a", kForgotten, "take_back { id: 'm-1' vms: 'vm0' }", kLeave},
    {"a", kAllowed,   "take_back { id: 'm-1' vms: 'vm0' refused: 'vm0' }", kListed},
    {"b", kDenied,    "take_back { id: 'm-1' vms: 'vm0' }", kListed},
    // b has said that it runs vm0, and refuses vm1.
    {"a", kDenied,    "take_back { id: 'm-1' vms: 'vm0' refused: 'vm0' }", kVouched},
    {"a", kAllowed,   "take_back { id: 'm-1' vms: 'vm1' }", kVouched},
    {"b", kAllowed,   "record_kept { id: 'm-1' vms: 'vm0' }"},
    {"a", kDenied,    "record_kept { id: 'm-1' }"},

    {"a", kAllowed, "record_ending { status { " MOVE("m-1", "a", "b") " } }"},
    {"b", kDenied,  "record_ending { status { " MOVE("m-1", "a", "b") " } }"},
    {"a", kAllowed, "close_migration { status { " MOVE("m-1", "a", "b") " } overwrite: true }"},
    {"b", kAllowed, "close_migration { status { " MOVE("m-1", "a", "b") " } }"},
    {"b", kDenied,  "close_migration { status { " MOVE("m-1", "a", "b") " } overwrite: true }"},
    {"b", kDenied,  "close_migration { status { " MOVE("m-1", "b", "a") " } overwrite: true }"},
    {"c", kDenied,  "close_migration { status { " MOVE("m-1", "a", "b") " } }"},
    {"c", kDenied,  "close_migration { status { " MOVE("m-1", "c", "b") " } }"},
    {"c", kDenied,  "close_migration { status { " MOVE("m-1.1", "c", "b") " round_of: 'm-1' } }"},
    {"a", kDenied,  "close_migration { status { " MOVE("m-1", "a", "b") " committed_vms: 'other' } }"},
    {"c", kAllowed, "close_migration { status { " MOVE("m-2", "c", "") " } }"},
    {"c", kDenied,  "close_migration { status { " MOVE("m-2", "a", "c") " } }"},
    // m-0 was refused before it was opened.
    {"c", kDenied,  "close_migration { status { " MOVE("m-0", "c", "b") " } overwrite: true }"},

    {"b", kAllowed,        "find_migration: 'm-1'"},
    {"c", Code::kNotFound, "find_migration: 'm-1'"},
    {"b", Code::kNotFound, "find_migration: ''"},
};
// clang-format on

class Authorize : public CallsFixture {
 protected:
  void reach(Stage stage) {
    open_migration();
    api::Migration refusal = move_of(vms_, "m-0", {"b"}).status();
    must(a_.close_migration(refusal, /*overwrite=*/true));
    must(store_->transact({.writes = {{keys::permit("b", "vm0"), permit_for(1, 7)}}}));
    if (stage == kLeave) must(a_.record_leave("m-1", 0));
    if (stage >= kListed) {
      commit();
      must(b_.list_arrivals("m-1", both_));
    }
    if (stage == kVouched) must(b_.give_word("m-1", {&both_[0], 1}, {&both_[1], 1}));
  }

  // It is shown only the records that it has asked for.
  Status judge(const std::string& caller, const calls::Request& request) {
    Grounds grounds = grounds_of(caller, request);
    std::ranges::move(grounds.advice, std::back_inserter(grounds.records));
    return authorize(caller, request, must(store_->read(grounds.records)));
  }
};

class AuthorizeRow : public Authorize, public testing::WithParamInterface<Row> {};

TEST_P(AuthorizeRow, HasItsVerdict) {
  const Row& row = GetParam();
  reach(row.stage);
  calls::Request request;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(row.request, &request));
  const Status verdict = judge(row.caller, request);
  EXPECT_EQ(verdict.code(), row.verdict) << row.caller << ": " << row.request << "\n" << verdict;
}

INSTANTIATE_TEST_SUITE_P(Table, AuthorizeRow, testing::ValuesIn(kRows));

TEST_F(Authorize, NoHostCanGiveAnotherMoreMigrationsThanItHasThreadsFor) {
  const std::vector<records::Vm> vms = group_on({"c"}, 1);
  must(c_.add_vms(vms));
  const auto open = [&](size_t n) {
    return c_.open_migration(move_of(vms, fmt::format("m-{}", n), {"b"}));
  };
  for (size_t n = 0; n < kMostOpenMigrations; ++n) must(open(n));
  EXPECT_THAT(open(kMostOpenMigrations), FailsWith(Code::kFailedPrecondition, "is the most"));
  must(open(0));  // A repeat is not one more.
  must(c_.close_migration(move_of(vms, "m-0", {"b"}).status(), /*overwrite=*/true));
  must(open(kMostOpenMigrations));
}

}  // namespace
}  // namespace caravan

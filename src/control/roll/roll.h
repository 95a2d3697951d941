#pragma once

// Rolling maintenance as a state machine. It does no I/O: the whole state is an api::Roll, and what
// is to be done for a host follows from its step.
//
//   PENDING ─▶ DRAINING ─▶ SERVICING ─▶ RETURNING ─▶ DONE ◀─▶ REFILLING
//    │ ▲───────────┤           ├─▶ INTERRUPTED │
//    └─▶ SKIPPED   └───────────┴───────────────┴─▶ FAILED
//
// A step is stored before its work starts. Draining and waiting for a host's return are safe to do
// again, so a new runner simply does. A hook is not, so that is left to the operator.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "control/roll/doubling.h"
#include "plan/layout.h"
#include "plan/rules.h"
#include "proto/agent.pb.h"
#include "proto/fleet.pb.h"
#include "registry/records/labels.h"

namespace caravan {

// How the reason of a host begins, if that is why it has failed.
inline constexpr const char* kLostLastCopy =
    "it is back, but has lost the fleet's last copy of template";

inline Labels selector_of(const api::RollOptions& options) {
  return {options.selector().begin(), options.selector().end()};
}

inline bool is_over(const api::Roll& roll) { return roll.state() >= api::Roll::HALTED; }
// An open roll has its sites to itself. One that has halted is over for its runner, but still open.
inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::HALTED; }
inline bool is_called_off(const api::Roll& roll) {
  return roll.state() == api::Roll::CANCELLING || roll.state() == api::Roll::CANCELLED;
}
inline bool is_moving(const api::RollHost& host) {
  return host.step() == api::RollHost::DRAINING || host.step() == api::RollHost::REFILLING;
}
inline bool is_stuck(const api::RollHost& host) { return host.step() > api::RollHost::DONE; }
// An operator has given it a new turn, but it has been out of service since the last.
inline bool awaits_second_turn(const api::RollHost& host) {
  return host.step() == api::RollHost::PENDING && host.half_serviced();
}
// It has failed after its hook began, and the roll leaves it cordoned.
inline bool is_left_out(const api::RollHost& host) {
  return host.step() == api::RollHost::FAILED && host.cordoned();
}
inline bool is_under_way(const api::RollHost& host) {
  return host.step() > api::RollHost::PENDING && host.step() < api::RollHost::DONE;
}
uint32_t count_hosts(const api::Roll& roll, api::RollHost::Step step);
// Null if it is not in the roll.
api::RollHost* find_host(api::Roll& roll, const std::string& name);
const api::RollHost* find_host(const api::Roll& roll, const std::string& name);
// The wait before a retry, when there have been so many earlier ones.
int64_t backoff_ms(const api::RollOptions& options, uint32_t earlier);
// Hosts that are under way, and those whose hook may still be running.
int64_t count_in_hand(const api::Roll& roll);
// Those, and the ones that have been left out of service or await a second turn.
int64_t count_unavailable(const api::Roll& roll);
inline uint32_t most_unavailable(const api::RollOptions& options) {
  return options.max_unavailable() > 0 ? options.max_unavailable() : options.max_parallel();
}

// The roll is not done while such a mix is left. Another has lost a host that it would need.
bool is_owed_a_refill(const api::Roll& roll, const Mix& mix);
// The hosts from which a refill has failed since the roll was last resumed.
std::set<std::string> failed_refills(const api::Roll& roll);

void end_turn(api::RollHost& host, api::RollHost::Step step, const std::string& reason,
              int64_t now_ms);

// Of the hosts that the selector picks now. NOT_FOUND if there are none.
Result<api::Roll> make_roll(const std::string& id, const api::RollOptions& options,
                            const Fleet& fleet, int64_t now_ms);

// What a runner does.

void take_over(api::Roll& roll, const std::string& runner);
// The work of `host`'s step has ended so. `host` has the figures from after it.
void end_step(api::Roll& roll, const api::Host& host, const Status& result, int64_t now_ms);
// The work of `host`'s step was not begun, and must wait. That is not a failure.
void put_off(api::Roll& roll, const std::string& host);
// The host has another claim than this runner's, and so its hook has not been run.
void note_earlier_hook(api::Roll& roll, const std::string& host, const std::string& why);
// A host that has left the fleet needs no service, so it is done, once any task of its has ended.
void excuse_deleted(api::Roll& roll, const std::string& host, int64_t now_ms);
// The registry has been silent, so no pending host counts as having been away before `until_ms`.
void excuse_absences(api::Roll& roll, const Fleet& fleet, int64_t until_ms, int64_t now_ms);
// Gives the roll's mixes as they are now, or null if that is not known yet. It is asked only once a
// site may need a refill. If it is empty, there are none.
using MixFinder = std::function<const Mixes*()>;
// Begins as many hosts as are allowed, and ends the roll when nothing is left to do. It gives the
// hosts for whose surveys a site waits. Without `surveys`, it goes by the hosts' figures alone.
std::vector<std::string> advance(api::Roll& roll, const Fleet& fleet, const RuleMap& rules,
                                 int64_t now_ms, const Surveys* surveys = nullptr,
                                 const MixFinder& find_mixes = {});

// So that no write grows with the fleet, one changes at most so many hosts that are not under way.
inline constexpr size_t kMostIdleChanges = 256;
// Takes back the changes beyond that, which `advance` will make again, and any end that they led
// to.
void defer_surplus(const api::Roll& before, api::Roll& after);
// Quick enough for each of ten thousand hosts at each step. Their plain bytes would not do, since a
// copy may have the entries of a map in another order.
bool is_same(const google::protobuf::MessageLite& one, const google::protobuf::MessageLite& other);

// What an operator does. Hosts that are under way finish in spite of a pause. After a cancel,
// drains are aborted and no further hook starts.

Status pause_roll(api::Roll& roll, const std::string& by);
Status resume_roll(api::Roll& roll);
Status cancel_roll(api::Roll& roll, const std::string& by);
// Gives stuck hosts a new turn, hook included. No names means all that failed or were skipped.
Status retry_hosts(api::Roll& roll, const std::vector<std::string>& names, int64_t now_ms);
// Gives them no turn, unless they are retried. They must be in service.
Status skip_hosts(api::Roll& roll, const std::vector<std::string>& names, const std::string& by,
                  int64_t now_ms);
// Takes their hooks as done, and goes on to wait for their return.
Status accept_hosts(api::Roll& roll, const std::vector<std::string>& names);

}  // namespace caravan

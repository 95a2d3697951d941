// What an operator does to a roll, as roll.h declares it.

#include <algorithm>

#include "control/roll/roll.h"

namespace caravan {
namespace {

using api::Roll;
using api::RollHost;

Status check_not_ended(const Roll& roll) {
  if (roll.state() < Roll::CANCELLED && roll.state() != Roll::CANCELLING) return ok();
  return error(Code::kFailedPrecondition, "roll {} is {}; `caravan fleet roll` starts another",
               roll.id(), roll.state() == Roll::DONE ? "done" : "cancelled");
}

// A roll that had stopped has work again, and waits for `fleet resume`. The operator has seen the
// failures with which it stopped, so those that are left do not halt it again.
void reopen(Roll& roll) {
  const uint32_t failed = count_hosts(roll, RollHost::FAILED);
  roll.set_failures_forgiven(is_over(roll) ? failed : std::min(roll.failures_forgiven(), failed));
  if (is_over(roll)) roll.set_state(Roll::PAUSED);
  roll.clear_reason();
  roll.clear_ended_unix_ms();
}

Result<RollHost*> find_stuck(Roll& roll, const std::string& name) {
  RollHost* const host = find_host(roll, name);
  if (host != nullptr && is_stuck(*host)) return host;
  return invalid(
      "{0} is not a failed, interrupted or skipped host of roll {1}; see `caravan fleet status "
      "{1}`",
      name, roll.id());
}

}  // namespace

Status pause_roll(Roll& roll, const std::string& by) {
  RETURN_IF_ERROR(check_not_ended(roll));
  if (is_over(roll)) return ok();
  roll.set_state(Roll::PAUSED);
  roll.set_reason("paused by " + by);
  return ok();
}

Status resume_roll(Roll& roll) {
  RETURN_IF_ERROR(check_not_ended(roll));
  for (RollHost& host : *roll.mutable_hosts()) {
    if (!host.failed_refills().empty()) host.clear_reason();
    host.clear_failed_refills();
  }
  reopen(roll);
  roll.set_state(Roll::RUNNING);
  return ok();
}

Status cancel_roll(Roll& roll, const std::string& by) {
  if (roll.state() == Roll::DONE) return check_not_ended(roll);
  roll.set_state(is_over(roll) ? Roll::CANCELLED : Roll::CANCELLING);
  roll.set_reason("cancelled by " + by);
  return ok();
}

Status retry_hosts(Roll& roll, const std::vector<std::string>& names, int64_t now_ms) {
  RETURN_IF_ERROR(check_not_ended(roll));
  std::vector<RollHost*> chosen;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(chosen.emplace_back(), find_stuck(roll, name));
  }
  for (RollHost& host : *roll.mutable_hosts()) {
    if (names.empty() && is_stuck(host) && host.step() != RollHost::INTERRUPTED)
      chosen.push_back(&host);
  }
  for (RollHost* host : chosen) {
    end_turn(*host, RollHost::PENDING, "", 0);
    host->set_half_serviced(host->cordoned());
    host->set_turn(host->turn() + 1);
    if (host->half_serviced()) host->set_started_unix_ms(now_ms);
    host->clear_failed_attempts();
    host->clear_retry_unix_ms();
    host->clear_absent_since_unix_ms();
  }
  reopen(roll);
  return ok();
}

Status skip_hosts(Roll& roll, const std::vector<std::string>& names, const std::string& by,
                  int64_t now_ms) {
  RETURN_IF_ERROR(check_not_ended(roll));
  for (const std::string& name : names) {
    RollHost* const host = find_host(roll, name);
    if (host == nullptr) return invalid("{} is no host of roll {}", name, roll.id());
    if (host->cordoned() || (host->step() != RollHost::PENDING && !is_stuck(*host))) {
      return error(Code::kFailedPrecondition,
                   "{0} cannot be skipped, since its turn has come; see `caravan fleet status {1}`",
                   name, roll.id());
    }
    end_turn(*host, RollHost::SKIPPED, "skipped by " + by, now_ms);
  }
  roll.set_failures_forgiven(
      std::min(roll.failures_forgiven(), count_hosts(roll, RollHost::FAILED)));
  return ok();
}

Status accept_hosts(Roll& roll, const std::vector<std::string>& names) {
  RETURN_IF_ERROR(check_not_ended(roll));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(RollHost* const host, find_stuck(roll, name));
    // Nobody accepts a loss that they have not been told of.
    if (host->reason().starts_with(kLostLastCopy)) host->clear_templates();
    end_turn(*host, RollHost::RETURNING, "", 0);
    host->clear_incarnation();  // The operator has vouched for it, restarted or not.
    host->clear_hook_ended_unix_ms();
  }
  reopen(roll);
  return ok();
}

}  // namespace caravan

#pragma once

// The work of a roll's steps. Each blocks, and may be done again from the start.

#include <atomic>
#include <optional>

#include "control/client/client.h"
#include "proto/fleet.pb.h"

namespace caravan {

// What the runner wants of the tasks that are under way.
enum class Directive {
  kGoOn,
  kCancel,  // Abort drains.
  kLeave,   // Return soon, and leave drains running for the next runner.
};

struct HostTask {
  Client client;
  std::string roll;
  std::string runner;
  api::RollOptions options;
  api::RollHost host;  // Cordoned, unless it is to be refilled.
  const std::atomic<Directive>& directive;
  uint64_t claimant = 0;  // For the host's next hook.
  // When the roll began, or an operator last asked for this host's hook again, unless this runner
  // has had the roll all along. etcd may have been restored since.
  std::optional<int64_t> unseen_since_unix_ms;

  // OK once the host has no VM and no copy of one, and none can arrive.
  Status empty_host() const;
  // The last look before its hook: this runner still holds its cordon, and it is still empty. Gives
  // the claim that the host has kept, and the hook may run only if that is the `claimant`'s.
  Result<api::HookClaim> clear_for_hook() const;
  // Tells the host that the hook of that claim has ended, if it answers.
  void end_hook(const api::HookClaim& claim) const;
  // After a failure, returns once no move of this step goes on, since the limits count it till
  // then.
  void outlast_moves() const;
  // OK once its agent answers, and its reference counts are right.
  Status await_return() const;
  // OK once those of `lodgers` that shared a host with other VMs have come to this one.
  Status refill(const std::vector<std::string>& lodgers) const;

 private:
  Result<uint32_t> count_vms_when_quiet() const;
  Status check_selected() const;
  Status check_in_charge() const;
  api::HookClaim own_claim() const;
  Result<api::HookClaim> claim_hook(const AgentClient& agent) const;
  void note_return(const AgentClient& agent) const;
  Status drain() const;
  Status take_in(const std::vector<std::string>& lodgers) const;
  Status see_through(api::Migration status) const;
  void cancel(const api::Migration& migration) const;
};

}  // namespace caravan

#pragma once

// The work of a roll's steps. Each blocks, and may be done again from the start.

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "control/client/client.h"
#include "control/roll/roll_moves.h"
#include "proto/fleet.pb.h"

namespace caravan {

struct HostTask {
  Client client;
  std::string roll;
  std::string runner;
  std::function<api::RollOptions()> options;  // An operator may change them at any moment.
  api::RollHost host;                         // Cordoned, unless it is to be refilled.
  const std::atomic<Directive>& directive;
  RollMoves& moves;

  // OK once the host's agent has said that it may be switched off.
  Status empty_host() const;
  // The last look before its hook: this runner still holds its cordon, and it is still empty. If
  // the hook of a roll that etcd has forgotten may still run there, it gives words that say so.
  Result<std::string> clear_for_hook() const;
  // Tells the host and the registry, if they answer.
  void end_hook(const std::optional<AgentClient>& agent) const;
  // OK once its agent answers and its reference counts are right.
  Status await_return() const;
  // OK once the group that it is to take has come, or is no longer mixed on its source.
  Status refill() const;

 private:
  HostTask reading_ahead(std::vector<KeyRange> ranges) const;
  Status await_quiet() const;
  Result<uint32_t> count_vms(const Client& reader) const;
  Result<AgentClient> check_empty() const;
  Status check_selected() const;
  Status check_in_charge() const;
  Result<std::string> find_forgotten_hook() const;
  Result<std::string> look_for_return(const api::RollOptions& ordered, const api::Host& now) const;
  void note_return(const AgentClient& agent) const;
  Status drain() const;
  Status choose_targets(Wish& wish) const;
  Status resume_vms(const AgentClient& agent) const;
  Status take_in() const;
  Status move(const std::vector<std::string>& vms, const std::string& from,
              const std::string& to) const;
};

// The host's record as `reader` has it, with its agent's figures. A busy agent is waited for.
Result<api::Host> await_figures(const Client& client, const Client& reader,
                                const std::string& name);
// OK once the host has no saved VM left.
Status resume_saved(const AgentClient& agent);

}  // namespace caravan

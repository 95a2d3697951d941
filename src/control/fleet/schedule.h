#pragma once

// Which hosts of a roll go next, and where to. It does no I/O.
//
// Hosts move in chains: a spare is serviced first, takes a full host's VMs, and that host is the
// next spare. So a site has as many drains at once as it has spares, each VM moves once, and every
// group ends on a host of its own.
//
// A drain that would leave its VMs short of room to grow, and shorter than they are, comes last.
//
// Only a site that cannot go on otherwise doubles two groups up on one host, which makes a spare.
// When the site is through, one of the two refills the spare that is left over.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/fleet/roll.h"

namespace caravan {

struct Turn {
  enum class Kind { kDrain, kRefill };

  std::string host;
  // Empty if the host has no VMs, or if they seem to fit nowhere and waiting cannot help. Then
  // placement has the last word.
  std::string destination;
  // The host whose VMs are to leave again in the end, if the drain may double up. For a refill, the
  // one whose VMs `host` takes.
  std::string lodgers_of;
  Kind kind = Kind::kDrain;
  bool tight = false;  // The VMs are expected to outgrow the destination.
};

struct Turns {
  std::vector<Turn> turns;
  std::vector<std::string> to_survey;  // At sites where the hosts' figures do not settle it.
};

// No two turns, earlier ones included, share a host or a destination. So that no write grows with
// the fleet, there are at most so many.
inline constexpr int64_t kMostTurnsAtOnce = 128;
Turns next_turns(const api::Roll& roll, const Fleet& fleet, const RuleMap& rules, int64_t now_ms,
                 const Surveys* surveys = nullptr);

// The drains that wait only for the roll's limits on the whole fleet, and have their spares. There
// are at most as many as can begin at once.
std::vector<Turn> upcoming_drains(api::Roll roll, const Fleet& fleet, const RuleMap& rules,
                                  int64_t now_ms);

// Begins a turn that has been given for this roll.
void begin(api::Roll& roll, const Turn& turn, const Fleet& fleet, int64_t now_ms);

// The turns of one site, for as long as they only follow chains and no step fails. They are those
// that `next_turns` would give, without its look at every host. All arguments must outlive it.
class Chains {
 public:
  Chains(const api::Roll& roll, const Fleet& site, const RuleMap& rules, const Surveys* surveys);
  ~Chains();

  // Whether hosts are due, and none can go before a step that is under way has ended.
  bool waits_for_a_spare() const;
  // Empty if it takes `next_turns` to tell.
  std::optional<Turn> take_turn();
  void note_done(const api::Host& host, const api::RollHost& progress);

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

}  // namespace caravan

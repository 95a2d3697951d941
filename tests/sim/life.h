#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "hypervisor/simulated/guest/twin.h"
#include "hypervisor/simulated/scenario/layout.h"
#include "proto/records.pb.h"
#include "sim/copy.h"

namespace caravan::sim {

struct Move;

// One host's copy of a VM. If it is lent, it can outlive a process and get another.
struct Holding {
  Copy* copy;            // Its latest process.
  const Process* agent;  // The latest that has had it in hand.
  Standing standing = Standing::kCreating;
  Move* move = nullptr;             // While it is lent or in doubt.
  std::optional<Time> whole_since;  // One that arrives is whole once it has leave.
  std::optional<Time> until;        // When it was ended, or destroyed by faults.
  bool given_up = false;            // By an operator.
  bool relaunched = false;          // Its latest process is a new one, and has yet to run.
  bool launching = false;           // Its agent is still starting that process.
};

// All that the oracle knows of one VM, whichever hosts it passes through.
struct Life {
  // Clients use the first word of each client page.
  using Word = uint64_t;

  // Takes note of the first copy, before that has run.
  void begin(const Copy& first);
  // How the pages that are present differ from what its twin and its clients say. Empty if not.
  std::string find_difference(const Copy& copy) const;
  Copy* copy_that_is(Standing standing) const;
  bool whole_on(const Machine& machine, Time time) const;
  bool free_since(Time time) const;  // To execute, at any moment from then until now.
  bool deleted() const { return !promised && !record; }
  Copy& latest_on(const Machine& machine) const;  // There must have been one.

  WorkloadSpec spec;
  uint32_t index = 0;  // In its set, of `count`.
  uint32_t count = 1;
  std::optional<Origin> origin;  // A clone's is its memory at birth.
  // For each client page: the value last acknowledged or read, and then those sent since, in order.
  std::array<std::vector<Word>, kClientPages> possible;
  std::set<Word> given_up;  // Their clients have hung up on them.
  // For each page, when a write last faulted. Nothing else can take a page out of its share.
  std::vector<Time> write_faults;

  std::vector<Copy*> copies;
  std::deque<Holding> holdings;
  std::optional<records::Vm> record;  // What etcd says.
  Move* move = nullptr;               // The latest.

  // Its memory is compared whenever another copy takes over, or the same one in another standing.
  std::pair<const Copy*, Standing> last_compared{};
  uint64_t steps = 0;  // When it last executed.
  Time last_free_at{};

  std::string revived_on;        // The host where an operator has ordered that.
  Time saved_at{};               // When a host last ended a copy for a file.
  bool epoch_may_lead = false;   // Its host may raise that before the registry hears of it.
  bool may_be_saved = false;     // Its host may end it for a file, and raise its epoch.
  bool erased = false;           // It has had a record, and lost it.
  bool promised = false;         // An operator was told that it exists, and has not given it up.
  bool claimed_by_liar = false;  // In a recovery, when any host's first word counts.
};

}  // namespace caravan::sim

#pragma once

#include <algorithm>
#include <vector>

#include "migration/protocol/commit.h"
#include "migration/protocol/copy.h"
#include "migration/protocol/link.h"
#include "migration/protocol/loan.h"
#include "migration/protocol/word.h"

namespace caravan::protocol {

// One end of a migration: a link, a copy, a loan for each guest, a commit, and a word.
//
// It is a plain value that does no I/O and reads no clock. Events go in through `step`, and the
// effects that come out are for the caller to carry out. The agent, the simulator and the
// exhaustive exploration all run this code.
template <typename Copy, typename Loan, typename Commit>
class Protocol {
 public:
  struct State {
    Copy copy;
    std::vector<Loan> loans;
    Commit commit;
    word::State word;
    Facts facts;
  };

  // The terms must outlive it.
  explicit Protocol(const Terms& terms)
      : Protocol(terms, {.loans = std::vector<Loan>(terms.vms.size())}) {}
  Protocol(const Terms& terms, State state) : terms_(&terms), state_(std::move(state)) {}

  // The only way in which the state changes. Any guest that the event names must be of the group.
  [[nodiscard]] std::vector<Effect> step(const Event& event, Instant now, Look look);

  // What it wants of the registry. Ask until there is an answer, one request at a time, and for
  // each try come here again. One that has finished may still owe its word, or await the peer's.
  std::optional<Request> registry_request(Look look) const {
    if (state_.word.owed || at_end(state_.commit)) return request(state_.word, look);
    if (std::optional<Request> wanted = request(state_.commit, state_.facts, look)) return wanted;
    if (std::optional<Request> wanted = request(state_.facts.link)) return wanted;
    return request(state_.copy);
  }

  // No guest will move any more.
  bool finished() const {
    return at_end(state_.copy) && at_end(state_.commit) &&
           std::ranges::all_of(state_.loans, [](const Loan& loan) { return at_end(loan); });
  }

  // It would go on if it had a new link.
  bool suspended() const {
    return is<link::Suspended>(state_.facts.link) && !at_end(state_.commit);
  }

  const Terms& terms() const { return *terms_; }
  const State& state() const { return state_; }
  const Loan& loan(GuestIndex guest) const { return state_.loans.at(raw(guest)); }

 private:
  void dispatch(const Event& event, Reaction& reaction);

  const Terms* terms_;
  State state_;
};

using SourceProtocol = Protocol<source_copy::State, source_loan::State, source_commit::State>;
using DestinationProtocol =
    Protocol<destination_copy::State, destination_loan::State, destination_commit::State>;

// Whether a guest that is handed over now would find a lease, and a way to commit. One without a
// loan stands still until then, so etcd must have answered just now: a ProbeWanted turns
// kForLoans into kForAny. Nothing but time helps while the link seems to have stalled.
enum class Readiness { kNone, kOnlyForLoans, kForLoans, kForAny };
Readiness readiness_for_handover(const SourceProtocol& source, Instant now);

// What the source says in each heartbeat while a guest that has leave shows no life: it has these
// of that round alive, so the destination may end its copies.
Guests guests_held(const SourceProtocol& source, Look look);

// What a destination that has aborted says to a source that dials again. Only the one that took the
// offer may say it.
std::optional<Abort> last_word_of(const DestinationProtocol& destination);

// These settle one round from what a host has, as after a restart, and have no link. `kept` are the
// guests whose copies here wait for its outcome. The source must be told whether it may have given
// leave, and the destination's copies all have it. `attempt` is the one noted beside those copies.
// `ahead` are those of them that run on the source already.
SourceProtocol recover_source(const Terms& terms, const Guests& kept, const Guests& ahead,
                              uint16_t attempt, bool leave, Instant now, Look look);
DestinationProtocol recover_destination(const Terms& terms, const Guests& kept, uint16_t attempt);

}  // namespace caravan::protocol

#pragma once

// All that the protocol is told, and all that it orders.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/outcome.h"

namespace caravan::protocol {

using Guests = std::vector<GuestIndex>;  // In rising order.

inline bool contains(const Guests& guests, GuestIndex guest) {
  return std::ranges::binary_search(guests, guest);
}

inline Guests without(Guests guests, const Guests& others) {
  std::erase_if(guests, [&](GuestIndex guest) { return contains(others, guest); });
  return guests;
}

inline Guests among(const Guests& guests, const Guests& others) {
  return without(guests, without(guests, others));
}

inline Guests with(Guests guests, const Guests& others) {
  for (const GuestIndex guest : without(others, guests))
    guests.insert(std::ranges::upper_bound(guests, guest), guest);
  return guests;
}

// Guests commit in rounds. By default the whole group is the only one, and has the number 0. With
// `--commit each` rounds count from 1, and each is a migration of its own to the registry.
struct Round {
  uint32_t number = 0;
  Guests guests;
  uint16_t attempt = 0;  // How often the whole group's leave has been retracted before.
};

// It is unconfirmed if this end has stopped waiting to learn whose the guests are.
enum class Conclusion { kAborted, kRefused, kFits, kCommitted, kUnconfirmed };

// clang-format off

// Messages from one end to the other. They arrive in order, until the link is lost. A guest's loans
// are numbered from 1, so that nothing from an earlier one counts.
// A grant replaces the lease before it, and is known by when it was asked for. Only the destination
// reads that clock.
struct Renew { Instant asked_at; Duration length; std::optional<Instant> holds; };
struct Grant { Instant until; Instant asked_at; };
struct Running { GuestIndex guest; };
// A gentle recall lets the guest's last checkpoint come back first.
struct Recall { GuestIndex guest; uint32_t loan; bool gently = false; };
struct Returned { GuestIndex guest; uint32_t loan; };  // It executes there no more.
struct Leave { Round round; };            // The source gives up its right to abort these alone.
struct Declined { uint32_t round; uint16_t attempt = 0; };  // The destination has not taken that leave.
// Of the guests that the list of arrivals gives its sender: those that it has alive as it speaks,
// and those that it has never run as its own, and never will. Of any others it cannot say. A guest
// is refused only if its copy has died.
struct Word { uint32_t round; Guests alive; Guests refused; };
// It will abort, once the round is settled. It names the copies that have died with their leave.
struct Failing { std::string reason; Guests dead; };
// No further commit can win. It names the last round that did, since that may be news. The
// destination that said it repeats it to a source that dials again, with that round's dead copies.
struct Abort { std::string reason; std::optional<uint32_t> won; bool repeated = false; Guests dead; };
using PeerMessage = std::variant<
    Renew, Grant, Running, Recall, Returned, Leave, Declined, Word, Failing, Abort>;

// Requests to the registry. A request stands until it is answered.
struct Probe {};                                   // Answered by Reachable.
// By GiveUp if it is known to be gone. The fields are those of the LinkLost.
struct CheckPeer { bool reset; Conclusion verdict = Conclusion::kAborted; };
struct Record { Round round; };                    // By Recorded.
struct Abandon { Round round; };                   // Records it as aborted. By Decided.
// By Decided. With `retry`, a retraction of this attempt's leave serves in place of an `abort`.
struct Decide { Round round; Outcome proposal; bool retry = false; };
struct List { Round round; Guests arrivals; };     // Unless there is a list already. By Listed.
// Erases the destination's list of the whole round, unless it has tried before. By Withdrawn or Listed.
struct Withdraw { Round round; };
struct Seal { Round round; };                      // Forbids a withdrawal. By Listed or Withdrawn.
struct Read { Round round; };                      // By Listed, Withdrawn or Decided.
// Makes the source their owner. Nothing else in etcd says why for the `reclaimed`. By TakenBack.
struct TakeBack { Round round; Guests guests; Guests reclaimed; };
struct Vouch { Round round; Word word; };          // By Vouched.
using Request = std::variant<
    Probe, CheckPeer, Record, Abandon, Decide, List, Withdraw, Seal, Read, TakeBack, Vouch>;

struct Reachable {};
struct Recorded { uint32_t round; };
// If the leave has only been `retracted`, that is the `abort` of this attempt, and the round has no
// outcome yet.
struct Decided { uint32_t round; Outcome outcome; bool retracted = false; };
// Those that are gone have since been deleted, revived or moved on, each at an operator's order.
struct Listed { uint32_t round; Guests arrivals; Guests gone; std::optional<Word> peers_word; bool sealed = false; };
struct Withdrawn { uint32_t round; Guests gone; };  // The list is to be written anew.
// One that has no new epoch is gone.
struct TakenBack { uint32_t round; Guests guests; std::map<GuestIndex, Epoch> epochs; };
struct Vouched { uint32_t round; };
struct Forgotten {};                       // In place of any answer: etcd has lost the migration.

// What happens on this host.
struct Tick { Duration lease{}; };         // On the destination, with the lease that the path needs.
struct GiveUp { std::string reason; Conclusion verdict = Conclusion::kAborted; };
struct Cancelled {};                       // An operator will wait no longer for the peer.
// The host will wait no longer for etcd either, and can save only the copies that are let go.
struct GoingDown { std::string reason; };
// It was reset, or else it fell silent. The verdict is for when no other link comes.
struct LinkLost { std::string reason; bool reset = false; Conclusion verdict = Conclusion::kAborted; Instant heard_at{}; };
struct DialFailed { std::string reason; };  // For another cause than silence.
struct Reconnected {};                     // To the same peer, with what it had.
struct Proven {};                          // This link has carried pages, or lasted, or need not.
struct StallLimit { Duration max_stall; };  // The operator's.
// On every tick: how much is left of this phase, and what is in the way if that does not fall. It is
// excused while it waits for an operator or for etcd, and when an operator changes its terms.
struct Remaining { int64_t left; std::string obstacle; };
struct Excused {};
struct ProbeWanted {};                     // A guest is due that would have no loan.
struct Offered {};                         // The offer has been sent, or has come.
struct Admitted {};
struct Built {};                           // The destination has every page table and process.
struct Freed {};                           // The frames of the guests that have moved.
struct Booted { GuestIndex guest; };       // An arriving guest has a process.
struct Due { GuestIndex guest; bool on_loan = true; };  // The policy wants it handed over.
struct Wanted { GuestIndex guest; };       // The policy wants it back.
struct Paused { GuestIndex guest; };       // It executes no more.
struct HandedOver { GuestIndex guest; uint32_t loan; bool on_loan = true; };
// Taken on the destination, or staged on the source. Applied is the source's receipt for it.
struct Checkpoint { GuestIndex guest; uint32_t loan; uint64_t number; bool last = false; };
struct Applied { GuestIndex guest; uint64_t number; };
struct Rejected { GuestIndex guest; };     // The source cannot apply its checkpoint.
// For a whole lease it has had no page or receipt, or no life. On the source: a request has waited
// for as long as it may.
struct Overdue { GuestIndex guest; };
struct Audited { GuestIndex guest; };      // It has passed, as far as this end can tell.
struct Died { GuestIndex guest; };
// On the destination, these are now the guests whose processes have shown no life for a lease.
// Heartbeats tell the source.
struct Silent { Guests guests; };
struct Answered { Guests guests; };        // Each has shown life since its last Call.
// The source has said that it has these alive, which is fresh news until then. One is `silent` here.
struct Held { Guests guests; Instant until; GuestIndex silent; Duration silent_for; };
struct PeerRegistry { bool away; };        // As the destination's heartbeats say.
// On a short path, a guest has no loan, and for a whole lease nothing has brought its leave nearer.
struct Stalled {};

// What one machine tells the others.
struct Enrolled { GuestIndex guest; };     // It has leave to commit.
struct Unenrolled { GuestIndex guest; };   // That leave is void, or it has been taken back.
struct LoanEnded { GuestIndex guest; };    // Its audit is void.
struct RegistryAway {};
struct Called { Guests guests; };
struct Stranded { GuestIndex guest; };     // It stands still for a commit that has stalled.
struct Moved { GuestIndex guest; };        // It is the destination's for good.
struct Deleted { GuestIndex guest; };      // An operator deleted it on the way.
struct Unvouched { GuestIndex guest; };    // It is the peer's, which has not said that it has it.
struct Settled { Round round; Guests taken; Guests refused; };  // This host's part of the list.
struct Ended { Conclusion verdict; std::string reason; };  // No more guests will move.

using Event = std::variant<
    Renew, Grant, Running, Recall, Returned, Leave, Declined, Word, Failing, Abort,
    Reachable, Recorded, Decided, Listed, Withdrawn, TakenBack, Vouched, Forgotten,
    Tick, GiveUp, Cancelled, GoingDown, LinkLost, Reconnected, Proven, StallLimit, Remaining,
    Excused, ProbeWanted, Offered, Admitted, Built, Freed,
    Booted, Due, Wanted, Paused, HandedOver, Checkpoint, Applied, Rejected, Overdue, Audited, Died,
    DialFailed, Silent, Answered, Held, PeerRegistry, Stalled,
    Enrolled, Unenrolled, LoanEnded, RegistryAway, Called, Stranded, Moved, Deleted, Unvouched,
    Settled, Ended>;

// Effects. They must be carried out in order: what a successor needs to know is noted beside a
// guest before anything is done that depends on it.
struct Send { PeerMessage message; };
struct HangUp {};                          // The peer is no longer listened to, or spoken to.
struct Pause { GuestIndex guest; };        // Answered by Paused.
struct Destroy { GuestIndex guest; };      // Answered by Paused, once it can execute no more.
struct Quarantine { GuestIndex guest; };   // Keep it stopped, for an operator. Answered likewise.
struct Discard { GuestIndex guest; };      // End it, if it is still in quarantine.
struct Resume { GuestIndex guest; };       // It is a resident of this host, free of any loan.
struct NoteRound { GuestIndex guest; uint32_t round; uint16_t attempt = 0; };
struct NoteCommit { GuestIndex guest; };

// The source's.
struct HandOver { GuestIndex guest; uint32_t loan; bool on_loan; };  // Note that, and send its state.
// Its clients are to be sent to the destination from the first instant, or once it is retired or put
// in quarantine, until the second.
struct Redirect { GuestIndex guest; Instant from; Instant until; };
struct HoldClients { GuestIndex guest; };  // That is called off, since it is on its way home.
struct ApplyCheckpoint { GuestIndex guest; };  // The one that is staged, with its replies; send the receipt.
struct Resend { GuestIndex guest; };       // The pages that came with the Returned.
struct NoteEpoch { GuestIndex guest; Epoch epoch; };
struct RunAhead { GuestIndex guest; };     // It executes here, though its round is not settled.
// If it is still in quarantine, it is a resident again, in this epoch.
struct Reinstate { GuestIndex guest; Epoch epoch; };
struct Retire { GuestIndex guest; };       // Free this copy, and send its clients on.

// The destination's.
struct Borrow { GuestIndex guest; uint32_t loan; bool on_loan; };  // Start it.
struct SetLease { GuestIndex guest; Instant until; };
struct SetExpiry { GuestIndex guest; Instant at; };  // It ends itself then, should its agent die.
struct NoteReceipt { GuestIndex guest; uint64_t checkpoint; };  // The source has all up to that one.
struct TakeLastCheckpoint { GuestIndex guest; };     // And leave it paused.
struct RepeatCheckpoints { GuestIndex guest; };      // The next has all that has had no receipt.
// List the pages that the source may lack, for each Returned to carry.
struct RollBack { GuestIndex guest; };
struct Call { GuestIndex guest; };         // Wake its process. Answered by Answered, if that runs.
struct Kill { GuestIndex guest; };         // Its process. Answered by Died.

using Effect = std::variant<
    Send, HangUp, Pause, Destroy, Resume, NoteRound, NoteCommit, Quarantine, Discard,
    HandOver, Redirect, HoldClients, ApplyCheckpoint, Resend, NoteEpoch, RunAhead, Reinstate, Retire,
    Borrow, SetLease, SetExpiry, NoteReceipt, TakeLastCheckpoint, RepeatCheckpoints,
    RollBack, Call, Kill>;

// clang-format on

}  // namespace caravan::protocol

#pragma once

// All that the protocol is told, and all that it orders.

#include <cstdint>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/outcome.h"

namespace caravan::protocol {

using Guests = std::vector<GuestIndex>;  // In rising order.

// Guests commit in rounds. By default the whole group is the only one, and has the number 0. With
// `--commit each` rounds count from 1, and each is a migration of its own to the registry.
struct Round {
  uint32_t number = 0;
  Guests guests;
};

enum class Verdict { kAborted, kRefused, kFits, kCommitted };

// clang-format off

// Messages from one end to the other. They arrive in order, or the link is lost.
struct Renew { Instant asked_at; };  // Asks for a lease. Only the destination reads this clock.
struct Grant { Instant asked_at; };
struct Returned { GuestIndex guest; std::string reason; };  // It will not run there again.
struct Leave { Round round; };            // The source gives up its right to abort these alone.
struct Confirmed { Guests guests; };      // The round has committed, and these of it run.
// No further commit can win. It says how many guests have moved, since the last of them may be news.
struct Abort { std::string reason; uint32_t guests_moved = 0; };
using PeerMessage = std::variant<Renew, Grant, Returned, Leave, Confirmed, Abort>;

// Requests to the registry, each with its answer. A request stands until it is answered.
struct Probe {};                           struct Reachable {};
struct Record { Round round; };            struct Recorded {};
struct Decide { Round round; Outcome proposal; };
                                           struct Decided { Outcome outcome; };
struct Confirm { Round round; Guests alive; };
struct ReadArrivals { Round round; };      struct Arrived { Guests guests; Guests deleted; };
struct TakeBack { Round round; };          struct TakenBack { Guests arrived;
                                                              std::map<GuestIndex, Epoch> epochs;
                                                              Guests at_risk; };  // Of `arrived`.
using Request = std::variant<Probe, Record, Decide, Confirm, ReadArrivals, TakeBack>;

// What happens on this host.
struct Tick {};
struct GiveUp { std::string reason; Verdict verdict = Verdict::kAborted; };
struct LinkLost { std::string reason; };
struct Offered {};                         // The offer has been sent, or has come.
struct Admitted {};
struct Built {};                           // The destination has every page table and process.
struct ShortOfFrames {};                   // The source cannot stage checkpoints.
struct Freed {};                           // The frames of the guests that have moved.
struct Booted { GuestIndex guest; };       // An arriving guest has a process.
struct Due { GuestIndex guest; };          // The policy wants it handed over.
struct Paused { GuestIndex guest; bool on_loan = true; };      // It executes no more.
struct HandedOver { GuestIndex guest; bool on_loan = true; };  // The source's Paused, on arrival.
struct Checkpoint { GuestIndex guest; uint64_t number; };      // Taken, or staged on the source.
struct Applied { GuestIndex guest; uint64_t number; };         // The source's receipt for it.
struct Rejected { GuestIndex guest; };     // The source cannot apply its checkpoint.
struct Audited { GuestIndex guest; };      // It has passed, as far as this end can tell.
struct Answered { GuestIndex guest; };     // It has shown life since it was pinged.
struct Died { GuestIndex guest; };

// What one machine tells the others.
struct Enrolled { GuestIndex guest; };     // It has leave to commit.
struct Moved { GuestIndex guest; };        // It is the destination's for good.
struct Deleted { GuestIndex guest; };      // An operator deleted it on the way.
struct Ended { Verdict verdict; std::string reason; };  // No more guests will move.

using Event = std::variant<
    Renew, Grant, Returned, Leave, Confirmed, Abort,
    Reachable, Recorded, Decided, Arrived, TakenBack,
    Tick, GiveUp, LinkLost, Offered, Admitted, Built, ShortOfFrames, Freed,
    Booted, Due, Paused, HandedOver, Checkpoint, Applied, Rejected, Audited, Answered, Died,
    Enrolled, Moved, Deleted, Ended>;

// Effects. They must be carried out in order: what a successor needs to know is noted beside a
// guest before anything is done that depends on it.
struct Send { PeerMessage message; };
struct Pause { GuestIndex guest; };        // Answered by Paused.
struct HandOver { GuestIndex guest; };     // Note that it is lent, send its state and its clients.
struct Borrow { GuestIndex guest; bool on_loan; };  // Hold its output, and let its lease start it.
struct SetLease { GuestIndex guest; Instant until; };
struct SetExpiry { GuestIndex guest; Instant at; };  // It ends itself then, should its agent die.
struct ApplyCheckpoint { GuestIndex guest; };        // The one that is staged; send the receipt.
struct ReleaseOutput { GuestIndex guest; uint64_t checkpoint; };
struct NoteRound { GuestIndex guest; uint32_t round; };
struct NoteCommit { GuestIndex guest; };
struct NoteEpoch { GuestIndex guest; Epoch epoch; };
struct Ping { GuestIndex guest; };         // Answered by Answered.
struct HoldClients { GuestIndex guest; };  // They wait here, and are no longer sent on.
struct Resume { GuestIndex guest; };       // It is a resident of this host, free of any loan.
struct Quarantine { GuestIndex guest; };   // This copy may be the only one, so Retire spares it.
struct Retire { GuestIndex guest; };       // Free this copy, and go on sending its clients on.
struct Destroy { GuestIndex guest; };      // Answered by Paused, once it can execute no more.

using Effect = std::variant<
    Send, Pause, HandOver, Borrow, SetLease, SetExpiry, ApplyCheckpoint, ReleaseOutput,
    NoteRound, NoteCommit, NoteEpoch, Ping, HoldClients, Resume, Quarantine, Retire, Destroy>;

// clang-format on

}  // namespace caravan::protocol

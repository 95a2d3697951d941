#pragma once

// All that the planner knows of a migration. These are plain figures, which the Exporter keeps up
// to date and a test writes down.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/per_guest.h"
#include "migration/policy/heat.h"

namespace caravan::policy {

using Guests = std::vector<GuestIndex>;

// Where a guest is. The planner assumes no order of these: a guest that comes home is planned for
// like one that never left.
enum class Place {
  kHome,
  kLeaving,  // It is pausing for its handover.
  kAway,
  kReturning,  // Its loan has ended, and it is not yet fit for another.
  kSettled,    // The migration is done with it.
};

struct GuestFigures {
  Place place = Place::kHome;
  bool rests = false;  // It has only just come home, and may not leave yet.
  Instant left_at{};   // Of one that is away.
  uint32_t pages = 0;
  // The private pages that the destination lacks, in all and by heat.
  uint32_t backlog = 0;
  PagesByHeat by_heat{};
  // Pages a second, as checkpoints would carry them. One that is away keeps its last rates.
  double writes_per_s = 0;
  double resends_per_s = 0;  // Of those, the ones that add to the backlog.
  double splits_per_s = 0;
  // What its clients' requests took from the copy when it was last on loan, in pages a second.
  double requests_per_s = 0;
};

// Rates are in pages a second, before compression.
struct LinkFigures {
  double pages_per_s = 0;  // Zero only until the first harvest.
  double busy_share = 1;   // For the rest of the time, the link waits for the source.
};

struct ReturnFigures {
  double pages_per_s = 0;
  // The pages that a lent guest sends back for each that it wrote at home. On a long path more
  // writes merge, and clients that wait for their replies make fewer.
  double cost = 1;
  // Or else it is only assumed, and what has not been measured is not known to be bad.
  bool measured = true;
};

// Whether the source has the frames that checkpoints are staged in.
enum class Staging {
  kNone,
  kDwindling,  // Frames that lent guests split come out of them, as the source has no others.
  kAmple,
};

struct Fault {
  GuestIndex guest;
  PageNumber page;
  bool operator==(const Fault&) const = default;
};

struct Situation {
  Duration watched{};    // Since the first harvest.
  Duration stuck_for{};  // Since it last came nearer to its end.
  Duration max_stall{};
  Duration round_trip{};
  LinkFigures link;
  ReturnFigures back;
  bool heavy = false;  // Some guest is: see Lending::heavy.
  Staging staging = Staging::kNone;
  bool clients_outrun_link = false;  // A loan has ended over what its clients asked for.
  double audit_pages_per_s = 0;      // The most that the source's audit has done so far.
  bool may_hand_over = true;         // A guest that left now would find a lease, and etcd.
  PerGuest<GuestFigures> guests;
  uint64_t footprint = 0;  // The frames of the whole group, as surveyed.
  uint32_t shares_left = 0;
  uint64_t pages_sent = 0;          // Private ones.
  std::optional<Fault> last_fault;  // Unless the copy has gone there since.

  Guests at(Place place) const {
    return guests.where([&](const GuestFigures& guest) { return guest.place == place; });
  }
  Guests departed() const {
    return guests.where([](const GuestFigures& guest) {
      return guest.place == Place::kLeaving || guest.place == Place::kAway;
    });
  }
  // A figure, added up over some guests.
  template <typename T>
  double total(T GuestFigures::*figure, const Guests& among) const {
    double sum = 0;
    for (const GuestIndex guest : among) sum += guests[guest].*figure;
    return sum;
  }
};

}  // namespace caravan::policy

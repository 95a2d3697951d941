#pragma once

// What goes into the next message of pages, and how large it is.

#include <cstddef>
#include <cstdint>
#include <variant>
#include <vector>

#include "migration/policy/situation.h"

namespace caravan::policy {

// The places that pages are taken from. A message is filled from each of a list in turn.
struct Shares {
  bool operator==(const Shares&) const = default;
};
struct PrivatePages {
  GuestIndex guest;
  int heat;
  bool operator==(const PrivatePages&) const = default;
};
// A Fault stands for what follows that page, whether that is shared or private.
using PageSource = std::variant<Shares, PrivatePages, Fault>;
using PageSources = std::vector<PageSource>;

// The guests that are away and still lack private pages, those that left first coming first.
Guests incomplete(const Situation& now);

// Guests that are away may be waiting for a page, so theirs go first, and the hottest first. Shares
// are next, since they are never resent. The wave's pages go last, and the coldest first, since
// those are the least likely to be written again. The list names no more private pages than it
// takes to fill a message of `room`, so it is short however large the group is.
PageSources next_pages(const Situation& now, const Guests& wave, size_t room, bool follow_fault);

// Right after a handover, the hottest pages may go by the control lane, and not behind the bulk
// that is already queued.
bool gives_head_start(Duration round_trip);
PageSources head_start(const Situation& now, size_t room);

// The pages in a message on either lane, if the link is known to carry at least this many.
size_t bulk_pages(double proven_pages_per_s);
size_t control_pages(double proven_pages_per_s);

// What the message with this number, from 1, carries while the destination builds its page tables.
enum class WhileMapping { kOnlyMaps, kMapsFirst, kSharesFirst };
WhileMapping while_mapping(uint32_t message, double link_pages_per_s);

}  // namespace caravan::policy

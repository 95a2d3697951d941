#pragma once

// What goes into the next message of pages, and how large it is.

#include <cstddef>
#include <cstdint>
#include <span>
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

// Guests that have left may be waiting for a page, so theirs go first, and the hottest first.
// Shares are next, since they are never resent. The wave's pages follow, the coldest first, since
// those are the least likely to be written again. Any room that is left goes to the cold pages of
// those in line. The list names no more private pages than it takes to fill a message of `room`, so
// it is short however large the group is.
struct Queue {
  std::span<const GuestIndex> lacking;
  std::span<const GuestIndex> wave;
  std::span<const GuestIndex> line;
};
PageSources next_pages(const Situation& now, const Queue& queue, size_t room, bool follow_fault);

// Right after a handover, the hottest pages may go by the control lane, and not behind the bulk
// that is already queued.
bool gives_head_start(Duration round_trip);
PageSources head_start(const Situation& now, size_t room);

// The pages in a message on either lane, if the link is known to carry at least this many.
size_t bulk_pages(double proven_pages_per_s);
size_t control_pages(double proven_pages_per_s);
// How many bulk messages are chosen before a stream asks for them. Up to 3 Gbit/s, none are.
size_t messages_ahead(double proven_pages_per_s);

}  // namespace caravan::policy

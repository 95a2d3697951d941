#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/clock.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// A client that gives up on a write closes its connection, and may then write again by another.
// The first write must not land on the second, wherever it has waited. So:
//
//   A write is executed only if its connection was still open when the last write to that page had
//   been sent.
//
// That alone is safe. A connection is in doubt only once it has hung up, or while its socket is so
// full that a close may be stuck behind it. The latter proves itself open by acknowledging a byte,
// so it is never refused. So that it gets its turn, and so that a client that has only stopped
// sending is served, a write waits for those that it would make stale while they are getting on.
//
// The tail of a long pipeline may arrive well after it was sent and given up. If that is all that
// shows the connection open, its client must give the same proof.
//
// While the guest is lent, a write counts as executed when it joins the queue.
class WriteOrder {
 public:
  enum class Disposition { kExecute, kAwaitOthers, kAwaitProof, kSeekProof, kRefuse };

  void begin_batch() { leftovers_.fill(kNever); }

  // Later writes wait for what this connection may have left behind. One that cannot go on without
  // a proof will have it as of its last replies, so earlier writes need not wait for that.
  void keep_place_of(const Connection& connection, Instant served_at) {
    if (!connection.in_doubt()) return;
    const std::optional<uint32_t> next = connection.page_to_write();
    const bool needs_proof = connection.backed_up() && (connection.request() == nullptr ||
                                                        (next && is_stale(connection, *next)));
    const Instant place = std::max(connection.open_until(), needs_proof ? served_at : Instant{});
    for (uint32_t page = 0; page < kClientPages; ++page) {
      const bool lost = connection.hung_up() && is_stale(connection, page);
      if (connection.may_have_leftover(page) && !lost)
        leftovers_.at(page) = std::min(leftovers_.at(page), place);
    }
  }

  // For a write that had been sent by that instant, which is no later than `open_until`. Clients'
  // serial numbers begin at 1.
  Disposition judge(const Connection& writer, uint64_t serial, uint32_t page,
                    Instant sent_by) const {
    if (is_stale(writer, page)) {
      if (writer.may_prove_open()) return Disposition::kAwaitProof;
      return writer.backed_up() ? Disposition::kSeekProof : Disposition::kRefuse;
    }
    if (leftovers_.at(page) < sent_by) return Disposition::kAwaitOthers;
    const bool sure = writer.surely_open_until() >= written_by_.at(page);
    return sure || last_writers_.at(page) == serial ? Disposition::kExecute
                                                    : Disposition::kSeekProof;
  }

  void note_write(uint32_t page, Instant sent_by, uint64_t serial = 0) {
    written_by_.at(page) = std::max(written_by_.at(page), sent_by);
    last_writers_.at(page) = serial;
  }

 private:
  bool is_stale(const Connection& connection, uint32_t page) const {
    return connection.open_until() < written_by_.at(page);
  }

  std::array<Instant, kClientPages> written_by_{};
  std::array<uint64_t, kClientPages> last_writers_{};
  std::array<Instant, kClientPages> leftovers_{};  // The earliest for each page.
};

}  // namespace caravan

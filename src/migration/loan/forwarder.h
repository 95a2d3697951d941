#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "migration/exporter.h"
#include "migration/loan/rota.h"
#include "migration/participant.h"

namespace caravan {

// The source's side of its lent guests' RequestQueues. It sends their clients' requests to the
// destination. The replies come with the checkpoints (lender.h), except for the last ones of a
// guest that stays there.
//
// It sees how long each guest's clients have waited, and so keeps P4's limit on that: a loan that
// is too slow for them ends, and they are served at home.
class Forwarder {
 public:
  Forwarder(Participant& source, const protocol::SourceProtocol& protocol, Exporter& exporter)
      : source_(source), protocol_(protocol), exporter_(exporter), guests_(group_.size()) {}

  void lend(GuestIndex guest, wire::Handover::Guest& handover);
  void guest_signalled(GuestIndex guest);
  void on_new_link();
  void tick();
  bool pack(Message& message);

  Status take_last_replies(const wire::Excerpts& replies);
  bool awaits_last_replies() const;  // Of a guest that has moved, and whose clients still wait.
  // When the destination was last sending those, or may have been, if that is after the lease.
  std::optional<Instant> last_replies_coming_at() const;

  // Since when the oldest request has waited on this loan, if any does.
  std::optional<Instant> waiting_since(GuestIndex guest) const;
  // The same as its client sees it, who may have sent it behind others.
  std::optional<Instant> client_waits_since(GuestIndex guest) const;
  // A guest comes home only when the last lease is over, so none may outlast its clients' patience.
  Duration longest_grant() const;

 private:
  struct Guest {
    uint32_t loan = 0;  // The last for which it has queued requests, until its last replies.
    Instant lent_at{};
    uint64_t sent = 0;          // Of its requests.
    uint64_t replies_told = 0;  // The destination knows that its clients have had these.
    Instant answered_at{};      // When that last rose.
    // It has been lent although clients are known to outrun the link, since it could not stand
    // still for long enough. So it keeps that loan for as long as P4 lets its clients wait.
    bool last_resort = false;
    bool swamped = false;      // At the last tick.
    bool was_swamped = false;  // As an earlier loan ended.
    bool in_line = false;
    bool quiet = false;  // No request waited at the last tick, and it has not rung since.
  };

  bool is_away(GuestIndex guest) const;
  bool falls_behind(GuestIndex guest) const;
  // Returns how many bytes of requests that has added.
  int64_t pack(GuestIndex guest, int64_t most_bytes, wire::Excerpts& requests);

  Participant& source_;
  const protocol::SourceProtocol& protocol_;
  Exporter& exporter_;
  const Group& group_ = source_.group();
  PerGuest<Guest> guests_;
  std::deque<GuestIndex> line_;
  Rota rota_;
  Instant last_replies_came_at_{};
  // Loans have ended while requests waited for more than the link carries. Another would too.
  bool clients_outrun_link_ = false;
};

}  // namespace caravan

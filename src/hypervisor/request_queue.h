#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// A part of a guest's requests or of its replies. Each is a stream whose bytes only the guest
// understands. A part may be given twice, but none may be left out.
struct Excerpt {
  uint64_t offset = 0;
  std::string bytes;
  uint64_t consumed = 0;  // Of the other stream.

  uint64_t end() const { return offset + bytes.size(); }
};

// A lent guest's clients stay with its process on the source, which puts their requests in one
// queue. The copy on the destination executes them in that order. Their replies come back with the
// checkpoint that has their effects, so whatever the source's copy has not seen answered has left
// no trace there. If the guest comes home, it executes those first.
//
// Lending::end ends either host's part.
class RequestQueue {
 public:
  virtual ~RequestQueue() = default;

  // On the source.

  // From now on the paused guest's requests are queued. Returns where its replies stand.
  virtual Excerpt lend() = 0;
  // From that offset on, or from the first that is unanswered. The guest signals when there is more
  // to say.
  virtual Excerpt requests(uint64_t offset, size_t most_bytes) const = 0;
  // Since when its clients' oldest request has waited, if any in the queue is unanswered.
  virtual std::optional<Instant> waiting_since() const = 0;
  // For how much longer one has waited if its time behind its own client's requests is counted.
  virtual Duration wait_in_pipeline() const { return {}; }
  // What those that are unanswered, and their replies, may come to.
  virtual size_t waiting_bytes() const = 0;
  // A reply that has begun cannot become a redirect. This has the guest begin none for a while, and
  // says whether those that it has begun are over, or have had their time. Ask until they are.
  virtual bool is_ready_to_move(Instant now) = 0;
  // The guest stays on the destination, and no other request has been executed or ever will be. So
  // those can be redirected. Without this call, their connections are closed.
  virtual Status take_last_replies(const Excerpt& replies) = 0;

  // On the destination.

  // The guest must be paused. `replies` is what `lend` gave.
  virtual void borrow(const Excerpt& replies) = 0;
  virtual Status take_requests(const Excerpt& requests) = 0;
  // The guest signals when it has replied, unless it is polled.
  virtual bool has_replies(uint64_t offset) const = 0;
  // The caller will soon ask `has_replies` anyway, and asks once more after clearing this.
  virtual void set_polled(bool polled) = 0;
  // From that offset on. The guest must be paused.
  virtual Excerpt replies(uint64_t offset) const = 0;
  // The same after Lending::end, while it runs. Empty if a request is still being executed. Its
  // bytes are only for `take_last_replies`, and may leave out what no client needs.
  virtual std::optional<Excerpt> last_replies(uint64_t offset) const = 0;
};

}  // namespace caravan

#pragma once

#include "base/clock.h"
#include "base/socket.h"

namespace caravan {

// Where a guest's clients find it. While it is lent they stay where they are (request_queue.h).
class Output {
 public:
  virtual ~Output() = default;

  // Where clients connect. It stays the same when the guest's process is replaced.
  virtual Endpoint address() const = 0;
  // Sends clients to another address during that span, even while the guest is paused. It begins
  // and ends by itself, since its agent may be frozen or dead.
  virtual void redirect(Endpoint to, Span span) = 0;
  // If such a span has been set, it begins at once.
  virtual void redirect_now() = 0;
  // The end of that span, or kNever if it has none.
  virtual Instant redirects_until() const = 0;
  virtual void prolong_redirect(Instant until) = 0;
  virtual void stop_redirecting() = 0;
  virtual bool redirected() const = 0;  // From `redirect` until it is told to stop.
};

}  // namespace caravan

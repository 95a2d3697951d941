#pragma once

#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "base/socket.h"

namespace caravan {

// What a guest says to its clients. Ordinarily that leaves at once. While it is held, it gathers in
// batches, one for each checkpoint, which leave in order as they are released.
class Output {
 public:
  virtual ~Output() = default;

  // Where clients connect. It stays the same when the guest's process is replaced.
  virtual Endpoint address() const = 0;
  // Sends clients to another address, even while the guest is paused. It stops at that instant by
  // itself, since its agent may be frozen.
  virtual void redirect(Endpoint to, Instant until) = 0;
  virtual void stop_redirecting() = 0;
  virtual bool redirected() const = 0;  // Until it is told to stop.
  // The page of the fault that holds up a client's request. A guest that cannot tell names any.
  virtual std::optional<PageNumber> awaited_page() const = 0;

  // Holds all further output. The guest must be paused, and have nothing held.
  virtual void hold() = 0;
  // Whether the open batch has anything in it. The guest signals when it does, unless it is polled.
  virtual bool waiting() const = 0;
  // The caller will soon look at `waiting` anyway, and looks once more after clearing this.
  virtual void set_polled(bool polled) = 0;
  // Closes the open batch and opens another. The guest must be paused.
  virtual void seal() = 0;
  // Lets the oldest sealed batch leave.
  virtual void release() = 0;
  // Lets everything leave, and holds no more.
  virtual void release_all() = 0;
  // Drops all that is held, and closes every client's connection, but goes on holding. The guest
  // must be paused. Its process lives on.
  virtual void discard() = 0;
  // The same, for output whose cause has been undone for good. A guest that can do so keeps the
  // connections, and sends each request whose reply it drops to this address.
  virtual void retract(Endpoint) { discard(); }
};

}  // namespace caravan

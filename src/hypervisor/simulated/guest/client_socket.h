#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/clock.h"
#include "base/file.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// Moves the bytes of one Connection, and tells that until when its client had it open.
//
// A close travels behind the client's requests, so a full socket may hide one. Such a socket is
// read no further than it had been filled when its client is last known to have had it open. That
// is when an acknowledged reply was sent, since the client's machine resets one that comes after a
// close. When the acknowledgement came says nothing: it may have been put off until after the
// close.
class ClientSocket {
 public:
  // Call it for a listener, so that the arrivals of clients that are yet to be accepted are timed.
  static void stamp_arrivals(const Fd& socket);

  ClientSocket(Fd socket, Connection& connection);

  // In each of these, `now` is the latest instant that has been chosen for Guest::run.
  void hear(uint32_t epoll_events, Instant now);
  void receive(Instant now);
  void look_for_receipts(Instant now);  // No event announces those.
  bool send();                          // Returns whether the guest may have more to do.

  bool can_receive() const;
  bool awaits_receipt() const {
    return (jam_ && !jam_->deaf && jam_->acknowledged < sent_) || connection_.awaits_confirmation();
  }
  bool is_at_rest() const { return connection_.is_at_rest() && !can_receive() && !finished(); }
  bool finished() const { return connection_.finished(); }

 private:
  // What the acknowledgement of a reply will prove.
  struct Probe {
    uint64_t offset;   // Of the reply, in our own bytes.
    uint64_t arrived;  // Of the client's bytes, before it was sent.
    Instant open_at;
  };

  // From when the socket was found full.
  struct Jam {
    size_t unread;          // Of the bytes that may be read.
    uint64_t acknowledged;  // Of our own bytes.
    bool deaf;              // The client's socket is full too, so a close would be a reset.
    Instant looked_at;      // For the last time before the end of its input came.
    std::deque<Probe> probes;
  };

  void look(Instant now);
  bool jam_is_over(Instant now);
  void doubt_arrival();
  void look_for_confirmation();
  Instant last_arrival() const;
  ssize_t read(char* buffer, size_t bytes, int flags);
  size_t count(unsigned long queue) const;
  bool is_full() const;
  bool is_deaf() const;
  void break_off();

  const Fd socket_;
  Connection& connection_;
  bool readable_ = true;
  bool writable_ = true;
  bool hung_up_ = false;      // The end of its input is somewhere in the socket.
  bool left_unread_ = false;  // By the last read.
  Instant emptied_at_{};      // What is unread has come since, whatever the wall clock says.
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  uint64_t received_when_idle_ = 0;
  std::optional<uint64_t> sent_at_doubt_;
  size_t queued_ = 0;  // To be sent, when that was last looked at.
  Duration stamp_{};   // The wall clock's, of the last bytes that were read or peeked at.
  std::optional<Jam> jam_;
};

}  // namespace caravan

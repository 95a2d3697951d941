#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/file.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// Moves the bytes of one Connection, and tells that until when its client had it open.
//
// A close travels behind the client's requests, so a full socket may hide one. Such a socket is
// read no further than it had been filled, until the client's machine acknowledges a reply. If the
// client has closed the connection, its machine resets that instead.
class ClientSocket {
 public:
  // Call it for a listener, so that it holds for the clients that are yet to be accepted.
  static void stamp_arrivals(const Fd& socket);

  ClientSocket(Fd socket, Connection& connection);

  // In each of these, `now` is the latest instant that has been chosen for Guest::run.
  void hear(uint32_t epoll_events, Instant now);
  void receive(Instant now);
  void look_for_receipts(Instant now);  // No event announces those.
  bool send();                          // Returns whether the guest may have more to do.

  bool can_receive() const;
  bool awaits_receipt() const { return jam_ && !jam_->deaf && jam_->acknowledged < sent_; }
  bool finished() const { return connection_.finished(); }

 private:
  // From when the socket was found full.
  struct Jam {
    size_t unread;          // Of the bytes that it had then.
    uint64_t acknowledged;  // Of our own bytes.
    bool deaf;              // The client's socket is full too, so a close would be a reset.
    Instant looked_at;
    bool drawn = false;  // It has been read since, so what arrives may have been sent long ago.
  };

  void look(Instant now);
  bool jam_has_news(Instant now);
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
  bool hung_up_ = false;  // The end of its input is somewhere in the socket.
  uint64_t sent_ = 0;
  size_t queued_ = 0;  // To be sent, when that was last looked at.
  Duration stamp_{};   // The wall clock's, of the last bytes that were read or peeked at.
  std::optional<Jam> jam_;
};

}  // namespace caravan

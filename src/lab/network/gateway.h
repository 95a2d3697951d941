#pragma once

#include <poll.h>

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "base/socket.h"

struct Slirp;

namespace caravan {

// The router of the network 10.0.0.0/16, at 10.0.2.2. It turns guests' frames into this process's
// own sockets, by libslirp, and so needs no privilege. It serves DHCP, and DNS at 10.0.2.3. Guests
// cannot reach this machine's loopback through it.
class Gateway {
 public:
  // It must not call the gateway back.
  using Sink = std::function<void(std::string_view frame)>;

  explicit Gateway(Sink sink);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  void take(std::string_view frame);
  // Passes connections to `local` on to `guest`. Gives the address that it listens on. With port 0
  // that is any, and the same as before if there was one for that guest.
  Result<Endpoint> forward(Endpoint local, Endpoint guest);
  // For a frame of its own that nobody would take: it never forgets a MAC by itself, although
  // another guest may have that IP by now.
  void ask_again(std::string_view frame) const;

  // Waits until it or one of the caller's descriptors has work, and does its own.
  void poll(std::vector<pollfd>& watched);

 private:
  const Sink sink_;
  Slirp* slirp_;
  std::map<uint64_t, Endpoint> forwarded_;  // By the guest's packed Endpoint.
};

}  // namespace caravan

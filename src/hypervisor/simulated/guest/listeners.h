#pragma once

#include <algorithm>
#include <cerrno>
#include <utility>
#include <vector>

#include "base/socket.h"
#include "hypervisor/process/abi/control_block.h"

namespace caravan {

// A guest's port, at each address that its host has had. Clients may still hold an earlier one.
class Listeners {
 public:
  // What was asked of an earlier process does not count.
  Listeners(Fd first, ControlBlock& control)
      : control_(control), asked_for_(control.shall_listen_at.load()) {
    sockets_.push_back(std::move(first));
  }

  const Fd& latest() const { return sockets_.back(); }
  bool has(int fd) const { return std::ranges::count(sockets_, fd, &Fd::get) > 0; }

  // As `accept_from`.
  Fd accept() const {
    for (const Fd& listener : sockets_) {
      if (Fd socket = accept_from(listener); socket || errno != EAGAIN) return socket;
    }
    return {};
  }

  // Listens where the agent has asked for. Returns whether `latest` has changed.
  bool follow_host() {
    const Endpoint wanted = control_.shall_listen_at.load();
    if (std::exchange(asked_for_, wanted) == wanted) return false;
    if (const auto open = std::ranges::find(sockets_, wanted, Endpoint::of_socket);
        open != sockets_.end()) {
      std::rotate(open, open + 1, sockets_.end());
    } else if (Result<Fd> fresh = listen_on(wanted); fresh.ok()) {
      sockets_.push_back(*std::move(fresh));
    } else {
      return false;
    }
    control_.listens_at.store(wanted);
    return true;
  }

 private:
  ControlBlock& control_;
  std::vector<Fd> sockets_;
  Endpoint asked_for_;
};

}  // namespace caravan

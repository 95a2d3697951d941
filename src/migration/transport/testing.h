#pragma once

// For tests only: connections over loopback.

#include <poll.h>

#include <csignal>

#include "base/socket.h"
#include "security/testing.h"

namespace caravan {

// So long that only a test which is meant to wait ever does.
inline constexpr Duration kTestPatience = 1min;

class LoopbackPort {
 public:
  LoopbackPort() { std::signal(SIGPIPE, SIG_IGN); }

  Endpoint address() const { return Endpoint::of_socket(listener_); }
  Fd connect() const { return must(connect_to(address(), kTestPatience)); }
  Fd accept() const {
    wait_for(listener_.get(), POLLIN, kTestPatience);
    return accept_from(listener_);
  }

 private:
  Fd listener_ = must(listen_on(must(Endpoint::parse("127.0.0.1:0"))));
};

}  // namespace caravan

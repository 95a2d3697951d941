#pragma once

#include <csignal>

namespace caravan {

// For a server, before it has threads. Returns the signals that ask it to end, which from here on
// only sigwait takes. A peer that hangs up no longer ends it either.
inline sigset_t hold_endings() {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t endings;
  ::sigemptyset(&endings);
  ::sigaddset(&endings, SIGTERM);
  ::sigaddset(&endings, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &endings, nullptr);
  return endings;
}

}  // namespace caravan

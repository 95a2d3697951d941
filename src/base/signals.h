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

// The same for an agent or a member, which nothing else ends: neither a terminal that closes, nor
// a tool that asks it to reopen its log, nor a file that meets the limit on sizes.
inline sigset_t hold_endings_of_service() {
  sigset_t others;
  ::sigemptyset(&others);
  for (const int signal : {SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ}) ::sigaddset(&others, signal);
  ::pthread_sigmask(SIG_BLOCK, &others, nullptr);
  return hold_endings();
}

}  // namespace caravan

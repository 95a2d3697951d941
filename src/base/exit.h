#pragma once

#include <cstdio>
#include <cstdlib>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

namespace caravan {

// Ends a program that has used gRPC. Its threads may still be in a handshake, or ending, so the
// exit handlers must not run: OpenSSL's would free what those threads use.
[[noreturn]] inline void exit_without_handlers(int code) {
  std::fflush(nullptr);
#ifdef __SANITIZE_ADDRESS__
  __lsan_do_leak_check();
#endif
  std::_Exit(code);
}

}  // namespace caravan

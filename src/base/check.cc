#include "base/check.h"

#include <execinfo.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace caravan {

void die(const char* file, int line, const char* condition) {
  ::alarm(5);  // It must end even if nobody reads this, for it may hold the host's lock.
  std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::array<void*, 32> stack{};
  ::backtrace_symbols_fd(stack.data(), ::backtrace(stack.data(), stack.size()), STDERR_FILENO);
  std::abort();
}

}  // namespace caravan

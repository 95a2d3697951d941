#include "base/insist.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>
#include <thread>

#include "base/clock.h"

namespace caravan {
namespace {

constexpr Duration kPause = 20ms;
constexpr int kMostPauses = 20s / kPause;

void pause_or_give_up(const char* deed, int pauses) {
  if (pauses < kMostPauses) return std::this_thread::sleep_for(kPause);
  const char* const cause = ::strerrordesc_np(errno);
  ::alarm(5);  // It must end even if nobody reads this.
  std::fprintf(stderr, "caravan: cannot %s: %s\n", deed, cause);
  std::_Exit(1);
}

}  // namespace

void insist(const char* deed, const std::function<bool()>& attempt) {
  for (int pauses = 0; !attempt(); ++pauses) pause_or_give_up(deed, pauses);
}

void insist_on_memory() {
  std::set_new_handler([] {
    // It is not told of a success, so a shortage is over once it has not been called for a while.
    thread_local Instant resumed_at;
    thread_local int pauses = 0;
    if (Clock::now() - resumed_at > 1s) pauses = 0;
    errno = ENOMEM;
    pause_or_give_up("get memory", pauses++);
    resumed_at = Clock::now();
  });
}

}  // namespace caravan

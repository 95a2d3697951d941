#include "control/client/first_of.h"

#include <atomic>
#include <vector>

#include "base/notifier.h"
#include "base/threads.h"

namespace caravan {

std::optional<size_t> first_of(
    size_t count, const std::function<bool(size_t index, const std::stop_token& stop)>& suits) {
  std::atomic<size_t> found = count;
  std::stop_source needless;
  Notifier ended;
  std::vector<std::jthread> askers;
  // It grows, so that work which is long everywhere is not begun everywhere.
  Duration patience = 500ms;
  for (size_t index = 0; index < count && found == count; ++index) {
    askers.push_back(own_thread([&, index] {
      if (suits(index, needless.get_token()) && needless.request_stop()) found = index;
      ended.signal();
    }));
    const Instant due = Clock::now() + patience;
    ended.wait(patience);
    if (Clock::now() >= due) patience *= 2;
  }
  askers.clear();
  return found == count ? std::nullopt : std::optional(found.load());
}

}  // namespace caravan

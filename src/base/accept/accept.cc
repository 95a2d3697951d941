#include "base/accept/accept.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "base/socket.h"

namespace caravan {

void accept_all(const Fd& listener, const std::stop_token& stop,
                const std::function<void(Fd)>& serve, const std::function<Duration()>& chores) {
  constexpr Duration kPause = 20ms;  // The caller is still waiting, so this would spin.
  constexpr Duration kBetweenWarnings = 10s;
  const std::stop_callback wake(stop, [&] { ::shutdown(listener.get(), SHUT_RDWR); });
  for (Instant warn_at; !stop.stop_requested();) {
    if (!wait_for(listener.get(), POLLIN, chores ? chores() : 1h)) continue;
    if (Fd connection = accept_from(listener)) {
      serve(std::move(connection));
    } else if (errno == EINVAL) {
      return;  // Another thread that shares the listener has been stopped.
    } else if (errno != EAGAIN && errno != ECONNABORTED && !stop.stop_requested()) {
      const Status failure = os_error("cannot accept a connection");
      if (Clock::now() >= warn_at) {
        spdlog::warn("{} {}", Endpoint::of_socket(listener).to_string(), message_of(failure));
        warn_at = Clock::now() + kBetweenWarnings;
      }
      std::this_thread::sleep_for(kPause);
    }
  }
}

}  // namespace caravan

#include "lab/bench/late_client.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/units.h"

namespace caravan {

Result<Duration> time_first_reply(Endpoint address, Duration patience) {
  constexpr std::string_view kPing = "PING\r\n";
  const Instant asked = Clock::now();
  ASSIGN_OR_RETURN(const Fd socket, connect_to(address, patience));
  char reply = 0;
  if (::send(socket.get(), kPing.data(), kPing.size(), MSG_NOSIGNAL) == std::ssize(kPing) &&
      wait_for(socket.get(), POLLIN, patience) && ::recv(socket.get(), &reply, 1, 0) == 1) {
    return Clock::now() - asked;
  }
  return error(Code::kUnavailable, "{} did not answer a new client within {}", address.to_string(),
               format_duration(patience));
}

}  // namespace caravan

#include "hypervisor/simulated/guest/client_socket.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "base/socket.h"
#include "base/testing.h"

namespace caravan {
namespace {

// Sends so many writes of 3 kB and closes. Each is read before the next is sent, and none is
// answered, as at a paused guest. Returns whether the time of the last one's arrival is believed.
bool is_believed_after(int writes) {
  const Fd listener = must(listen_on(must(Endpoint::parse("127.0.0.1:0"))));
  Fd client = must(connect_to(Endpoint::of_socket(listener), 1min));
  EXPECT_TRUE(wait_for(listener.get(), POLLIN, 1min));
  Fd accepted = accept_from(listener);
  const int number = accepted.get();
  Connection connection;
  ClientSocket socket(std::move(accepted), connection);

  const std::string request = "SET 0 " + std::string(3000, 'x') + "\n";
  for (int i = 0; i < writes; ++i) {
    EXPECT_EQ(::write(client.get(), request.data(), request.size()), request.size());
    EXPECT_TRUE(wait_for(number, POLLIN, 1min));
    socket.hear(EPOLLIN, Clock::now());
    socket.receive(Clock::now());
  }
  client = Fd();
  EXPECT_TRUE(wait_for(number, POLLRDHUP, 1min));
  socket.hear(EPOLLIN | EPOLLRDHUP, Clock::now());
  EXPECT_TRUE(connection.hung_up());
  return connection.surely_open_until() == connection.open_until();
}

TEST(ClientSocket, BelievesTheArrivalOfWhatLeavesAClientAtOnce) {
  EXPECT_TRUE(is_believed_after(2));
}

TEST(ClientSocket, DoubtsAShortTailWhoseHeadItHasReadAlready) {
  EXPECT_FALSE(is_believed_after(3));
}

}  // namespace
}  // namespace caravan

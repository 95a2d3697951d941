#include "migration/transport/window_limiter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "base/socket.h"
#include "migration/transport/path.h"

namespace caravan {
namespace {

TEST(WindowLimiter, TheWindowOfASlowStreamStillHoldsAWholeSegment) {
  const Fd listener = listen_on(Endpoint::parse("127.0.0.1:0").value()).value();
  const Fd sender = connect_to(Endpoint::of_socket(listener), 30s).value();
  ASSERT_TRUE(wait_for(listener.get(), POLLIN, 30s));
  const Fd receiver = accept_from(listener);

  WindowLimiter(receiver.get()).received(0, Clock::now());

  uint32_t window = 0;
  socklen_t size = sizeof window;
  ASSERT_EQ(::getsockopt(receiver.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP, &window, &size), 0);
  EXPECT_GE(window, info_of(sender.get()).tcpi_advmss);
}

}  // namespace
}  // namespace caravan

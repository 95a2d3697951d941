#include "migration/transport/outflow.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstddef>
#include <thread>

#include "migration/transport/testing.h"

namespace caravan {
namespace {

// From here on, this thread's sockets lack the options that Linux 6.15 added, from number 44 on.
void pretend_to_be_linux_6_1() {
  std::array<sock_filter, 8> rules = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 5),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 44, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  CHECK(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  CHECK(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

void drop_all_packets_for(const Fd& socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  CHECK(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0);
}

TEST(Outflow, AnOldKernelsTimerIsNotWaitedForAfterALoss) {
  const std::jthread on_an_old_kernel([] {
    pretend_to_be_linux_6_1();
    const LoopbackPort port;
    const Fd sender = port.connect();
    const Fd receiver = port.accept();
    const Outflow outflow(sender.get());
    EXPECT_EQ(outflow.longest_idle(1h), 1h);

    drop_all_packets_for(receiver);
    ASSERT_EQ(::write(sender.get(), "x", 1), 1);
    EXPECT_LE(outflow.longest_idle(1h), 20ms + 4 * shortest_round_trip(sender.get()));
  });
}

}  // namespace
}  // namespace caravan

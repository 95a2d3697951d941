// The real program, on real sockets, with real clients.

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/process.h"
#include "base/random.h"
#include "base/socket.h"
#include "base/testing.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/simulated/guest/testing/fake_agent.h"

namespace caravan {
namespace {

using testing::HasSubstr;

constexpr char kBoot[] = "max_steps=3000 writes_per_s=20000";
constexpr uint32_t kPages = 1000;

std::string shell(const std::string& command) { return must(output_of({"sh", "-c", command})); }

class Process : public testing::Test, public FakeAgent {
 protected:
  Process() : FakeAgent(kPages, kBoot) {
    control.started = true;
    pid_ = must(
        spawn({CARAVAN_GUEST, "--agent", "127.0.0.1:1", "--vm", "a"},
              {{SpawnOptions::kDevNull, STDOUT_FILENO, STDERR_FILENO, arena.frames_file().fd(),
                arena.ledger_file().fd(), region.fd(), guest_doorbell_.fd(), agent_doorbell_.fd(),
                listener_.get(), must(watch_process(::getpid())).get()}}));
  }

  ~Process() override {
    control.exit_at = Clock::now();
    guest_doorbell_.ring();
    EXPECT_EQ(wait_for_exit(pid_), 0);
  }

  std::string redis_cli(const std::string& arguments) const {
    return shell(fmt::format("redis-cli -p {} {}", address_.port(), arguments));
  }

  static std::string read_to_end(const Fd& socket) {
    std::string bytes;
    std::array<char, 4096> buffer{};
    for (ssize_t count = 0; wait_for(socket.get(), POLLIN, 1min) &&
                            (count = ::read(socket.get(), buffer.data(), buffer.size())) > 0;) {
      bytes.append(buffer.data(), count);
    }
    return bytes;
  }

  static void say(const Fd& socket, std::string_view requests) {
    EXPECT_EQ(::write(socket.get(), requests.data(), requests.size()), requests.size());
  }

  static std::string ask(const Fd& socket, std::string_view request) {
    say(socket, request);
    std::array<char, 100> reply{};
    EXPECT_TRUE(wait_for(socket.get(), POLLIN, 1min) &&
                ::read(socket.get(), reply.data(), reply.size() - 1) > 0);
    return reply.data();
  }

  // Returns the replies once they have that many bytes, or the connection has ended.
  static std::string exchange(const Fd& socket, std::string_view requests, size_t reply_bytes) {
    while (!requests.empty() && wait_for(socket.get(), POLLOUT, 1min)) {
      const ssize_t sent = ::send(socket.get(), requests.data(), requests.size(), MSG_NOSIGNAL);
      if (sent < 0 && errno != EAGAIN) break;
      requests.remove_prefix(std::max<ssize_t>(sent, 0));
    }
    std::string replies;
    std::array<char, 4096> buffer{};
    for (ssize_t count = 0; replies.size() < reply_bytes && wait_for(socket.get(), POLLIN, 1min) &&
                            (count = ::read(socket.get(), buffer.data(), buffer.size())) > 0;) {
      replies.append(buffer.data(), count);
    }
    return replies;
  }

  Duration processor_time() const {
    clockid_t clock{};
    timespec time{};
    EXPECT_TRUE(::clock_getcpuclockid(pid_, &clock) == 0 && ::clock_gettime(clock, &time) == 0);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  // Sends that request until nothing more fits. Returns how many times.
  static size_t flood(const Fd& socket, std::string request) {
    request.resize(999, ' ');
    request += '\n';
    size_t times = 0;
    while (::send(socket.get(), request.data(), request.size(), MSG_DONTWAIT) == 1000) ++times;
    return times;
  }

  void give_up_a_flood_of(const std::string& request) const {
    const Fd socket = must(connect_to(address_, 1min));
    flood(socket, request);
    // Until it probes a closed window. Before that, it is the network that holds the rest up.
    for (tcp_info info{}; info.tcpi_backoff == 0; std::this_thread::sleep_for(5ms)) {
      socklen_t size = sizeof(info);
      ASSERT_EQ(::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    }
  }

  // With Ethernet's segments, and room for a pipeline that the guest has no window for.
  Fd connect_as_from_afar() const {
    Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int segment = 1460;
    const int room = 200'000;
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_MAXSEG, &segment, sizeof(segment));
    ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &room, sizeof(room));
    const sockaddr_in to{.sin_family = AF_INET,
                         .sin_port = htons(address_.port()),
                         .sin_addr = {::inet_addr(address_.ip().c_str())}};
    EXPECT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof(to)), 0);
    return socket;
  }

  // The guest stands still. Returns what the page holds when a short write has followed a long
  // pipeline.
  std::string give_up_a_pipeline_and_write(Fd first) {
    std::string pipeline;
    for (int i = 0; i < 30; ++i) pipeline += "SET 0 old" + std::string(4000, 'd') + "\n";
    say(first, pipeline);
    first = Fd();
    std::this_thread::sleep_for(20ms);  // Half of the time that an acknowledgement is put off.
    const Fd second = must(connect_to(address_, 1min));
    say(second, "SET 0 new\n");
    ::shutdown(second.get(), SHUT_WR);
    std::this_thread::sleep_for(250ms);
    ::kill(pid_, SIGCONT);
    if (control.gate.open_and_ring()) guest_doorbell_.ring();
    EXPECT_EQ(read_to_end(second), "+OK\r\n");
    EXPECT_EQ(redis_cli("SETRANGE 0 9 x"), "4096\n");  // It waits for what is left of the pipeline.
    return redis_cli("GETRANGE 0 0 2");
  }

  void freeze() const {
    siginfo_t stop{};
    ::kill(pid_, SIGSTOP);
    ASSERT_EQ(::waitid(P_PID, pid_, &stop, WSTOPPED), 0);
  }

  // The guest's end, and its number there. It is empty if this user may not have it.
  std::pair<Fd, int> borrow_first_client() const {
    const Fd process = must(watch_process(pid_));
    for (int number = kAgentProcessFd + 1;; ++number) {
      Fd held(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
      if (held ? Endpoint::of_socket(held) == address_ : errno != EBADF)
        return {std::move(held), number};
    }
  }

  const Doorbell guest_doorbell_ = *Doorbell::create();
  const Doorbell agent_doorbell_ = *Doorbell::create();
  const Fd listener_ = *listen_on(*Endpoint::parse("127.0.0.1:0"));
  const Endpoint address_ = Endpoint::of_socket(listener_);
  pid_t pid_ = 0;

 private:
  std::jthread agent_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!wait_for(agent_doorbell_.fd(), POLLIN, 10ms)) continue;
      agent_doorbell_.reset();
      if (answer_faults()) guest_doorbell_.ring();
    }
  }};
};

TEST_F(Process, EndsAsItsReplaySays) {
  while (control.steps < 3000) std::this_thread::sleep_for(1ms);
  const std::string output =
      shell(fmt::format("{} --replay --boot '{}' --steps 3000 --pages {} --template-seed {}",
                        CARAVAN_GUEST, kBoot, kPages, kTemplateSeed));
  std::vector<ReplayedPage> replayed(kPages);
  ASSERT_EQ(output.size(), kPages * sizeof(ReplayedPage));
  output.copy(reinterpret_cast<char*>(replayed.data()), output.size());
  for (uint32_t page = 0; page < kPages; ++page) {
    ASSERT_EQ(replayed[page].digest, hash_bytes(read(PageNumber{page})));
    ASSERT_EQ(replayed[page].first_write != ReplayedPage::kNeverWritten,
              table.get(PageNumber{page}).writable);
  }
}

TEST_F(Process, ServesRedisTools) {
  EXPECT_EQ(redis_cli("-c SET 3 hello"), "OK\n");
  EXPECT_EQ(redis_cli("GETRANGE 3 0 4"), "hello\n");
  EXPECT_THAT(
      shell(fmt::format("redis-benchmark -p {} -q -n 5000 -P 8 -r 16 SET __rand_int__ x 2>&1",
                        address_.port())),
      testing::AllOf(HasSubstr("requests per second"), Not(HasSubstr("WARN"))));
}

TEST_F(Process, AnswersALongPipelineFromAClientThatHasStoppedSending) {
  const Fd socket = *connect_to(address_, 1min);
  std::string requests;
  for (int i = 0; i < 5000; ++i) requests += "GET 1\n";
  ASSERT_EQ(::write(socket.get(), requests.data(), requests.size()), requests.size());
  ::shutdown(socket.get(), SHUT_WR);
  EXPECT_EQ(read_to_end(socket).size(), 5000 * (kPageBytes + 9));
}

TEST_F(Process, AWriteThatWasGivenUpDoesNotLandOnTheNext) {
  const Fd first = must(connect_to(address_, 1min));
  say(first, "PING\n");
  ASSERT_TRUE(wait_for(first.get(), POLLIN, 1min));
  freeze();

  // More than the guest reads at once.
  say(first, std::string(20'000, '\n') + "SET 0 old\n");
  ::shutdown(first.get(), SHUT_WR);
  const Fd second = must(connect_to(address_, 1min));
  say(second, "SET 0 new\nQUIT\n");
  ::kill(pid_, SIGCONT);
  EXPECT_EQ(read_to_end(second), "+OK\r\n+OK\r\n");
  EXPECT_EQ(read_to_end(first), "+PONG\r\n+OK\r\n");
  EXPECT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
}

TEST_F(Process, NorOnOneThatHangsUpLaterWhicheverConnectedOrSpokeFirst) {
  // Each is the order of connecting, and the digits are those that do so before the freeze.
  for (const std::string_view order : {"12", "21", "1b", "2a", "ab", "ba"}) {
    for (const bool second_speaks_first : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", order, second_speaks_first));
      std::array<Fd, 2> sockets;
      for (const char name : order) {
        if (name < 'a') sockets.at(name - '1') = must(connect_to(address_, 1min));
      }
      EXPECT_EQ(redis_cli("SET 0 xxx"), "OK\n");  // It has now accepted those.
      freeze();
      for (const char name : order) {
        if (name >= 'a') sockets.at(name - 'a') = must(connect_to(address_, 1min));
      }
      const auto& [first, second] = sockets;
      if (second_speaks_first) say(second, "\n");
      say(first, "SET 0 old\n");
      ::shutdown(first.get(), SHUT_WR);
      say(second, "SET 0 new\n");
      ::shutdown(second.get(), SHUT_WR);
      ::kill(pid_, SIGCONT);
      EXPECT_EQ(read_to_end(second), "+OK\r\n");
      EXPECT_EQ(read_to_end(first), "+OK\r\n");
      EXPECT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
    }
  }
}

TEST_F(Process, NorOneWhoseCloseWaitsBehindAFullSocket) {
  for (const bool frozen : {false, true}) {
    for (const bool long_again : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", frozen, long_again));
      EXPECT_EQ(redis_cli("SET 0 xxx"), "OK\n");
      frozen ? freeze() : control.gate.close();
      give_up_a_flood_of("SET 0 old");
      const Fd second = must(connect_to(address_, 1min));
      say(second, "SET 0 new\n");
      const size_t more = long_again ? flood(second, "SET 1 new") : 0;
      ::shutdown(second.get(), SHUT_WR);
      ::kill(pid_, SIGCONT);
      if (control.gate.open_and_ring()) guest_doorbell_.ring();
      EXPECT_EQ(read_to_end(second).size(), 5 * (1 + more));
      EXPECT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
    }
  }
}

TEST_F(Process, NorOneWhoseRepliesAreAcknowledgedAfterItsClose) {
  std::string pipeline;
  for (int i = 0; i < 300; ++i) pipeline += "SET 0 old" + std::string(4000, 'd') + "\n";
  for (int round = 0; round < 40; ++round) {
    {
      const Fd first = must(connect_to(address_, 1min));
      const int off = 0;
      std::array<char, 2000> replies;
      std::string_view rest = pipeline;
      do {
        ::setsockopt(first.get(), IPPROTO_TCP, TCP_QUICKACK, &off, sizeof(off));
        rest.remove_prefix(
            std::max<ssize_t>(::send(first.get(), rest.data(), rest.size(), MSG_DONTWAIT), 0));
      } while (wait_for(first.get(), POLLIN, 15ms) &&
               ::read(first.get(), replies.data(), replies.size()) > 0);
    }
    const Fd second = must(connect_to(address_, 1min));
    ASSERT_EQ(ask(second, "SET 0 new\n"), "+OK\r\n");
    ASSERT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
  }
}

TEST_F(Process, NorOneWhoseTailWaitsForAnAcknowledgement) {
  EXPECT_EQ(redis_cli("SET 0 xxx"), "OK\n");
  freeze();
  EXPECT_EQ(give_up_a_pipeline_and_write(connect_as_from_afar()), "new\n");
}

TEST_F(Process, NorSuchAOneAtAPausedGuest) {
  EXPECT_EQ(redis_cli("SET 0 xxx"), "OK\n");
  control.gate.close();
  EXPECT_EQ(give_up_a_pipeline_and_write(connect_as_from_afar()), "new\n");
}

TEST_F(Process, NorSuchAOneThatWasAcceptedBeforeAFreeze) {
  for (int round = 0; round < 20; ++round) {
    Fd first = connect_as_from_afar();
    EXPECT_EQ(ask(first, "SET 0 xxx\n"), "+OK\r\n");
    freeze();
    ASSERT_EQ(give_up_a_pipeline_and_write(std::move(first)), "new\n");
  }
}

TEST_F(Process, ButALongPipelineThatFollowsAWriteIsServedIfItsClientHasOnlyStoppedSending) {
  const Fd second = connect_as_from_afar();
  EXPECT_EQ(ask(second, "SET 0 xxx\n"), "+OK\r\n");
  freeze();
  say(must(connect_to(address_, 1min)), "SET 0 old\n");
  std::string replies;
  for (int i = 0; i < 10; ++i) {
    say(second, "SETRANGE 0 0 new" + std::string(4000, 'w') + "\n");
    replies += ":4096\r\n";
  }
  ::shutdown(second.get(), SHUT_WR);
  ::kill(pid_, SIGCONT);
  EXPECT_EQ(read_to_end(second), replies);
  EXPECT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
}

TEST_F(Process, AndSoIsOneWhoseClientReadsOnlyWhenItHasSentAll) {
  const std::jthread other([&](const std::stop_token& stop) {
    const Fd socket = must(connect_to(address_, 1min));
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) ask(socket, "SET 0 other\n");
  });
  std::string pipeline;
  for (int i = 0; i < 1000; ++i) pipeline += "GET 1\n";
  for (int i = 0; i < 5000; ++i) pipeline += "SET 0 " + std::string(4000, 'x') + "\n";
  pipeline += "QUIT\n";
  for (int round = 0; round < 10; ++round) {
    const Fd socket = must(connect_to(address_, 1min));
    for (std::string_view rest = pipeline; !rest.empty();) {
      ASSERT_TRUE(wait_for(socket.get(), POLLOUT, 30s));
      rest.remove_prefix(
          std::max<ssize_t>(::send(socket.get(), rest.data(), rest.size(), MSG_DONTWAIT), 0));
    }
    ASSERT_EQ(read_to_end(socket).size(), 1000 * (kPageBytes + 9) + 5001 * 5);
  }
}

TEST_F(Process, NorOneThatWaitsToBeAccepted) {
  allow_all_descriptors();
  std::vector<Fd> crowd(4096);
  for (Fd& socket : crowd) socket = must(connect_to(address_, 1min));
  const Fd late = must(connect_to(address_, 1min));
  say(late, "SET 0 old\nSET 1 old\n");
  ::shutdown(late.get(), SHUT_WR);
  EXPECT_EQ(ask(crowd[0], "SET 0 new\n"), "+OK\r\n");
  crowd.pop_back();
  EXPECT_THAT(read_to_end(late), testing::MatchesRegex("-ERR not executed.*\n\\+OK\r\n"));
  EXPECT_EQ(ask(crowd[0], "GETRANGE 0 0 2\n"), "$3\r\nnew\r\n");
}

TEST_F(Process, ServesEveryWriteOfClientsThatFillTheirSocketsAndStopSending) {
  freeze();
  std::array<Fd, 4> sockets;
  std::array<size_t, 4> writes{};
  for (size_t i = 0; i < sockets.size(); ++i) {
    sockets.at(i) = must(connect_to(address_, 1min));
    writes.at(i) = flood(sockets.at(i), "SET 0 any");
    ::shutdown(sockets.at(i).get(), SHUT_WR);
  }
  ::kill(pid_, SIGCONT);
  for (size_t i = 0; i < sockets.size(); ++i)
    EXPECT_EQ(read_to_end(sockets.at(i)).size(), 5 * writes.at(i));
}

// The longer pipelines fill their sockets.
TEST_F(Process, ServesEveryWriteOfManyBusyPipelines) {
  for (const auto& [clients, depth] : {std::pair{50, 32}, std::pair{20, 600}}) {
    std::vector<std::jthread> threads;
    for (int client = 0; client < clients; ++client) {
      threads.emplace_back([this, client, depth = depth] {
        std::string pipeline;
        std::string expected;
        for (int i = 0; i < depth; ++i, expected += "+OK\r\n")
          pipeline += fmt::format("SET {} {:x>4096}\n", client % 2 * (i / 7 % 16), i);
        for (int round = 0; round < 5; ++round) {
          const Fd socket = must(connect_to(address_, 1min));
          ASSERT_EQ(exchange(socket, pipeline, expected.size()), expected);
          ASSERT_EQ(exchange(socket, pipeline, expected.size()), expected);
        }
      });
    }
  }
}

TEST_F(Process, IdleConnectionsCostTheOthersNothing) {
  allow_all_descriptors();
  const Fd client = must(connect_to(address_, 1min));
  const auto cost_of_requests = [&] {
    const Duration before = processor_time();
    for (int i = 0; i < 5000; ++i) ask(client, "PING\n");
    return processor_time() - before;
  };
  const Duration alone = cost_of_requests();
  std::vector<Fd> crowd(4000);
  for (Fd& socket : crowd) socket = must(connect_to(address_, 1min));
  for (const Fd& socket : crowd) ASSERT_EQ(ask(socket, "PING\n"), "+PONG\r\n");
  EXPECT_LT(cost_of_requests(), 5 * alone);
}

TEST_F(Process, AcceptsAClientOnceAnErrorHasPassed) {
  const Fd first = must(connect_to(address_, 1min));
  EXPECT_EQ(ask(first, "PING\n"), "+PONG\r\n");
  rlimit usual{};
  ASSERT_EQ(::prlimit(pid_, RLIMIT_NOFILE, nullptr, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(::prlimit(pid_, RLIMIT_NOFILE, &none, nullptr), 0);
  const Fd second = must(connect_to(address_, 1min));
  EXPECT_EQ(ask(first, "PING\n"), "+PONG\r\n");  // It has now tried to accept the second.
  ASSERT_EQ(::prlimit(pid_, RLIMIT_NOFILE, &usual, nullptr), 0);
  EXPECT_EQ(ask(second, "PING\n"), "+PONG\r\n");
}

TEST_F(Process, AClientThatHasHungUpAndReadsSlowlyKeepsItsPlace) {
  const Fd reader = must(connect_to(address_, 1min));
  std::string requests;
  for (int i = 0; i < 4500; ++i) requests += "GET 1\n";
  requests += "SET 0 old\nSET 2 end\n";
  ASSERT_EQ(::write(reader.get(), requests.data(), requests.size()), requests.size());
  ::shutdown(reader.get(), SHUT_WR);
  ASSERT_TRUE(wait_for(reader.get(), POLLIN, 1min));
  const Fd writer = must(connect_to(address_, 1min));
  ASSERT_EQ(::write(writer.get(), "SET 0 new\nQUIT\n", 15), 15);

  std::vector<char> buffer(32 * 1024);
  Duration longest_pause{};
  for (int reads = 0; reads < 50; ++reads) {
    const Instant began = Clock::now();
    std::this_thread::sleep_for(25ms);
    ASSERT_GT(::read(reader.get(), buffer.data(), buffer.size()), 0);
    longest_pause = std::max(longest_pause, Clock::now() - began);
  }
  if (longest_pause > 60ms) GTEST_SKIP() << "the machine is too busy for a steady reader";
  EXPECT_TRUE(read_to_end(reader).ends_with("+OK\r\n+OK\r\n"));
  EXPECT_EQ(read_to_end(writer), "+OK\r\n+OK\r\n");
  EXPECT_EQ(redis_cli("GETRANGE 0 0 2"), "new\n");
}

TEST_F(Process, ProbesAClientThatIsSilent) {
  const Fd client = must(connect_to(address_, 1min));
  ASSERT_EQ(::write(client.get(), "PING\n", 5), 5);
  ASSERT_TRUE(wait_for(client.get(), POLLIN, 1min));
  const Fd served = borrow_first_client().first;
  if (!served) GTEST_SKIP() << "this user cannot borrow a descriptor";
  int probes = 0;
  socklen_t size = sizeof(probes);
  ASSERT_EQ(::getsockopt(served.get(), SOL_SOCKET, SO_KEEPALIVE, &probes, &size), 0);
  EXPECT_EQ(probes, 1);
  int timeout_ms = 0;  // The kernel sends no such probes while a reply is unacknowledged.
  ASSERT_EQ(::getsockopt(served.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, &size), 0);
  EXPECT_TRUE(timeout_ms > 0 && timeout_ms * 1ms < 3min);
}

// Whoever lists a process's descriptors has each of them for a moment.
TEST_F(Process, ForgetsASocketThatSomebodyElseStillHas) {
  Fd client = must(connect_to(address_, 1min));
  ASSERT_EQ(::write(client.get(), "PING\n", 5), 5);
  ASSERT_TRUE(wait_for(client.get(), POLLIN, 1min));
  const auto [held, number] = borrow_first_client();
  if (!held) GTEST_SKIP() << "this user cannot borrow a descriptor";

  // Another client comes first, so that the number is not used again.
  const Fd other = must(connect_to(address_, 1min));
  const auto answers = [&] {
    std::array<char, 16> reply{};
    return ::send(other.get(), "PING\n", 5, MSG_NOSIGNAL) == 5 &&
           wait_for(other.get(), POLLIN, 1min) &&
           ::read(other.get(), reply.data(), reply.size()) > 0;
  };
  ASSERT_TRUE(answers());
  ::shutdown(client.get(), SHUT_WR);
  while (std::filesystem::exists(fmt::format("/proc/{}/fd/{}", pid_, number)))
    std::this_thread::sleep_for(1ms);
  ::shutdown(held.get(), SHUT_RDWR);  // An event on the socket that it has closed.
  EXPECT_TRUE(answers() && answers());
}

TEST_F(Process, RetiredItLetsGoOfTheArenaAndRedirects) {
  EXPECT_EQ(redis_cli("PING"), "PONG\n");
  control.gate.close();
  control.moved_to = Endpoint::parse("127.0.0.9:7000")->pack();
  control.retired = true;
  guest_doorbell_.ring();
  EXPECT_THAT(redis_cli("PING"), HasSubstr("MOVED 0 127.0.0.9:7000"));
  // It lets go in slices, and answers in between.
  std::string held;
  const Instant deadline = Clock::now() + 1min;
  do {
    held = shell(fmt::format("cat /proc/{0}/maps; ls -l /proc/{0}/fd 2>&1; :", pid_));
  } while (held.find("memfd:frames") != std::string::npos && Clock::now() < deadline);
  EXPECT_THAT(held, HasSubstr("memfd:caravan-guest"));
  EXPECT_THAT(held, Not(HasSubstr("memfd:frames")));
}

}  // namespace
}  // namespace caravan

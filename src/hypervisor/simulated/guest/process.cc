#include "hypervisor/simulated/guest/process.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <map>
#include <optional>

#include "base/process.h"
#include "base/socket.h"
#include "base/units.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/process/abi/sweeper_watch.h"
#include "hypervisor/simulated/guest/guest.h"
#include "hypervisor/simulated/guest/listeners.h"

namespace caravan {
namespace {

// Further clients wait in the listener's backlog until one of these leaves.
constexpr size_t kMaxClients = 4096;
constexpr size_t kReadBytes = 16 * kKiB;
constexpr int kEventsAtOnce = 64;
constexpr int kAcceptRounds = 3;  // So that a flood of connections keeps nobody waiting.

// A client whose machine has gone would otherwise keep its place for good. This takes 2.5 minutes.
void notice_if_peer_vanishes(const Fd& socket) {
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(socket.get(), level, option, &value, sizeof(value));
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set(IPPROTO_TCP, TCP_KEEPCNT, 9);
}

// Events do not say in which order things happened while the process stood still, but these do.
void stamp_arrivals(const Fd& socket) {
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof(on));
}

// As recv, and it tells the connection when the last of those bytes arrived.
ssize_t read_for(Connection& connection, const Fd& socket, std::span<char> buffer, int flags) {
  iovec part{.iov_base = buffer.data(), .iov_len = buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t bytes = ::recvmsg(socket.get(), &message, flags);
  const cmsghdr* const stamp = bytes > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (stamp != nullptr && stamp->cmsg_type == SCM_TIMESTAMPNS) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(stamp), sizeof(time));
    connection.arrived(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  }
  return bytes;
}

void hang_up(Connection& connection, const Fd& socket) {
  int size = 0;
  if (::ioctl(socket.get(), FIONREAD, &size) != 0 || size == 0) return connection.hang_up({});
  std::string unread(size, '\0');
  unread.resize(std::max<ssize_t>(read_for(connection, socket, unread, MSG_PEEK), 0));
  connection.hang_up(unread);
}

// Sockets are watched edge-triggered, so one that cannot be served yet never wakes the process.
class EventLoop {
 public:
  EventLoop(Guest& guest, std::optional<Arena>& arena, Listeners& listeners,
            const std::string& token)
      : guest_(guest), arena_(arena), listeners_(listeners), sweeper_watch_(token) {}

  Status run() {
    if (!watch(kGuestDoorbellFd, EPOLLIN) || !watch(kListenerFd, EPOLLIN | EPOLLET)) {
      return os_error("cannot wait for the agent and for clients");
    }
    watch(kAgentProcessFd, EPOLLIN | EPOLLONESHOT);
    stamp_arrivals(listeners_.latest());  // For the clients that are yet to be accepted.
    while (true) {
      if (listeners_.follow_host()) {
        guest_.set_address(Endpoint::of_socket(listeners_.latest()));
        stamp_arrivals(listeners_.latest());
        watch(listeners_.latest().get(), EPOLLIN | EPOLLET);
      }
      accept_clients();
      bool received = false;
      for (auto& [id, client] : clients_) {
        received |= receive(client);
        if (client.hung_up && !client.writable) see_if_reading(client);
      }
      // The guest must know of every client that hung up before these requests were sent.
      const bool collected = std::exchange(heard_hang_up_, false) || received;
      if (collected) hear_of_hang_ups();

      const Instant now = Clock::now();
      Guest::Effects effects = guest_.run(now);
      if (effects.ring_agent) agent_doorbell_.ring();
      if (effects.exit) return ok();
      if (effects.retired && arena_) effects.wake_at = let_go_of_arena(now);
      if (orphaned_ && arena_ && !effects.retired)
        effects.wake_at = std::min(effects.wake_at, sweeper_watch_.look(now));

      const bool more = send_and_close() || (collected && clients_waiting_);
      wait(more ? Duration::zero() : effects.wake_at - now);
    }
  }

 private:
  struct Client {
    Fd socket;
    Connection& connection;
    bool readable = true;
    bool writable = true;
    bool hung_up = false;  // The end of its input is somewhere in the socket.
    bool broken = false;
    int queued = 0;  // In the socket, when that was last looked at.

    bool can_receive() const { return readable && connection.wants_input(); }
  };

  // Late clients still need their redirect, and a whole group retires at once, so this takes a
  // small share of a processor. Returns when to go on.
  Instant let_go_of_arena(Instant now) {
    constexpr Duration kTurn = 200us;
    constexpr Duration kRest = 1ms;
    do {
      if (!arena_->unmap_some()) arena_.reset();
    } while (arena_ && Clock::now() - now < kTurn);
    return now + kRest;
  }

  bool watch(int fd, uint32_t events) const {
    epoll_event event{.events = events, .data = {.fd = fd}};
    return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0;
  }

  void accept_clients() {
    while (clients_waiting_ && clients_.size() < kMaxClients) {
      Fd socket = listeners_.accept();
      const int id = socket.get();
      if (!socket) {
        clients_waiting_ = errno == ECONNABORTED;
      } else if (watch(id, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET)) {
        notice_if_peer_vanishes(socket);
        stamp_arrivals(socket);
        clients_.emplace(id, Client{std::move(socket), guest_.connection(id)});
      }
    }
  }

  // Returns whether it received anything.
  static bool receive(Client& client) {
    if (!client.can_receive()) return false;
    std::array<char, kReadBytes> buffer;
    const ssize_t bytes = read_for(client.connection, client.socket, buffer, 0);
    if (bytes > 0) client.connection.receive({buffer.data(), static_cast<size_t>(bytes)});
    if (bytes == 0) client.connection.end_input();
    client.broken |= bytes < 0 && errno != EAGAIN;
    client.readable = bytes == std::ssize(buffer) || (bytes > 0 && client.hung_up);
    return bytes > 0;
  }

  // A full socket says that it has room only once a third of it has gone.
  static void see_if_reading(Client& client) {
    int queued = 0;
    ::ioctl(client.socket.get(), SIOCOUTQ, &queued);
    if (std::exchange(client.queued, queued) != queued) client.connection.note_reading();
  }

  // Returns whether it sent anything.
  static bool send(Client& client) {
    bool sent = false;
    while (client.writable && !client.connection.output().empty()) {
      const std::string_view output = client.connection.output();
      const ssize_t bytes = ::send(client.socket.get(), output.data(), output.size(), 0);
      client.broken |= bytes < 0 && errno != EAGAIN;
      client.writable = bytes > 0;
      if (bytes > 0) client.connection.sent(bytes);
      sent |= bytes > 0;
    }
    return sent;
  }

  // Returns whether there is work that no event will announce.
  bool send_and_close() {
    bool more = false;
    for (auto next = clients_.begin(); next != clients_.end();) {
      auto& [id, client] = *next++;
      more |= send(client) && client.connection.request() != nullptr;
      more |= client.can_receive();
      if (client.broken || client.connection.finished()) {
        // Closing is not enough: a socket stays watched while anybody has it, and somebody who
        // lists our descriptors has it for a moment.
        ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, id, nullptr);
        guest_.disconnect(id);
        clients_.erase(int{id});
        more = clients_waiting_ = true;  // Some may have been left for want of a descriptor.
      }
    }
    return more;
  }

  // Even those of clients that have not been accepted yet.
  void hear_of_hang_ups() {
    collect_events();
    for (int round = 0; round < kAcceptRounds && clients_waiting_; ++round) {
      accept_clients();
      collect_events();
    }
  }

  // Those that there are now, at least.
  void collect_events() {
    for (size_t seen = 0; wait(Duration::zero()) == kEventsAtOnce && seen <= clients_.size();)
      seen += kEventsAtOnce;
  }

  // Returns the number of events.
  int wait(Duration limit) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(limit, 1h));
    std::array<epoll_event, kEventsAtOnce> events;
    const int count =
        ::epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(timeout.count()));
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (event.data.fd == kGuestDoorbellFd) {
        own_doorbell_.reset();
      } else if (event.data.fd == kAgentProcessFd) {
        guest_.agent_died(Clock::now());
        orphaned_ = true;
      } else if (listeners_.has(event.data.fd)) {
        clients_waiting_ = true;
      } else {
        Client& client = clients_.at(event.data.fd);
        client.readable |= (event.events & EPOLLIN) != 0;
        client.writable |= (event.events & EPOLLOUT) != 0;
        client.hung_up |= (event.events & EPOLLRDHUP) != 0;
        client.broken |= (event.events & (EPOLLERR | EPOLLHUP)) != 0;
        if (client.hung_up && !client.connection.hung_up()) {
          hang_up(client.connection, client.socket);
          heard_hang_up_ = true;
        }
      }
    }
    return count;
  }

  Guest& guest_;
  std::optional<Arena>& arena_;
  const Doorbell own_doorbell_{Fd(kGuestDoorbellFd)};
  const Doorbell agent_doorbell_{Fd(kAgentDoorbellFd)};
  Listeners& listeners_;
  const Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  SweeperWatch sweeper_watch_;
  bool orphaned_ = false;  // The agent that started it has ended.
  bool clients_waiting_ = false;
  bool heard_hang_up_ = false;
  std::map<int, Client> clients_;  // By socket.
};

}  // namespace

Status run_guest_process(const std::string& token) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_IGN);  // Nobody waits for a sweeper.
  // A terminal sends these to the agent's whole group, and they are meant for the agent.
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTSTP, SIGTTIN, SIGTTOU})
    std::signal(signal, SIG_IGN);
  allow_all_descriptors();
  ASSIGN_OR_RETURN(const GuestRegion region, GuestRegion::map(Fd(kRegionFd)));
  ASSIGN_OR_RETURN(std::optional<Arena> arena, Arena::map(Fd(kFramesFd), Fd(kLedgerFd)));
  Listeners listeners(Fd(kListenerFd), region.control());
  ASSIGN_OR_RETURN(const std::unique_ptr<Guest> guest,
                   Guest::boot(region, *arena, Endpoint::of_socket(listeners.latest())));
  RETURN_IF_ERROR(EventLoop(*guest, arena, listeners, token).run());
  const bool orphaned = !region.control().retired && wait_for(kAgentProcessFd, POLLIN, 0s);
  return orphaned ? start_sweeper(token) : ok();
}

}  // namespace caravan

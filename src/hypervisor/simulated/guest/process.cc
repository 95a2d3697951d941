#include "hypervisor/simulated/guest/process.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <map>
#include <optional>
#include <set>

#include "base/process.h"
#include "base/socket.h"
#include "base/units.h"
#include "hypervisor/process/abi/doorbell.h"
#include "hypervisor/process/abi/sweeper_watch.h"
#include "hypervisor/simulated/guest/client_socket.h"
#include "hypervisor/simulated/guest/guest.h"
#include "hypervisor/simulated/guest/listeners.h"

namespace caravan {
namespace {

// Further clients wait in the listener's backlog until one of these leaves.
constexpr size_t kMaxClients = 4096;
constexpr int kEventsAtOnce = 64;
constexpr Duration kReceiptPoll = 2ms;
constexpr Duration kAcceptAgainAfter = 100ms;

// Sockets are watched edge-triggered, so one that cannot be served yet never wakes the process.
class EventLoop {
 public:
  EventLoop(Guest& guest, std::optional<Arena>& arena, Listeners& listeners,
            const std::string& badge)
      : guest_(guest), arena_(arena), listeners_(listeners), sweeper_watch_(badge) {}

  Status run() {
    if (!watch(kGuestDoorbellFd, EPOLLIN) || !watch(kListenerFd, EPOLLIN | EPOLLET)) {
      return os_error("cannot wait for the agent and for clients");
    }
    watch(kAgentProcessFd, EPOLLIN | EPOLLONESHOT);
    ClientSocket::stamp_arrivals(listeners_.latest());
    while (true) {
      if (listeners_.follow_host()) {
        guest_.set_address(Endpoint::of_socket(listeners_.latest()));
        ClientSocket::stamp_arrivals(listeners_.latest());
        watch(listeners_.latest().get(), EPOLLIN | EPOLLET);
      }
      for (const int id : busy_) mention(id).receive(now_);
      const Instant now = now_ = Clock::now();
      hear_of_hang_ups();

      Guest::Effects effects = guest_.run(now);
      if (effects.ring_agent) agent_doorbell_.ring();
      if (effects.exit) return ok();
      if (effects.turned_away) {
        for (const auto& [id, client] : clients_) busy_.insert(id);
      }
      if (effects.retired && arena_) effects.wake_at = let_go_of_arena(now);
      if (orphaned_ && arena_ && !effects.retired)
        effects.wake_at = std::min(effects.wake_at, sweeper_watch_.look(now));

      wait(std::min(send_and_close(), effects.wake_at - now));
    }
  }

 private:
  // Late clients still need their redirect, and a whole group retires at once, so this takes a
  // small share of a processor. Only the pages go in slices. Each change to the mapping itself
  // takes a lock of the arena's file, for which the agent would wait behind the whole group
  // whenever it gives memory back. Returns when to go on.
  Instant let_go_of_arena(Instant now) {
    constexpr size_t kSliceBytes = 8 * kMiB;
    constexpr Duration kTurn = 200us;
    constexpr Duration kRest = 1ms;
    constexpr Duration kTimeForClients = 200ms;  // Those of the whole group are sent on first.
    retired_at_ = std::min(retired_at_, now);
    if (now < retired_at_ + kTimeForClients) return retired_at_ + kTimeForClients;
    do {
      const SharedFile& frames = arena_->frames_file();
      const size_t bytes = std::min(kSliceBytes, frames.size() - bytes_let_go_);
      ::madvise(frames.at(bytes_let_go_), bytes, MADV_DONTNEED);
      if ((bytes_let_go_ += bytes) == frames.size()) arena_.reset();
    } while (arena_ && Clock::now() - now < kTurn);
    return now + kRest;
  }

  bool watch(int fd, uint32_t events) const {
    epoll_event event{.events = events, .data = {.fd = fd}};
    return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0;
  }

  // After an error they are still waiting, although no event will say so again.
  void accept_clients() {
    while (may_accept()) {
      Fd socket = listeners_.accept();
      const int id = socket.get();
      if (!socket) {
        clients_waiting_ = errno != EAGAIN;
        if (errno != EAGAIN && errno != ECONNABORTED) accept_at_ = now_ + kAcceptAgainAfter;
      } else if (watch(id, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET)) {
        clients_.try_emplace(id, std::move(socket), guest_.connection(id, none_waited_at_));
        busy_.insert(id);
      }
    }
  }

  ClientSocket& mention(int id) {
    guest_.connection(id);
    return clients_.at(id);
  }

  bool may_accept() const {
    return clients_waiting_ && clients_.size() < kMaxClients && now_ >= accept_at_;
  }

  // Returns how soon there is work that no event will announce.
  Duration send_and_close() {
    Duration soonest = now_ < accept_at_ ? accept_at_ - now_ : Duration::max();
    for (auto next = busy_.begin(); next != busy_.end();) {
      const int id = *next++;
      ClientSocket& client = clients_.at(id);
      if (client.send() || client.can_receive() || client.finished()) soonest = {};
      if (client.awaits_receipt()) soonest = std::min(soonest, kReceiptPoll);
      if (client.finished() || client.is_at_rest()) busy_.erase(id);
      if (client.finished()) {
        // Closing is not enough: a socket stays watched while anybody has it, and somebody who
        // lists our descriptors has it for a moment.
        ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, id, nullptr);
        guest_.disconnect(id);
        clients_.erase(id);
      }
    }
    return may_accept() ? Duration::zero() : soonest;
  }

  // The guest must know of every client that had hung up by now, even one that is not accepted yet.
  void hear_of_hang_ups() {
    collect_events();
    const size_t known = clients_.size();
    accept_clients();
    if (!clients_waiting_) none_waited_at_ = now_;
    if (clients_.size() > known) collect_events();
    for (const int id : busy_) clients_.at(id).look_for_receipts(now_);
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
        busy_.insert(event.data.fd);
        mention(event.data.fd).hear(event.events, now_);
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
  Instant now_{};             // Of the latest Guest::run, or of the one that is about to begin.
  Instant none_waited_at_{};  // To be accepted.
  Instant accept_at_{};
  Instant retired_at_ = kNever;
  size_t bytes_let_go_ = 0;              // Of the arena.
  std::map<int, ClientSocket> clients_;  // By socket.
  std::set<int> busy_;  // Those that may have something to do. Any other waits for an event.
};

}  // namespace

Status run_guest_process(const std::string& badge) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_IGN);  // Nobody waits for a sweeper.
  // A terminal sends these to the agent's whole group, and they are meant for the agent.
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTSTP, SIGTTIN, SIGTTOU})
    std::signal(signal, SIG_IGN);
  allow_all_descriptors();
  // This makes ProcessHandle::dying quick. A limit of 0 would not stop a dump into a pipe.
  const rlimit no_core{1, 1};
  ::setrlimit(RLIMIT_CORE, &no_core);
  ASSIGN_OR_RETURN(const GuestRegion region, GuestRegion::map(Fd(kRegionFd)));
  ASSIGN_OR_RETURN(std::optional<Arena> arena, Arena::map(Fd(kFramesFd), Fd(kLedgerFd)));
  Listeners listeners(Fd(kListenerFd), region.control());
  ASSIGN_OR_RETURN(const std::unique_ptr<Guest> guest,
                   Guest::boot(region, *arena, Endpoint::of_socket(listeners.latest())));
  RETURN_IF_ERROR(EventLoop(*guest, arena, listeners, badge).run());
  const bool orphaned = !region.control().retired && wait_for(kAgentProcessFd, POLLIN, 0s);
  return orphaned ? start_sweeper(badge) : ok();
}

}  // namespace caravan

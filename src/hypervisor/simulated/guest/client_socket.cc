#include "hypervisor/simulated/guest/client_socket.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/units.h"
#include "hypervisor/simulated/guest/arrival.h"

namespace caravan {
namespace {

constexpr size_t kReadBytes = 16 * kKiB;
// A full socket costs every writer time, so the usual pipeline must fit with room to spare.
constexpr int kRoomBytes = kMiB;
// So much leaves a client at once. More may have to wait for our acknowledgements.
constexpr size_t kFirstFlightBytes = 8 * kKiB;

void set_option(const Fd& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

tcp_info info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void ClientSocket::stamp_arrivals(const Fd& socket) {
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // The low-water mark makes the kernel keep room for that much, whatever its limit on SO_RCVBUF.
  // And below the mark it puts off no acknowledgement, which would make a pipeline's tail seem
  // later than it is.
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kRoomBytes);
}

ClientSocket::ClientSocket(Fd socket, Connection& connection)
    : socket_(std::move(socket)), connection_(connection) {
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket_, SOL_SOCKET, SO_RCVLOWAT, 1);
  // A client whose machine has gone would otherwise keep its place for good. This takes 2.5
  // minutes.
  set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPCNT, 9);
  set_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, 150'000);  // If a reply is on its way.
}

void ClientSocket::hear(uint32_t epoll_events, Instant now) {
  if ((epoll_events & (EPOLLERR | EPOLLHUP)) != 0) return break_off();
  readable_ |= (epoll_events & EPOLLIN) != 0;
  writable_ |= (epoll_events & EPOLLOUT) != 0;
  hung_up_ |= (epoll_events & EPOLLRDHUP) != 0;
  look(now);
}

// What comes after the last request is read and dropped, or its client might never get to read.
bool ClientSocket::can_receive() const {
  return readable_ && (connection_.wants_input() || connection_.input_ended()) &&
         (!jam_ || jam_->unread > 0 || connection_.input_ended());
}

void ClientSocket::receive(Instant now) {
  if (!can_receive()) return;
  if (jam_) look(now);
  std::array<char, kReadBytes> buffer;
  const size_t wanted = jam_ ? std::min(jam_->unread, kReadBytes) : kReadBytes;
  const ssize_t result = read(buffer.data(), wanted, 0);
  if (result < 0 && errno != EAGAIN) return break_off();
  const size_t bytes = std::max<ssize_t>(result, 0);
  received_ += bytes;
  readable_ = bytes == wanted || (bytes > 0 && hung_up_);
  if (result == 0) {
    connection_.hang_up({}, last_arrival());
    connection_.end_input();
  }
  if (bytes > 0) {
    const bool waited = std::exchange(left_unread_, bytes == wanted);
    if (!waited) emptied_at_ = now;
    connection_.receive({buffer.data(), bytes},
                        waited ? std::max(by_our_clock(stamp_), emptied_at_) : kNever);
  }
  if (jam_) jam_->unread -= bytes;
}

void ClientSocket::look_for_receipts(Instant now) {
  look_for_confirmation();
  if (jam_) look(now);
  // A full socket says that it has room only once a third of it has gone.
  if (!writable_ && (jam_ || hung_up_)) {
    const size_t queued = count(SIOCOUTQ);
    if (std::exchange(queued_, queued) != queued) connection_.note_reading();
  }
}

bool ClientSocket::send() {
  const uint64_t before = sent_;
  while (writable_ && !connection_.output().empty()) {
    const std::string_view output = connection_.output();
    Probe probe{};
    if (jam_) probe = {sent_, received_ + count(SIOCINQ), Clock::now()};
    const ssize_t bytes = ::send(socket_.get(), output.data(), output.size(), 0);
    if (bytes < 0 && errno != EAGAIN) break_off();
    writable_ = bytes > 0;
    if (bytes <= 0) break;
    if (jam_) jam_->probes.push_back(probe);
    connection_.sent(bytes);
    sent_ += bytes;
  }
  return sent_ > before && connection_.request() != nullptr;
}

void ClientSocket::look(Instant now) {
  if (connection_.hung_up() || connection_.input_ended()) return jam_.reset();
  if (jam_ && !hung_up_ && !jam_is_over(now)) return;
  // Others have written on the understanding that it had not hung up by the last look.
  const Instant looked_at = jam_ ? jam_->looked_at : Instant{};
  const bool was_full = std::exchange(jam_, std::nullopt).has_value();
  const size_t unread = hung_up_ || is_full() ? count(SIOCINQ) : 0;
  const bool long_tail = was_full || received_ + unread - received_when_idle_ > kFirstFlightBytes;
  if (long_tail && (hung_up_ || unread > 0)) doubt_arrival();
  if (connection_.is_idle()) received_when_idle_ = received_;
  if (hung_up_) {
    std::string rest(unread, '\0');
    if (unread > 0) rest.resize(std::max<ssize_t>(read(rest.data(), unread, MSG_PEEK), 0));
    connection_.hang_up(rest, std::max(last_arrival(), looked_at));
  } else if (unread > 0) {
    read(nullptr, unread, MSG_PEEK | MSG_TRUNC);
    jam_ = Jam{unread, sent_ - count(SIOCOUTQ), is_deaf(), now};
    connection_.back_up(jam_->deaf ? now : last_arrival(), jam_->acknowledged < sent_);
  } else {
    connection_.flow();
  }
}

bool ClientSocket::jam_is_over(Instant now) {
  jam_->looked_at = now;
  const size_t queued = count(SIOCOUTQ);
  jam_->acknowledged = sent_ - queued;
  jam_->deaf = queued > 0 && is_deaf();
  if (jam_->deaf) {
    connection_.was_open_at(jam_->looked_at);
    return true;
  }
  std::optional<Probe> proved;
  for (auto& probes = jam_->probes; !probes.empty() && probes.front().offset < jam_->acknowledged;
       probes.pop_front())
    proved = probes.front();
  connection_.back_up(proved ? proved->open_at : Instant{}, queued > 0);
  if (proved) {
    jam_->unread = proved->arrived - received_;
    if (!is_full()) return true;
  }
  // Those bytes held no request, so there is nothing for the client to acknowledge.
  return jam_->unread == 0 && queued == 0 && connection_.is_idle();
}

void ClientSocket::doubt_arrival() {
  look_for_confirmation();
  connection_.presume();
  sent_at_doubt_ = sent_;
}

// A client whose socket is full of replies can acknowledge none, but its close would be a reset.
void ClientSocket::look_for_confirmation() {
  if (!sent_at_doubt_) return;
  const bool acknowledged = sent_ > *sent_at_doubt_ && sent_ - count(SIOCOUTQ) > *sent_at_doubt_;
  if (!acknowledged && !(connection_.awaits_confirmation() && is_deaf())) return;
  sent_at_doubt_.reset();
  connection_.confirm();
}

Instant ClientSocket::last_arrival() const {
  const Instant before = Clock::now();
  const tcp_info info = info_of(socket_);
  const Instant after = Clock::now();
  const Duration age = info.tcpi_last_data_recv * 1ms;
  return std::min(time_of_arrival({before - age, after - age}, by_our_clock(stamp_)), after);
}

// As recv. The sanitizers' own recvmsg does not know that MSG_TRUNC needs no buffer.
ssize_t ClientSocket::read(char* buffer, size_t bytes, int flags) {
  iovec part{.iov_base = buffer, .iov_len = bytes};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t result = ::syscall(SYS_recvmsg, socket_.get(), &message, flags);
  const cmsghdr* const stamp = result > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (stamp != nullptr && stamp->cmsg_type == SCM_TIMESTAMPNS) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(stamp), sizeof(time));
    stamp_ = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  return result;
}

size_t ClientSocket::count(unsigned long queue) const {
  int bytes = 0;
  ::ioctl(socket_.get(), queue, &bytes);
  return bytes;
}

// The kernel closes no window before half of a socket's memory is taken, but a sender may stop at
// one that is smaller than a segment.
bool ClientSocket::is_full() const {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_RMEM_ALLOC] >= memory[SK_MEMINFO_RCVBUF] / 4;
}

// Bytes also stay unsent if this host's own queue drops them, so it is the window that must be
// shut.
bool ClientSocket::is_deaf() const {
  const size_t unsent = count(SIOCOUTQNSD);
  if (unsent == 0 || unsent != count(SIOCOUTQ)) return false;
  const tcp_info info = info_of(socket_);
  return info.tcpi_snd_wnd < std::min<size_t>(unsent, info.tcpi_snd_mss);
}

void ClientSocket::break_off() {
  connection_.abandon();
  jam_.reset();
  readable_ = false;
}

}  // namespace caravan

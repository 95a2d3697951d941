#include "security/api_connections.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace caravan {
namespace {

Endpoint address_of(const Endpoint& peer) { return peer.with_port(0); }

bool has_ended(const Fd& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

uint64_t bytes_from(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_bytes_received;
}

}  // namespace

void ApiConnections::add(const Fd& socket, const Endpoint& peer, Instant now) {
  const MutexLock lock(mutex_);
  Fd second(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  if (!second) return static_cast<void>(::shutdown(socket.get(), SHUT_RDWR));
  // The peer can have its port again only if its last connection from there has ended.
  for (List* const list : {&unknown_, &viewers_})
    list->remove_if([&](const Connection& each) { return each.peer == peer; });
  make_room(unknown_, most_unknown_);
  unknown_.push_back({std::move(second), peer, now});
  const MutexLock peers(peers_mutex_);
  unknown_peers_.insert(peer);
}

void ApiConnections::note(const Endpoint& peer, Principal::Role role) {
  if (const MutexLock peers(peers_mutex_); unknown_peers_.erase(peer) == 0) return;
  const MutexLock lock(mutex_);
  const auto found = std::ranges::find(unknown_, peer, &Connection::peer);
  if (found == unknown_.end()) return;
  if (role != Principal::Role::kViewer && role != Principal::Role::kToken)
    return static_cast<void>(unknown_.erase(found));
  make_room(viewers_, kMostOfAKind);
  viewers_.splice(viewers_.end(), unknown_, found);
}

void ApiConnections::sweep(Instant now) {
  const MutexLock lock(mutex_);
  for (auto each = unknown_.begin(); each != unknown_.end();) {
    const bool over = now - each->opened_at > patience_ || has_ended(each->socket);
    each = over ? cut(unknown_, each) : std::next(each);
  }
  for (auto each = viewers_.begin(); each != viewers_.end();)
    each = has_ended(each->socket) ? cut(viewers_, each) : std::next(each);
}

bool ApiConnections::ration() {
  const MutexLock lock(mutex_);
  std::multimap<uint64_t, std::pair<List*, List::iterator>, std::greater<>> by_bytes;
  uint64_t total = 0;
  for (List* const list : {&unknown_, &viewers_}) {
    for (auto each = list->begin(); each != list->end(); ++each)
      total += by_bytes.emplace(bytes_from(each->socket), std::pair(list, each))->first;
  }
  for (const auto& [bytes, place] : by_bytes) {
    if (total <= kMostBytes) break;
    total -= bytes;
    cut(*place.first, place.second);
  }
  return !unknown_.empty() || !viewers_.empty();
}

bool ApiConnections::is_behind(Instant now) {
  constexpr Duration kNew = 250ms;  // No caller can hold up the others for longer.
  const MutexLock lock(mutex_);
  size_t unread = 0;
  for (const Connection& each :
       unknown_ | std::views::reverse | std::views::take(4 * kMostUnread)) {
    int bytes = 0;
    if (now - each.opened_at < kNew) ::ioctl(each.socket.get(), FIONREAD, &bytes);
    if (bytes > 0) ++unread;
  }
  return unread >= kMostUnread;
}

size_t ApiConnections::size() {
  const MutexLock lock(mutex_);
  return unknown_.size() + viewers_.size();
}

void ApiConnections::make_room(List& list, size_t most) {
  if (list.size() < most) return;
  std::map<Endpoint, size_t> counts;
  for (const Connection& each : list) ++counts[address_of(each.peer)];
  cut(list, std::ranges::max_element(
                list, {}, [&](const Connection& each) { return counts[address_of(each.peer)]; }));
}

// gRPC then finds the connection at its end, and frees what it had for it.
ApiConnections::List::iterator ApiConnections::cut(List& list, List::iterator connection) {
  ::shutdown(connection->socket.get(), SHUT_RDWR);
  const MutexLock peers(peers_mutex_);
  unknown_peers_.erase(connection->peer);
  return list.erase(connection);
}

}  // namespace caravan

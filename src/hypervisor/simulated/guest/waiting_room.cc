#include "hypervisor/simulated/guest/waiting_room.h"

#include <algorithm>

#include "base/units.h"

namespace caravan {
namespace {

// One client's pipeline must not keep the others waiting behind it on a slow link.
constexpr size_t kMostBytesEach = 64 * kKiB;

}  // namespace

bool WaitingRoom::enter(int id, Connection& connection, Instant since) {
  if (connection.deferred_bytes() >= kMostBytesEach) return false;
  const Request& request = *connection.request();
  const std::string bytes = to_bytes(request);
  if (!queue_.requests.has_room_for(bytes.size())) return false;
  const uint64_t ticket = queue_.requests.written;
  const bool reads = has_key(request) && !page_written_by(request);
  entries_.push_back({ticket, id, since});
  queue_.waiting_since = std::min(queue_.waiting_since.load(), since);
  queue_.requests.push(ticket, bytes);
  connection.defer(ticket, bytes.size() + (reads ? kPageBytes : 0));
  return true;
}

bool WaitingRoom::hand_out(Find find, std::optional<Endpoint> moved_to) {
  // These two are read first, since the replies that they speak of were written before them.
  const ClientQueue::Mode mode = queue_.mode;
  const uint64_t executed = queue_.requests.consumed;
  // On a destination the replies are for the agent.
  if (entries_.empty() && mode != ClientQueue::Mode::kHome && mode != ClientQueue::Mode::kLent)
    return false;

  bool any = false;
  for (; std::optional<Ring::Record> reply = queue_.replies.front(); any = true) {
    queue_.replies.consumed = reply->end;
    // Any other was for a client of an earlier process.
    if (!entries_.empty() && entries_.front().ticket == reply->ticket)
      settle(find, Reply{std::move(reply->bytes)});
  }
  for (; !entries_.empty() && entries_.front().ticket < executed; any = true) settle(find, {});
  for (; !entries_.empty() && mode == ClientQueue::Mode::kClosed && moved_to; any = true)
    settle(find, Reply{.bytes = redirection(*moved_to), .sends_on = true});
  return any;
}

void WaitingRoom::give_up(Find find) {
  while (!entries_.empty()) settle(find, {});
}

void WaitingRoom::settle(Find find, std::optional<Reply> reply) {
  const Entry entry = entries_.front();
  entries_.pop_front();
  if (Connection* const connection = find(entry.id))
    connection->settle(entry.ticket, std::move(reply));
}

void WaitingRoom::show_wait(Instant outside_since) const {
  for (const Entry& entry : entries_) outside_since = std::min(outside_since, entry.since);
  queue_.waiting_since = outside_since;
}

}  // namespace caravan

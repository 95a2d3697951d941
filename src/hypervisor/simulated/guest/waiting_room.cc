#include "hypervisor/simulated/guest/waiting_room.h"

#include <algorithm>
#include <set>

#include "base/units.h"

namespace caravan {
namespace {

using Mode = ClientQueue::Mode;

// One client's pipeline must not keep the others waiting behind it on a slow link.
constexpr size_t kMostBytesEach = 64 * kKiB;
constexpr size_t kMostRequests = 1024;

}  // namespace

WaitingRoom::WaitingRoom(ClientQueue& queue, Find find) : queue_(queue), find_(std::move(find)) {
  queue_.waiting_since = kNever;
}

// On a destination, what is in the queue is for the agent.
bool WaitingRoom::is_ours(Mode mode) const {
  return !entries_.empty() || mode == Mode::kHome || mode == Mode::kLent;
}

// They have all been in the queue at once, so they fit.
void WaitingRoom::resume_loan() {
  if (std::exchange(queued_, true)) return;
  for (const Entry& entry : entries_) queue_.requests.push(entry.ticket, to_bytes(entry.request));
}

bool WaitingRoom::enter(Client client, Connection& connection, Instant since) {
  if (connection.deferred_bytes() >= kMostBytesEach || entries_.size() >= kMostRequests)
    return false;
  const Request& request = *connection.request();
  const std::string bytes = to_bytes(request);
  if (!queue_.requests.has_room_for(bytes.size())) return false;
  const std::optional<uint32_t> page = page_written_by(request);
  const size_t cost = bytes.size() + (has_key(request) && !page ? kPageBytes : 0);
  const Entry& entry =
      entries_.emplace_back(Entry{queue_.requests.written, client, since, request, page, cost});
  queue_.waiting_since = std::min(queue_.waiting_since.load(), since);
  queue_.requests.push(entry.ticket, bytes);
  connection.defer(entry.bytes);
  return true;
}

bool WaitingRoom::hand_out(std::optional<Endpoint> moved_to) {
  // It is read first, since the last replies are written before the queue is closed.
  const Mode mode = queue_.mode;
  if (!is_ours(mode)) return false;

  bool any = false;
  for (; std::optional<Ring::Record> reply = queue_.replies.front(); any = true) {
    queue_.replies.consumed = reply->end;
    // It may be for a client of an earlier process, or for one that has been given up.
    for (; !entries_.empty() && entries_.front().ticket <= reply->ticket; entries_.pop_front()) {
      const Entry& entry = entries_.front();
      settle(entry,
             entry.ticket == reply->ticket ? std::optional(Reply{reply->bytes}) : std::nullopt);
    }
  }
  if (!moved_to || entries_.empty()) return any;
  // A read leaves no trace, so only a write's connection must learn what has been executed.
  std::set<uint64_t> in_doubt;
  for (const Entry& entry : entries_) {
    if (entry.page && queued_ && mode != Mode::kClosed) in_doubt.insert(entry.client.serial);
  }
  const size_t waiting = entries_.size();
  for (Entry& entry : std::exchange(entries_, {})) {
    in_doubt.contains(entry.client.serial) ? entries_.push_back(std::move(entry))
                                           : settle(entry, redirect(entry.request, *moved_to));
  }
  return any || entries_.size() < waiting;
}

void WaitingRoom::give_up() {
  for (; !entries_.empty(); entries_.pop_front()) settle(entries_.front(), std::nullopt);
}

void WaitingRoom::show_wait(Instant outside_since) const {
  size_t bytes = 0;
  for (const Entry& entry : entries_) {
    outside_since = std::min(outside_since, entry.since);
    bytes += entry.bytes;
  }
  queue_.waiting_bytes = static_cast<uint32_t>(bytes);
  queue_.waiting_since = outside_since;
}

void WaitingRoom::execute_rest(absl::FunctionRef<std::optional<Reply>(const Request&)> execute) {
  if (!is_ours(queue_.mode)) return;
  hand_out(std::nullopt);
  queue_.requests.consumed = queue_.requests.written.load();
  queue_.replies.consumed = queue_.replies.written.load();
  queued_ = false;
  if (entries_.empty()) return;
  for (Entry& entry : std::exchange(entries_, {})) {
    std::optional<Reply> reply;
    if (!holds_up(entry.client, entry.request)) reply = execute(entry.request);
    reply ? settle(entry, std::move(reply)) : entries_.push_back(std::move(entry));
  }
}

bool WaitingRoom::holds_up(Client client, const Request& request) const {
  if (entries_.empty()) return false;
  const std::optional<uint32_t> page = page_written_by(request);
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.client.serial == client.serial || (page && entry.page == page);
  });
}

void WaitingRoom::settle(const Entry& entry, std::optional<Reply> reply) const {
  if (Connection* const connection = find_(entry.client)) connection->settle(std::move(reply));
}

}  // namespace caravan

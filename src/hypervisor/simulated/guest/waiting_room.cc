#include "hypervisor/simulated/guest/waiting_room.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/units.h"

namespace caravan {
namespace {

using Mode = ClientQueue::Mode;

// One client's pipeline must not keep the others waiting behind it on a slow link.
constexpr size_t kMostBytesEach = 64 * kKiB;
constexpr size_t kMostBytesInAll = 4 * kMiB;

Request parsed(std::string_view bytes) { return *RequestParser().parse(bytes); }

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
  for (const Entry& entry : entries_) queue_.requests.push(entry.ticket, entry.request);
}

bool WaitingRoom::enter(Client client, Connection& connection, Instant since, Instant sent_at) {
  if (connection.deferred_bytes() >= kMostBytesEach || bytes_ >= kMostBytesInAll) return false;
  const Request& request = *connection.request();
  std::string bytes = to_bytes(request);
  if (!queue_.requests.has_room_for(bytes.size())) return false;
  const std::optional<uint32_t> page = connection.page_to_write();
  const uint64_t ticket = Ticket::of(queue_.requests.written, client.serial, page.has_value());
  const size_t cost = bytes.size() + bytes_read_by(request);
  queue_.waiting_since = std::min(queue_.waiting_since.load(), since);
  queue_.requests.push(ticket, bytes);
  count(entries_.emplace_back(Entry{ticket, client, since, sent_at, std::move(bytes), page, cost}));
  connection.defer(cost);
  return true;
}

bool WaitingRoom::hand_out(std::optional<Endpoint> moved_to) {
  // It is read first, since the last replies are written before the queue is closed.
  const Mode mode = queue_.mode;
  if (!is_ours(mode)) return false;

  bool any = false;
  std::vector<Entry> left_out;
  for (; std::optional<Ring::Record> reply = queue_.replies.front(); any = true) {
    queue_.replies.consumed = reply->end;
    // It may be for a client of an earlier process, or for one that has been given up.
    for (; !entries_.empty() && entries_.front().ticket <= reply->ticket; entries_.pop_front()) {
      Entry& entry = entries_.front();
      if ((entry.ticket | Ticket::kLeftOut) == reply->ticket) {
        left_out.push_back(std::move(entry));
      } else {
        settle(entry, entry.ticket == reply->ticket ? std::optional(Reply{std::move(reply->bytes)})
                                                    : std::nullopt);
      }
    }
  }
  entries_.insert(entries_.begin(), left_out.begin(), left_out.end());
  if (moved_to && !entries_.empty()) any |= send_on(*moved_to, queued_ && mode != Mode::kClosed);
  if (any) count_entries();
  return any;
}

bool WaitingRoom::send_on(Endpoint moved_to, bool may_have_been_executed) {
  // A read leaves no trace, so only a write's connection must learn what has been executed.
  std::set<uint64_t> in_doubt;
  for (const Entry& entry : entries_) {
    if (entry.page && may_have_been_executed) in_doubt.insert(entry.client.serial);
  }
  const size_t waiting = entries_.size();
  for (Entry& entry : std::exchange(entries_, {})) {
    in_doubt.contains(entry.client.serial)
        ? entries_.push_back(std::move(entry))
        : settle(entry, redirect(parsed(entry.request), moved_to));
  }
  return entries_.size() < waiting;
}

void WaitingRoom::give_up() {
  for (; !entries_.empty(); entries_.pop_front()) settle(entries_.front(), std::nullopt);
  count_entries();
}

void WaitingRoom::count(const Entry& entry) {
  bytes_ += entry.bytes;
  oldest_since_ = std::min(oldest_since_, entry.since);
  oldest_sent_at_ = std::min(oldest_sent_at_, entry.sent_at);
}

void WaitingRoom::count_entries() {
  bytes_ = 0;
  oldest_since_ = oldest_sent_at_ = kNever;
  for (const Entry& entry : entries_) count(entry);
}

void WaitingRoom::show_wait(Instant outside_since) const {
  queue_.waiting_bytes = static_cast<uint32_t>(bytes_);
  const Instant since = std::min(outside_since, oldest_since_);
  queue_.waiting_since = since;
  queue_.sent_earlier_ms = std::max(since - oldest_sent_at_, Duration::zero()) / 1ms;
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
    if (!holds_up(entry.client, entry.page)) reply = execute(parsed(entry.request));
    reply ? settle(entry, std::move(reply)) : entries_.push_back(std::move(entry));
  }
  count_entries();
}

bool WaitingRoom::holds_up(Client client, std::optional<uint32_t> page) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.client.serial == client.serial || (page && entry.page == page);
  });
}

void WaitingRoom::settle(const Entry& entry, std::optional<Reply> reply) const {
  if (Connection* const connection = find_(entry.client)) connection->settle(std::move(reply));
}

}  // namespace caravan

#include "hypervisor/qemu/keeper/port.h"

#include <net/ethernet.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

namespace caravan::qemu {
namespace {

// A full queue drops frames, as any network may.
constexpr size_t kMostFrames = 2048;
constexpr size_t kLongestFrame = 65536 + ETH_HLEN;

// Calls `take` with each frame that is waiting, but not for ever.
void each_frame(auto read, auto take) {
  std::array<char, kLongestFrame> buffer;
  for (size_t count = 0; count < kMostFrames; ++count) {
    const ssize_t bytes = read(buffer);
    if (bytes <= 0) return;
    if (bytes >= ETH_HLEN) take(std::string_view(buffer.data(), bytes));
  }
}

// A record of the other host's may be anything.
bool is_frame(std::string_view record) {
  return record.size() >= ETH_HLEN && record.size() <= kLongestFrame;
}

// False if the card has no room just now.
bool give(const Fd& card, std::string_view frame) {
  return ::send(card.get(), frame.data(), frame.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

}  // namespace

// A guest at home.

bool Port::hears_guest() const {
  if (queue_.mode == Mode::kBorrowed) return queue_.replies.has_room_for(kLongestFrame);
  return is_resident();
}

void Port::take_from_guest(const Fd& card) {
  const auto read = [&](auto& to) -> ssize_t {
    return hears_guest() ? ::recv(card.get(), to.data(), to.size(), MSG_DONTWAIT) : 0;
  };
  queue_.executing = true;
  each_frame(read, [&](std::string_view frame) {
    if (!control_.started) return;
    mac_ = source_of(frame);
    if (const Endpoint ip = ip_claimed_by(frame); !ip.is_wildcard()) address_ = ip.pack();
    is_resident() ? transmit(frame) : reply(frame);
  });
  queue_.executing = false;
}

void Port::take_from_uplink() {
  const auto read = [&](auto& to) {
    const ssize_t bytes = ::read(uplink(), to.data(), to.size());
    if (bytes < 0 && errno == EBADFD) uplink_ = {};  // Somebody has deleted the tap.
    return bytes;
  };
  const bool listens = control_.started && (has_resided_ || queue_.mode == Mode::kLent);
  each_frame(read, [&](std::string_view frame) {
    if (frame == announcement_of(mac_)) {
      elsewhere_ |= control_.gate.closing();
    } else if (listens && waiting_.size() < kMostFrames) {
      waiting_.emplace_back(frame);
    }
  });
}

Instant Port::deliver(const Fd& card, Instant now) {
  if (!is_resident()) return deliver_requests(card, now);
  has_resided_ = true;
  if (std::exchange(elsewhere_, false)) announcements_ = 0;
  if (queue_.mode == Mode::kHome) take_back_requests();
  const Instant again_at = announce(now);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    if (!give(card, waiting_.front())) return now + 1ms;
  }
  return again_at;
}

// A frame can be lost, so this is said again.
Instant Port::announce(Instant now) {
  constexpr std::array<Duration, 6> kPauses = {0ms, 10ms, 40ms, 150ms, 300ms, 1s};
  if (!control_.started || announcements_ == kPauses.size()) return kNever;
  if (const Instant due = announced_at_ + kPauses[announcements_]; now < due) return due;
  transmit(announcement_of(mac_));
  announced_at_ = now;
  ++announcements_;
  return now;
}

void Port::transmit(std::string_view frame) const {
  [[maybe_unused]] const ssize_t written = ::write(uplink(), frame.data(), frame.size());
}

// The source of a move.

void Port::serve_loan(Instant now) {
  const Mode mode = queue_.mode;
  has_lent_ |= mode == Mode::kLent;
  if (has_lent_) transmit_replies();
  if (has_lent_ && mode == Mode::kClosed) take_back_requests();
  if (elsewhere_) pass_on_waiting();
  if (mode == Mode::kLent) queue_waiting(now);
}

// Nobody waits for a broadcast, so that ends no loan.
void Port::queue_waiting(Instant now) {
  Ring& requests = queue_.requests;
  const uint64_t before = requests.written;
  for (; !waiting_.empty() && requests.has_room_for(waiting_.front().size());
       waiting_.pop_front()) {
    requests.push(0, waiting_.front());
    if (destination_of(waiting_.front()) == mac_) asked_.push_back({requests.written, now});
  }
  while (!asked_.empty() && asked_.front().end <= requests.consumed) asked_.pop_front();
  queue_.waiting_since = asked_.empty() ? kNever : asked_.front().at;
  queue_.waiting_bytes = requests.written - requests.consumed;
  if (requests.written != before) agent_.ring();
}

// A guest that has leave may be announced elsewhere at any moment, and its own name would then win
// the switches back.
void Port::transmit_replies() {
  Ring& replies = queue_.replies;
  const uint64_t before = replies.consumed;
  while (std::optional<Ring::Record> record = replies.front()) {
    const bool may_have_moved = elsewhere_ || control_.may_move_to != 0 || control_.moved_to != 0;
    if (is_frame(record->bytes))
      transmit(may_have_moved ? with_source(record->bytes, stranger_) : record->bytes);
    replies.consumed = record->end;
  }
  if (replies.consumed != before) agent_.ring();
}

// No checkpoint has covered these, so no client has seen what became of them.
void Port::take_back_requests() {
  std::deque<std::string> frames;
  while (std::optional<Ring::Record> record = queue_.requests.front()) {
    if (is_frame(record->bytes)) frames.push_back(std::move(record->bytes));
    queue_.requests.consumed = record->end;
  }
  waiting_.insert(waiting_.begin(), frames.begin(), frames.end());
}

// The guest has turned up elsewhere, and the switches now know the way. Without these frames its
// clients would wait for TCP to resend them. They go in a stranger's name, since a client's own
// would teach the switches that the client is here.
void Port::pass_on_waiting() {
  for (std::string& frame : std::exchange(waiting_, {})) {
    if (destination_of(frame) == mac_) transmit(with_source(std::move(frame), stranger_));
  }
}

// The destination of a loan.

// The source learns what the guest has had only with a reply, and many frames get none. So an empty
// one stands in, well before the source would take the loan for too slow.
Instant Port::deliver_requests(const Fd& card, Instant now) {
  constexpr Duration kAnswerWithin = 50ms;
  constexpr Duration kAnswerBroadcastsWithin = 1s;
  Instant again_at = kNever;
  queue_.executing = true;
  while (queue_.mode == Mode::kBorrowed) {
    const std::optional<Ring::Record> request = queue_.requests.front();
    if (!request) break;
    if (is_frame(request->bytes) && !give(card, request->bytes)) {
      again_at = now + 1ms;
      break;
    }
    queue_.requests.consumed = request->end;
    const bool awaited = is_frame(request->bytes) && destination_of(request->bytes) == mac_;
    answer_at_ = std::min(answer_at_, now + (awaited ? kAnswerWithin : kAnswerBroadcastsWithin));
  }
  if (now >= answer_at_) reply("");
  queue_.executing = false;
  return std::min(again_at, answer_at_);
}

// A frame that finds the loan over is lost, since it is not yet known where the guest stays.
void Port::reply(std::string_view frame) {
  answer_at_ = kNever;
  if (queue_.mode != Mode::kBorrowed || !queue_.replies.has_room_for(frame.size())) return;
  queue_.replies.push(0, frame);
  if (!control_.polled) agent_.ring();
}

}  // namespace caravan::qemu

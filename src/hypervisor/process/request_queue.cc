#include "hypervisor/process/request_queue.h"

#include <algorithm>

namespace caravan {
namespace {

using Mode = ClientQueue::Mode;

Excerpt excerpt_of(const Ring& ring, const Ring& other, uint64_t offset, size_t most_bytes) {
  offset = std::max<uint64_t>(offset, ring.consumed);
  return {offset, ring.read(offset, std::min(ring.written - offset, most_bytes)), other.consumed};
}

Status check_fit(const Excerpt& excerpt, const Ring& ring, const Ring& other) {
  if (excerpt.offset <= ring.written && excerpt.end() <= ring.consumed + Ring::kBytes &&
      excerpt.consumed <= other.written)
    return ok();
  return invalid("{} bytes at {} do not fit a VM's queue of requests", excerpt.bytes.size(),
                 excerpt.offset);
}

// Returns how far the ring is written then.
uint64_t write_news(const Excerpt& excerpt, Ring& ring) {
  const uint64_t written = ring.written;
  if (excerpt.end() <= written) return written;
  ring.write(written, std::string_view(excerpt.bytes).substr(written - excerpt.offset));
  return excerpt.end();
}

}  // namespace

void ProcessQueue::end() {
  if (control_.begins_no_reply_until.exchange(Instant{}) != Instant{}) execution_.ring();
  if (queue_->mode == Mode::kLent) queue_->mode = Mode::kHome;
  if (queue_->mode == Mode::kBorrowed) queue_->mode = Mode::kClosed;
}

// On the source.

Excerpt ProcessQueue::lend() {
  if (queue_->mode == Mode::kClosed) {
    for (Ring* ring : {&queue_->requests, &queue_->replies}) ring->consumed = ring->written.load();
  }
  queue_->mode = Mode::kLent;
  execution_.ring();
  return {.offset = queue_->replies.written, .consumed = queue_->requests.consumed};
}

Excerpt ProcessQueue::requests(uint64_t offset, size_t most_bytes) const {
  return excerpt_of(queue_->requests, queue_->replies, offset, most_bytes);
}

std::optional<Instant> ProcessQueue::waiting_since() const {
  if (queue_->requests.consumed == queue_->requests.written) return std::nullopt;
  const Instant since = queue_->waiting_since;
  return since == kNever ? std::nullopt : std::optional(since);
}

bool ProcessQueue::is_ready_to_move(Instant now) {
  constexpr Duration kTimeToMove = 3s;       // The leave may wait for etcd.
  constexpr Duration kTimeToFinish = 500ms;  // The guest has no more patience with such a client.
  if (control_.begins_no_reply_until.exchange(now + kTimeToMove) <= now) asked_to_move_at_ = now;
  return control_.has_begun_replies == 0 || now >= asked_to_move_at_ + kTimeToFinish;
}

Status ProcessQueue::check_replies(const Excerpt& replies) const {
  return check_fit(replies, queue_->replies, queue_->requests);
}

void ProcessQueue::write_replies(const Excerpt& replies) {
  queue_->answered_by_checkpoint = write_news(replies, queue_->replies);
  queue_->executed_by_checkpoint = std::max<uint64_t>(queue_->requests.consumed, replies.consumed);
}

void ProcessQueue::publish_replies(ClientQueue& queue) {
  queue.replies.written = queue.answered_by_checkpoint;
  queue.requests.consumed = queue.executed_by_checkpoint;
}

Status ProcessQueue::take_last_replies(const Excerpt& last) {
  if (queue_->mode != Mode::kLent) return ok();
  const Excerpt replies{last.offset, fill_in_reads(last.bytes), last.consumed};
  RETURN_IF_ERROR(check_replies(replies));
  write_replies(replies);
  publish_replies(*queue_);
  queue_->mode = Mode::kClosed;
  execution_.ring();
  return ok();
}

// On the destination.

// It has no room for a reply until the first requests say how many the source has taken.
void ProcessQueue::borrow(const Excerpt& replies) {
  queue_->requests.written = queue_->requests.consumed = replies.consumed;
  queue_->replies.written = replies.offset;
  queue_->replies.consumed = replies.offset - std::min(replies.offset, Ring::kBytes);
  queue_->mode = Mode::kBorrowed;
}

Status ProcessQueue::take_requests(const Excerpt& requests) {
  RETURN_IF_ERROR(check_fit(requests, queue_->requests, queue_->replies));
  queue_->replies.consumed = std::max<uint64_t>(queue_->replies.consumed, requests.consumed);
  queue_->requests.written = write_news(requests, queue_->requests);
  execution_.ring();
  return ok();
}

Excerpt ProcessQueue::replies(uint64_t offset) const {
  return excerpt_of(queue_->replies, queue_->requests, offset, Ring::kBytes);
}

std::optional<Excerpt> ProcessQueue::last_replies(uint64_t offset) const {
  if (queue_->mode != Mode::kClosed || queue_->executing) return std::nullopt;
  Excerpt last = replies(offset);
  last.bytes = leave_out_reads(last.bytes);
  return last;
}

}  // namespace caravan

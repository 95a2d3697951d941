#include "hypervisor/simulated/guest/connection.h"

#include <utility>

#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kMaxBatchBytes = 64 * kKiB;

}  // namespace

void Connection::receive(std::string_view bytes, Instant arrived_at) {
  if (input_ended_) return;
  if (!request_) arrived_at_ = arrived_at;
  input_ += bytes;
  if (!request_) parse_input();
}

void Connection::hang_up(std::string_view unread, Instant open_at) {
  if (std::exchange(hung_up_, true) || input_ended_) return;
  was_open_at(open_at);
  const auto count = [&](const Request& request) {
    if (const std::optional<uint32_t> page = page_written_by(request)) ++leftovers_.at(*page);
  };
  if (request_) count(*request_);
  RequestParser ahead = parser_;
  for (std::string_view rest : {std::string_view(input_).substr(input_parsed_), unread}) {
    while (const std::optional<Request> request = ahead.parse(rest)) {
      if (!request->violation.empty()) return;
      count(*request);
    }
  }
}

void Connection::end_input() {
  hang_up({});
  input_ended_ = true;
}

void Connection::back_up(Instant open_at, bool unacknowledged) {
  was_open_at(open_at);
  backed_up_ = true;
  unacknowledged_ = unacknowledged;
}

void Connection::flow() {
  backed_up_ = false;
  presumption_.reset();
}

void Connection::presume() { presumption_ = Presumption{}; }

void Connection::confirm() {
  presumption_.reset();
  proved_until_ = open_until_;
}

void Connection::was_open_at(Instant time) {
  open_until_ = std::max(open_until_, time);
  if (!presumption_ && is_idle()) proved_until_ = open_until_;
}

// Replies that have yet to leave will prove a full connection open, whatever it goes on to write.
bool Connection::may_have_leftover(uint32_t page) const {
  if (!backed_up()) return leftovers_.at(page) > 0;
  return page_to_write_ == page || (pages_written_[page] && output_.empty());
}

void Connection::seek_proof() {
  if (presumption_) presumption_->wanted = true;
  if (unsent_bytes_ > 0 || (presumption_ ? presumption_->asked : unacknowledged_)) return;
  const std::string start = start_of_reply(*request_);
  if (begun_.size() == start.size()) return abandon();
  begun_ += start[begun_.size()];
  append(output_, {begun_.back()});
  ++unsent_bytes_;
}

// False if the reply does not begin with what has been sent of it.
bool Connection::take_begun_from(Reply& reply) {
  if (!reply.bytes.starts_with(begun_)) return false;
  reply.bytes.erase(0, std::exchange(begun_, {}).size());
  return true;
}

void Connection::parse_input() {
  std::string_view rest = std::string_view(input_).substr(input_parsed_);
  request_ = parser_.parse(rest);
  page_to_write_ = request_ ? page_written_by(*request_) : std::nullopt;
  if (page_to_write_) pages_written_.set(*page_to_write_);
  input_parsed_ = input_.size() - rest.size();
  if (rest.empty()) {
    std::string().swap(input_);  // An idle connection holds no buffer.
    input_parsed_ = 0;
  }
}

void Connection::append(std::list<Batch>& batches, std::string bytes) {
  if (!batches.empty() && !batches.back().reserved &&
      batches.back().bytes.size() + bytes.size() <= kMaxBatchBytes) {
    batches.back().bytes += bytes;
  } else if (!bytes.empty()) {
    batches.push_back({std::move(bytes)});
  }
}

void Connection::answer(Reply reply) {
  if (deferred_.empty() && !take_begun_from(reply)) return abandon();
  sent_on_ |= reply.sends_on;
  redirector_.note(*request_);
  unsent_bytes_ += reply.bytes.size();
  append(deferred_.empty() ? output_ : deferred_, std::move(reply.bytes));
  next_request(reply.last);
}

void Connection::defer(size_t bytes) {
  deferred_.push_back({.reserved = bytes});
  deferred_bytes_ += bytes;
  unsent_bytes_ += bytes;
  next_request(/*last=*/false);
}

void Connection::settle(std::optional<Reply> reply) {
  if (deferred_.empty()) return;
  if (!reply) {
    for (const Batch& batch : std::exchange(deferred_, {})) unsent_bytes_ -= batch.bytes.size();
    unsent_bytes_ -= std::exchange(deferred_bytes_, 0);
    return next_request(/*last=*/true);
  }
  if (!take_begun_from(*reply)) return abandon();
  sent_on_ |= reply->sends_on;
  deferred_bytes_ -= *deferred_.front().reserved;
  unsent_bytes_ += reply->bytes.size() - *deferred_.front().reserved;
  deferred_.front() = {std::move(reply->bytes)};
  for (; !deferred_.empty() && !deferred_.front().reserved; deferred_.pop_front())
    append(output_, std::move(deferred_.front().bytes));
}

void Connection::next_request(bool last) {
  follows_another_ = has_more();
  if (page_to_write_ && leftovers_.at(*page_to_write_) > 0) --leftovers_.at(*page_to_write_);
  if (last) {
    leftovers_ = {};
    input_ended_ = true;
    input_parsed_ = input_.size();
  }
  parse_input();
}

void Connection::abandon() {
  *this = {};
  input_ended_ = true;
}

std::string_view Connection::output() const {
  if (output_.empty()) return {};
  return output_.front().bytes;
}

void Connection::sent(size_t bytes) {
  note_reading();
  unacknowledged_ = true;
  if (presumption_) presumption_->asked = true;
  unsent_bytes_ -= bytes;
  if (output_.front().bytes.erase(0, bytes).empty()) output_.pop_front();
}

}  // namespace caravan

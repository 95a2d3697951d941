#include "hypervisor/simulated/guest/connection.h"

#include <utility>

#include "base/units.h"

namespace caravan {
namespace {

constexpr size_t kMaxBatchBytes = 64 * kKiB;

}  // namespace

void Connection::receive(std::string_view bytes, Instant arrived_by) {
  if (input_ended_) return;
  arrived_by_ = arrived_by;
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

void Connection::parse_input() {
  std::string_view rest = std::string_view(input_).substr(input_parsed_);
  request_ = parser_.parse(rest);
  written_ = written_ || (request_ && page_written_by(*request_));
  input_parsed_ = input_.size() - rest.size();
  if (rest.empty()) {
    std::string().swap(input_);  // An idle connection holds no buffer.
    input_parsed_ = 0;
  }
}

void Connection::answer(Reply reply, uint64_t checkpoint) {
  sent_on_ |= reply.sends_on;
  follows_another_ = has_more();
  unsent_bytes_ += reply.bytes.size();
  if (!output_.empty() && output_.back().checkpoint == checkpoint &&
      output_.back().stateless == reply.stateless &&
      output_.back().bytes.size() + reply.bytes.size() <= kMaxBatchBytes) {
    output_.back().bytes += reply.bytes;
    ++output_.back().replies;
  } else {
    output_.push_back({std::move(reply.bytes), checkpoint, reply.stateless});
  }
  if (const auto page = hung_up_ ? page_written_by(*request_) : std::nullopt)
    leftovers_.at(*page) -= leftovers_.at(*page) > 0 ? 1 : 0;
  if (reply.last) {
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

void Connection::retract(uint64_t kept, std::string_view instead) {
  for (Batch& batch : output_) {
    if (std::exchange(batch.checkpoint, 0) <= kept || batch.stateless) continue;
    sent_on_ = true;
    unsent_bytes_ -= batch.bytes.size();
    batch.bytes.clear();
    for (size_t i = 0; i < batch.replies; ++i) batch.bytes += instead;
    unsent_bytes_ += batch.bytes.size();
  }
}

std::string_view Connection::output() const {
  if (output_.empty() || output_.front().checkpoint > acknowledged_) return {};
  return output_.front().bytes;
}

void Connection::sent(size_t bytes) {
  note_reading();
  unacknowledged_ = true;
  unsent_bytes_ -= bytes;
  if (output_.front().bytes.erase(0, bytes).empty()) output_.pop_front();
}

}  // namespace caravan

#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "hypervisor/simulated/guest/commands.h"
#include "hypervisor/simulated/guest/request_parser.h"
#include "hypervisor/simulated/scenario/layout.h"

namespace caravan {

// One client's requests and replies, with no socket. Replies leave in the order of their requests.
class Connection {
 public:
  // The network's side. Memory is bounded if input is given only while it is wanted.

  bool wants_input() const { return input_.empty() && !input_ended_; }
  void receive(std::string_view bytes);
  // The client will send no more than `unread`, which is yet to be received. Only the first call
  // counts.
  void hang_up(std::string_view unread);
  void end_input();
  // Some of its bytes reached the machine then, by any clock that all connections share.
  void arrived(std::chrono::nanoseconds time) { last_arrival_ = std::max(last_arrival_, time); }

  std::string_view output() const;  // The next bytes that may leave, if any.
  void sent(size_t bytes);
  void note_reading() { read_more_ = true; }  // Of bytes that were sent earlier.
  bool finished() const { return input_ended_ && !request_ && output_.empty(); }

  // The guest's side.

  const Request* request() const { return request_ ? &*request_ : nullptr; }
  bool hung_up() const { return hung_up_; }
  std::chrono::nanoseconds last_arrival() const { return last_arrival_; }
  // Whether its client has hung up, and left a write to that client page behind.
  bool has_leftover(uint32_t page) const { return leftovers_.at(page) > 0; }
  // Answers request(). The reply is held until `checkpoint` is acknowledged; 0 always is.
  void answer(Reply reply, uint64_t checkpoint);
  void release(uint64_t acknowledged) { acknowledged_ = acknowledged; }
  // Its leftover writes to that page must not be executed.
  void overtake(uint32_t page);
  bool is_overtaken(uint32_t page) const { return overtaken_.test(page); }
  // Drops every request and reply, so that the connection is finished.
  void abandon();
  // Puts `instead` in the place of each reply that waits for a later checkpoint than `kept`.
  void retract(uint64_t kept, std::string_view instead);
  // Whether its client has taken any bytes since the last call.
  bool has_read_more() { return std::exchange(read_more_, false); }
  size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  // Replies that wait for the same checkpoint, joined so that they leave in one write.
  struct Batch {
    std::string bytes;
    uint64_t checkpoint = 0;
    bool stateless = false;
    size_t replies = 1;
  };

  void parse_input();

  RequestParser parser_;
  std::optional<Request> request_;
  std::string input_;  // Empty unless there is a request ahead of it.
  size_t input_parsed_ = 0;
  std::chrono::nanoseconds last_arrival_{};
  bool hung_up_ = false;
  bool input_ended_ = false;
  std::array<uint32_t, kClientPages> leftovers_{};
  std::bitset<kClientPages> overtaken_;

  std::list<Batch> output_;
  size_t unsent_bytes_ = 0;
  bool read_more_ = false;
  uint64_t acknowledged_ = 0;
};

}  // namespace caravan

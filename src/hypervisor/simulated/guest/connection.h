#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "hypervisor/simulated/guest/commands.h"
#include "hypervisor/simulated/guest/redirector.h"
#include "hypervisor/simulated/guest/request_parser.h"
#include "hypervisor/simulated/scenario/layout.h"

namespace caravan {

// One client's requests and replies, with no socket. Replies leave in the order of their requests.
class Connection {
 public:
  // The network's side. Memory is bounded if input is given only while it is wanted.

  bool wants_input() const { return input_.empty() && !input_ended_; }
  bool input_ended() const { return input_ended_; }
  void receive(std::string_view bytes, Instant arrived_at = kNever);  // If they have waited.
  // The client will send no more than `unread`, which is yet to be received. It had not hung up
  // before `open_at`, and all its bytes had arrived by then. Only the first call counts.
  void hang_up(std::string_view unread, Instant open_at = {});
  void end_input();
  // So much is unread that the client may have hung up behind it, at any time after `open_at`. If
  // it has yet to acknowledge some replies, that will tell. This lasts until `flow` or `hang_up`.
  void back_up(Instant open_at, bool unacknowledged);
  void flow();
  // Its latest bytes may have been held up on their way, so the next `open_at` is only presumed. It
  // is confirmed when the client acknowledges any byte that is sent from now on.
  void presume();
  void confirm();
  bool awaits_confirmation() const { return presumption_ && presumption_->wanted; }
  void was_open_at(Instant time);
  void had_arrived_by(Instant time) { arrived_at_ = std::min(arrived_at_, time); }

  std::string_view output() const;  // The next bytes that may leave, if any.
  void sent(size_t bytes);
  void note_reading() { read_more_ = true; }  // Of bytes that were sent earlier.
  bool finished() const { return input_ended_ && !request_ && unsent_bytes_ == 0; }

  // The guest's side.

  const Request* request() const { return request_ ? &*request_ : nullptr; }
  bool hung_up() const { return hung_up_; }
  bool backed_up() const { return backed_up_ && !hung_up_ && !input_ended_; }
  bool in_doubt() const { return hung_up() || backed_up(); }  // Its client may have given up.
  Instant open_until() const { return open_until_; }          // At least.
  // The same, without what is only presumed.
  Instant surely_open_until() const { return presumption_ ? proved_until_ : open_until_; }
  bool is_presumed_open() const { return presumption_.has_value(); }
  // Sees to it that the client has something to acknowledge. That may be the next byte of the
  // reply to request(), and the connection ends if the reply turns out to be another.
  void seek_proof();
  bool has_begun_reply() const { return !begun_.empty(); }
  // Whether open_until() may yet grow, if no further request is answered.
  bool may_prove_open() const {
    return !in_doubt() || (backed_up() && (unacknowledged_ || unsent_bytes_ > 0));
  }
  // Whether its client may have hung up, and is likely to have left a write to that page behind.
  bool may_have_leftover(uint32_t page) const;
  // Whether it has ever been answered MOVED. Its client may repeat that request at any later time.
  bool was_sent_on() const { return sent_on_; }
  std::optional<uint32_t> page_to_write() const { return page_to_write_; }  // By request().
  Instant arrived_at() const { return arrived_at_; }  // Of request(), at the latest.
  // Whether request() came together with the one before it, and with any of the one behind it.
  bool follows_another() const { return follows_another_; }
  bool has_more() const { return !input_.empty(); }
  bool is_idle() const { return !request_ && unsent_bytes_ == 0; }
  bool is_at_rest() const { return is_idle() && !in_doubt(); }
  // If this gives a reply, answer with it.
  std::optional<Reply> refuse_transaction() { return transactions_.refuse(*request_, has_more()); }
  void answer(Reply reply);  // To request().
  // The same, for a guest that is now at that address.
  void send_on(Endpoint address) {
    answer(redirector_.answer(*request_, !follows_another() && !has_more(), address));
  }
  // The same, with a reply that is yet to come. Until then it counts as so many unsent bytes.
  void defer(size_t bytes);
  // For the first request that is deferred. With no reply, the connection
  // ends before that request.
  void settle(std::optional<Reply> reply);
  size_t deferred_bytes() const { return deferred_bytes_; }
  // Drops every request and reply, so that the connection is finished.
  void abandon();
  // Whether its client has taken any bytes since the last call.
  bool has_read_more() { return std::exchange(read_more_, false); }
  size_t unsent_bytes() const { return unsent_bytes_; }

 private:
  // Replies that are joined, so that they leave in one write. Or the place of one that is deferred.
  struct Batch {
    std::string bytes;
    std::optional<size_t> reserved;
  };

  struct Presumption {
    bool asked = false;  // Some bytes have been sent meanwhile.
    bool wanted = false;
  };

  bool take_begun_from(Reply& reply);
  static void append(std::list<Batch>& batches, std::string bytes);
  void next_request(bool last);
  void parse_input();

  RequestParser parser_;
  std::optional<Request> request_;
  std::string input_;  // Empty unless there is a request ahead of it.
  size_t input_parsed_ = 0;
  Instant arrived_at_ = kNever;
  Instant open_until_{};
  // While a request waits, a close may be on its way behind the rest of a pipeline. So this moves
  // on only while nothing waits, or at a confirmation.
  Instant proved_until_{};
  std::optional<Presumption> presumption_;
  std::string begun_;  // Of the next reply.
  bool backed_up_ = false;
  bool hung_up_ = false;
  bool input_ended_ = false;
  std::array<uint32_t, kClientPages> leftovers_{};
  TransactionFilter transactions_;
  Redirector redirector_;
  bool sent_on_ = false;
  std::optional<uint32_t> page_to_write_;
  std::bitset<kClientPages> pages_written_;
  bool follows_another_ = false;

  std::list<Batch> output_;
  std::list<Batch> deferred_;  // From the first reply on that is yet to come.
  size_t deferred_bytes_ = 0;
  size_t unsent_bytes_ = 0;
  bool read_more_ = false;
  bool unacknowledged_ = false;
};

}  // namespace caravan

#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/random.h"
#include "base/socket.h"
#include "base/status.h"
#include "hypervisor/simulated/scenario/layout.h"

struct redisReader;
struct redisReply;

namespace caravan {

// What was last acknowledged for each of a guest's client pages. Zeros follow it in the page.
using ClientValues = std::array<std::string, kClientPages>;

bool page_holds(std::string_view page, std::string_view value);

// One user of one guest, with one request at a time. It first writes each client page, and then
// reads and writes them at random, checking every reply.
//
// A request is sent again, unchanged, until it is answered: to the new address after -MOVED, and to
// the guest's first address after a broken connection. So every write ends up acknowledged, and
// there is exactly one right answer to each read.
//
// It never waits: its owner calls `advance` whenever the epoll set gives a pointer to it.
class GuestClient {
 public:
  struct Reply {
    Instant asked;  // When the request was first sent.
    Instant answered;
  };

  GuestClient(std::string name, Endpoint home, Duration mean_think_time, uint64_t seed,
              const Fd& epoll);
  GuestClient(const GuestClient&) = delete;
  GuestClient& operator=(const GuestClient&) = delete;
  ~GuestClient();

  // Gives the reply if one came, and an error if it was wrong. Unless `may_ask`, it only finishes
  // the request that is open.
  Result<std::optional<Reply>> advance(bool may_ask);

  const std::string& name() const { return name_; }
  bool waiting() const { return request_.has_value(); }
  bool wrote_every_page() const { return answered_ >= kClientPages; }
  const ClientValues& values() const { return values_; }

 private:
  struct Request {
    uint32_t page;
    std::optional<std::string> value;  // A read has none.
    Instant asked;
    bool redirected = false;
  };
  using Reader = std::unique_ptr<redisReader, void (*)(redisReader*)>;

  Request next_request();
  void send();
  Result<std::optional<Reply>> receive();
  Result<std::optional<Reply>> handle(const redisReply& reply);
  void start_over();
  void watch(const Fd& source);
  void wake_in(Duration delay);
  uint64_t draw() { return mix(seed_, draws_++); }

  std::string name_;
  Endpoint home_;
  Endpoint address_;
  Duration mean_think_time_;
  uint64_t seed_;
  uint64_t draws_ = 0;
  int epoll_;
  Fd timer_;
  Fd socket_;
  Reader reader_;
  std::optional<Request> request_;
  uint64_t answered_ = 0;
  ClientValues values_;
};

}  // namespace caravan

#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "proto/fleet.pb.h"

namespace caravan {

// Such as "2027-01-05T07:39:48Z".
std::string format_time(int64_t unix_ms);

// What a runner tells its operator. Every line has the time, how many hosts are done out of how
// many, and the host or the roll that it is about.
class RollLog {
 public:
  using Sink = std::function<void(const std::string& line)>;

  explicit RollLog(Sink sink) : sink_(std::move(sink)) {}

  void count(const api::Roll& roll);
  void say_changes(const api::Roll& before, const api::Roll& after);
  // These two are thread-safe if the sink is.
  void say(const std::string& subject, const std::string& text) const;
  void quote_hook(const std::string& host, const std::string& line) const;

 private:
  void write(const std::string& text) const;

  const Sink sink_;
  std::atomic<int64_t> done_ = 0;
  std::atomic<int> hosts_ = 0;
};

}  // namespace caravan

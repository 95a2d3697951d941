#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "proto/fleet.pb.h"
#include "registry/events.h"

namespace caravan {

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

// What of a runner's step belongs among the fleet's events: the end of a host's turn, or the
// roll's.
std::vector<Deed> endings_between(const api::Roll& before, const api::Roll& after);

}  // namespace caravan

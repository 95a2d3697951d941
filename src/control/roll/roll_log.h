#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/notifier.h"
#include "proto/fleet.pb.h"
#include "registry/records/events.h"

namespace caravan {

// What a runner tells its operator. Every line has the time, how many hosts are done out of how
// many, and the host or the roll that it is about.
//
// The sink has a thread of its own, so a reader who stops holds up only the destructor, and a
// hook's lines for a few seconds. Lines that then pile up are left out, and one says how many.
class RollLog {
 public:
  using Sink = std::function<void(const std::string& line)>;

  static constexpr size_t kMostBytesUnread = 16 << 20;

  explicit RollLog(Sink sink);
  ~RollLog() { more_.close(); }

  void count(const api::Roll& roll);
  void say_changes(const api::Roll& before, const api::Roll& after);
  // These two are thread-safe.
  void say(const std::string& subject, const std::string& text) const;
  void quote_hook(const std::string& host, const std::string& line) const;

 private:
  std::string line_of(const std::string& text) const;
  void await_room() const;
  void write(const std::string& text) const;
  void pass_on();

  const Sink sink_;
  std::atomic<int64_t> done_ = 0;
  std::atomic<int> hosts_ = 0;

  mutable Mutex mutex_;
  mutable std::deque<std::string> unread_ GUARDED_BY(mutex_);
  mutable size_t unread_bytes_ GUARDED_BY(mutex_) = 0;
  mutable size_t left_out_ GUARDED_BY(mutex_) = 0;  // Before the first of `unread_`.
  mutable bool lags_ GUARDED_BY(mutex_) = false;    // Nobody waits for it until it has caught up.
  mutable Notifier more_;
  std::jthread writer_;
};

// What of a runner's step belongs among the fleet's events: the end of a host's turn, or the
// roll's.
std::vector<Deed> endings_between(const api::Roll& before, const api::Roll& after);

}  // namespace caravan

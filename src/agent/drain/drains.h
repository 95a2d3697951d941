#pragma once

#include <deque>
#include <memory>

#include "agent/drain/drain.h"

namespace caravan {

// The orders to empty this host, each with a thread of its own. They outlive their callers, but not
// the agent: the next one settles their legs like any migration, and starts no more. Thread-safe.
// Call its methods without the lock.
class Drains {
 public:
  Drains(Host& host, Migrations& migrations, Saves& saves)
      : host_(host), migrations_(migrations), saves_(saves) {}

  Result<api::Drain> start(api::DrainOrder order, const std::string& operator_name,
                           Drain::Listener on_leg);
  Result<api::Drain> status(const std::string& id) const;
  std::optional<api::Migration> find_save(const std::string& id) const;
  // The drain that has this leg, if any, starts no other.
  void stop_after(const std::string& migration, const std::string& reason);
  void describe(api::Host& host) const;  // The deadline, while a drain has one.
  bool any_running() const { return running_ > 0; }

 private:
  Host& host_;
  Migrations& migrations_;
  Saves& saves_;
  std::atomic<int> running_ = 0;
  mutable Mutex mutex_;
  std::map<std::string, std::shared_ptr<Drain>> drains_ GUARDED_BY(mutex_);
  // The id of the latest with a deadline, until it has ended, and when that deadline is.
  std::pair<std::string, int64_t> hurried_ GUARDED_BY(mutex_);
  std::deque<std::string> ended_ GUARDED_BY(mutex_);
};

}  // namespace caravan

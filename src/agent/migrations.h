#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "agent/inbound.h"
#include "agent/outbound.h"

namespace caravan {

// Every migration that this host is party to, each with a thread of its own. Thread-safe; unless
// they say otherwise, call its methods without the lock.
class Migrations {
 public:
  explicit Migrations(Host& host) : host_(host) {}

  Result<api::Migration> start(const api::StartMigrationRequest& request,
                               const std::string& operator_name);
  // One from this host that is under way, or that ended lately. The host's lock may be held.
  Result<std::shared_ptr<Outbound>> find(const std::string& id) const;

  // Takes on a migration whose source has called.
  void receive(const wire::Hello& hello, std::shared_ptr<Carrier> link);
  // Takes up the migrations of the host's previous agent, and lets its other guests run on.
  Status recover();
  // Returns once those from this host have ended, or after a few seconds.
  void cancel_all(const std::string& reason);

 private:
  Result<Group> choose_group(const api::StartMigrationRequest& request) const;
  Result<api::Migration> drain_nothing(api::Migration status, bool dry_run);
  void launch(const std::shared_ptr<Outbound>& outbound, std::function<void()> run);
  void take_up(const api::Migration& status);  // With the lock.

  Host& host_;
  mutable std::mutex mutex_;  // Taken after the host's lock.
  std::map<std::string, std::shared_ptr<Outbound>> outbound_;
  std::deque<std::string> ended_;
};

}  // namespace caravan

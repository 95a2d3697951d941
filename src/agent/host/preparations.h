#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "agent/host/preparation.h"
#include "agent/host/prepared_inbound.h"
#include "migration/transfer/group.h"
#include "proto/agent.pb.h"

namespace caravan {

// The prepared copies that this host takes part in: its own, of which it has at most one, and those
// that it holds for others. Each has a thread of its own.
class Preparations {
 public:
  // `on_ending` is told of each of its own that has ended, without the lock.
  Preparations(Host& host, std::function<bool()> link_wanted,
               std::function<void(const api::Migration&)> on_ending)
      : host_(host), link_wanted_(std::move(link_wanted)), on_ending_(std::move(on_ending)) {}

  // An order that is given again finds the copy that it made the first time.
  Result<api::Migration> start(const api::StartMigrationRequest& request, api::Migration status)
      REQUIRES(host_lock);
  void take_up(const MigrationEntry& entry) REQUIRES(host_lock);
  void receive(const wire::Hello& hello, const std::shared_ptr<Carrier>& link) EXCLUDES(host_lock);

  // Those of its own that stand, or that ended lately. Thread-safe.
  std::vector<std::shared_ptr<Preparation>> own() const;
  std::shared_ptr<Preparation> find(const std::string& id) const;

  // The copy, if this migration is to finish it.
  std::shared_ptr<Feeder> offer_to(const api::StartMigrationRequest& request,
                                   const Group& group) const REQUIRES(host_lock);
  // Call it as a migration from this host ends, before anybody can hear of that.
  void hear_of_end(const api::Migration& status, bool had_copy) REQUIRES(host_lock);

 private:
  std::shared_ptr<Preparation> standing() const REQUIRES(host_lock);
  void launch(records::Migration record, std::function<void(Preparation&)> run) REQUIRES(host_lock);

  Host& host_;
  const std::function<bool()> link_wanted_;
  const std::function<void(const api::Migration&)> on_ending_;
  std::list<std::shared_ptr<PreparedInbound>> inbound_ GUARDED_BY(host_lock);
  mutable Mutex mutex_;  // Taken after the host's lock.
  std::deque<std::shared_ptr<Preparation>> own_ GUARDED_BY(mutex_);
};

}  // namespace caravan

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "host/host.h"
#include "link/carrier.h"
#include "migration/party.h"

namespace caravan {

// The registry's record of a round, made from that of its migration.
records::Migration record_of_round(const records::Migration& whole, const Party::Round& round);

// Gives a Party what it lacks: a link, a clock, threads to work in, and etcd.
class Driver {
 public:
  Driver(Host& host, std::string id) : host_(host), id_(std::move(id)) {}

  Party::Wake wake();

  // Starts the clock and the workers. `on_tick` is called with the lock, after the party's tick.
  void start(
      Party& party, std::function<void()> on_tick = [] {});
  // Connects the party to the link. `on_parcel` is called with the lock, between any two parcels.
  void plug_in(
      std::shared_ptr<Carrier> link, const std::function<void()>& on_parcel = [] {});
  // Settles the party's proposals with etcd until it has finished, and calls `attend` without the
  // lock whenever it may need something else. When this returns, no thread is left in the party.
  void run_to_end(const std::function<void()>& attend);

  // With the lock.
  std::optional<Carrier::Traffic> traffic() const {
    return link_ ? link_->traffic() : std::nullopt;
  }

  // Calls `attempt` until etcd gives an answer of any kind.
  Status insist(const std::function<Status()>& attempt) const;

 private:
  Locked lock_for(bool background) const;
  void work();
  void settle_proposal();

  Host& host_;
  const std::string id_;
  Party* party_ = nullptr;
  std::shared_ptr<Carrier> link_;  // Set under the host's lock. Null until then.
  const std::shared_ptr<Platform::Wakeup> work_wanted_ = host_.platform.make_wakeup();
  const std::shared_ptr<Platform::Wakeup> attention_wanted_ = host_.platform.make_wakeup();
  const std::unique_ptr<Platform::Wakeup> ending_ = host_.platform.make_wakeup();
  std::vector<Thread> threads_;
};

}  // namespace caravan

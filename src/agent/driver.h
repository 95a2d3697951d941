#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "agent/host.h"
#include "base/event.h"
#include "link/link.h"
#include "migration/party.h"

namespace caravan {

// Gives a Party what it lacks: a link, a clock, threads to work in, and etcd.
class Driver {
 public:
  Driver(Host& host, std::string id, uint64_t bandwidth_bits_per_s)
      : host_(host), id_(std::move(id)), link_(bandwidth_bits_per_s) {}

  Link& link() { return link_; }
  Party::Wake wake();

  // Starts the clock and the workers. `on_tick` is called with the lock, after the party's tick.
  void start(
      Party& party, std::function<void()> on_tick = [] {});
  // Connects the party to the link.
  void plug_in();
  // Settles the party's proposals with etcd until it has finished, and calls `attend` without the
  // lock whenever it may need something else. When this returns, no thread is left in the party.
  void run_to_end(const std::function<void()>& attend);

  // Calls `attempt` until etcd gives an answer of any kind.
  Status insist(const std::function<Status()>& attempt) const;

 private:
  void work();
  void settle_proposal();

  Host& host_;
  const std::string id_;
  Party* party_ = nullptr;
  Link link_;
  Event work_wanted_;
  Event attention_wanted_;
  Event ending_;
  std::vector<std::jthread> threads_;
};

}  // namespace caravan

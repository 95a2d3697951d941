#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "registry/calls/host_calls.h"
#include "registry/registry.h"
#include "registry/store/memory_store.h"
#include "sim/chronicle.h"
#include "sim/members.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// The registry and a MemoryStore at a distance, with all that can go wrong between them and a host.
class Etcd {
 public:
  // Each counts the faults of its kind that are in force.
  struct Trouble {
    int cuts = 0;
    int timeouts =
        0;  // Some calls get no answer. They may be applied anyway: late, twice or in part.
    int stale_reads = 0;
    int busy = 0;  // Heartbeats count, and get no answer but that.
  };

  struct Caller {
    std::string host;  // Empty for the operator.
    Time sent_at{};
    Time began_at{};  // An agent may make several calls in a row, with no time between them.
  };

  Etcd(Scheduler& scheduler, Chronicle& chronicle);

  // For an agent, which the registry must never have cause to refuse.
  HostRegistry::Channel connect_host(const std::string& host);
  // For a command on that host, or with no name for an operator.
  std::shared_ptr<Store> connect(const std::string& host);
  // What the registry says to that host, at once.
  Result<calls::Answer> answer_now(const std::string& host, const calls::Request& request);
  Trouble& trouble(const std::string& host) { return troubles_[host]; }
  bool reliable_for(const std::string& host) {
    return trouble(host).cuts + trouble(host).timeouts == 0;
  }

  void let_members_fail() { members_.fail = true; }
  // The members start again with that data, and await the `hosts` too. Requests that are on their
  // way still arrive.
  void restore(const Snapshot& snapshot, const std::vector<std::string>& hosts);
  uint64_t restores() const { return restores_; }
  bool restored() const { return restores_ > 0; }

  // The store itself, which answers at once.
  Store& store() { return *store_; }
  Registry& truth() { return truth_; }
  Snapshot read(const std::string& key) { return store_->read({KeyRange::only(key)}).value(); }
  Snapshot read_all() {
    keep_time();
    return store_->read({KeyRange::under("/")}).value();
  }

  Duration latency = 1ms;  // The most that a message takes, one way.
  // After each transaction that wrote something.
  std::function<void(const Caller&)> on_change = [](const Caller&) {};
  // As a host's call is sent, as each of its transactions is applied, and as it is answered.
  std::function<void(const std::string& host)> on_step = [](const std::string&) {};
  std::function<void(const calls::Synced&)> on_synced = [](const calls::Synced&) {};

 private:
  class Beside;
  class Remote;

  template <typename T>
  Result<T> call(const std::string& host, std::function<Result<T>()> request);
  // From its sending to its answer.
  template <typename T>
  Result<T> call_as(const std::string& host, std::function<Result<T>(const Caller&)> request);
  void open();
  void keep_time();
  Result<Store::Reply> apply(Transaction transaction, const Caller& caller);

  Scheduler& scheduler_;
  Chronicle& chronicle_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Registry truth_{store_};
  Members members_{scheduler_, chronicle_, store_, [this] { keep_time(); }};
  std::map<std::string, Trouble> troubles_;
  std::map<std::string, std::pair<Caller, Time>> answered_;  // Each host's latest, and when.
  uint64_t restores_ = 0;
  Revision revision_{1};
  Time advanced_to_{};
};

}  // namespace caravan::sim

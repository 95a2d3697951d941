#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "registry/memory_store.h"
#include "registry/registry.h"
#include "sim/chronicle.h"
#include "sim/scheduler.h"

namespace caravan::sim {

// A MemoryStore at a distance, with all that can go wrong between it and a host.
class Etcd {
 public:
  // Each counts the faults of its kind that are in force.
  struct Trouble {
    int cuts = 0;
    int timeouts = 0;  // Some calls get no answer. They may be applied anyway: late, or twice.
    int stale_reads = 0;
  };

  struct Caller {
    std::string host;  // Empty for the operator.
    Time sent_at{};
  };

  Etcd(Scheduler& scheduler, Chronicle& chronicle) : scheduler_(scheduler), chronicle_(chronicle) {}

  std::shared_ptr<Store> connect(const std::string& host);
  Trouble& trouble(const std::string& host) { return troubles_[host]; }
  bool reliable_for(const std::string& host) {
    return trouble(host).cuts + trouble(host).timeouts == 0;
  }

  // The store itself, which answers at once.
  Registry& truth() { return truth_; }
  Snapshot read(const std::string& key) { return store_->read({KeyRange::only(key)}).value(); }
  std::optional<records::Arrivals> arrivals(const std::string& id);

  Duration latency = 1ms;  // The most that a message takes, one way.
  // After each transaction that wrote something.
  std::function<void(const Caller&)> on_change = [](const Caller&) {};
  // As a host's transaction is sent, as it is applied, and as it is answered.
  std::function<void(const std::string& host)> on_step = [](const std::string&) {};

 private:
  class Remote;

  template <typename T>
  Result<T> call(const std::string& host, std::function<Result<T>()> request);
  Result<Store::Reply> apply(Transaction transaction, const Caller& caller);

  Scheduler& scheduler_;
  Chronicle& chronicle_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Registry truth_{store_};
  std::map<std::string, Trouble> troubles_;
  Revision revision_{1};
  Time advanced_to_{};
};

}  // namespace caravan::sim

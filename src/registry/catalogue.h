#pragma once

// A member's copy of the hosts, the VMs and their labels, from which it answers queries. So a
// listing costs etcd one small read, and its caller only what it has asked for. Nothing is decided
// by it. journal/catalogue.md has the design.

#include <condition_variable>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "proto/store.pb.h"
#include "registry/store.h"

namespace caravan {

// Thread-safe.
class Catalogue {
 public:
  static constexpr size_t kPageBytes = 1 << 20;  // A page ends with the item that passes this.

  explicit Catalogue(Store& store) : store_(store) {}

  // It is no staler than a `glance` would be.
  Result<store::Page> list(const store::Query& query);

 private:
  struct Host {
    std::optional<records::Host> record;  // It is empty if it is damaged.
    std::map<std::string, std::string> keys;
  };
  using Names = std::set<std::string>;
  // By a VM's name: its record before and after a commit that its own key has yet to show.
  using Moves = std::map<std::string, std::pair<records::Vm, records::Vm>>;

  Status catch_up();
  Status follow(Revision seen, Revision head);
  Status load();
  void note(const Write& change) REQUIRES(mutex_);
  void note_host(const std::string& name, const Write& change) REQUIRES(mutex_);
  Status add_moving_records(std::vector<Write>& changes, Revision revision);

  Names picked_by(const store::Query& query) const REQUIRES(mutex_);
  store::Page list_hosts(const store::Query& query) const REQUIRES(mutex_);
  store::Page list_vms(const store::Query& query) const REQUIRES(mutex_);
  Moves moves() const REQUIRES(mutex_);

  Store& store_;
  Mutex mutex_;
  std::condition_variable followed_;
  bool following_ GUARDED_BY(mutex_) = false;
  Revision seen_ GUARDED_BY(mutex_) = Revision::kNone;
  std::map<std::string, Host> hosts_ GUARDED_BY(mutex_);
  std::map<std::string, records::Vm> vms_ GUARDED_BY(mutex_);
  std::map<std::string, records::Labels> labels_ GUARDED_BY(mutex_);
  std::map<std::string, records::Migration> moving_ GUARDED_BY(mutex_);  // See ownership.h.
};

}  // namespace caravan

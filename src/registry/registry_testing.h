#pragma once

// For tests only: a registry of three hosts, over a store that can be made to misbehave.

#include <functional>
#include <utility>

#include "registry/registry.h"
#include "registry/store/etcd_testing.h"

namespace caravan {

inline records::Word word_of(const std::vector<std::string>& alive,
                             const std::vector<std::string>& refused = {}) {
  records::Word word;
  word.mutable_alive()->Add(alive.begin(), alive.end());
  word.mutable_refused()->Add(refused.begin(), refused.end());
  return word;
}

// Forces the interleavings and mishaps that a real etcd shows only rarely.
class UnrulyStore final : public Store {
 public:
  explicit UnrulyStore(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  // Runs `rival` between the next call's reads and its write.
  void before_next_write(std::function<void()> rival) { rival_ = std::move(rival); }
  // The next write times out, and lands only at `deliver`.
  void delay_next_write() { delay_ = true; }
  void deliver() { deliver_to(*store_); }
  void deliver_to(Store& store) { must(store.transact(delayed_)); }
  // From now on, reads that do not go through the log are answered as of this moment.
  void go_stale() { stale_ = must(store_->transact({.ordered = true})).revision; }

  int requests() const { return requests_; }

  Result<Reply> transact(const Transaction& transaction) override {
    ++requests_;
    if (!transaction.has_writes()) return read_only(transaction);
    if (rival_) std::exchange(rival_, nullptr)();
    if (std::exchange(delay_, false)) {
      delayed_ = transaction;
      return error(Code::kUnavailable, "timed out");
    }
    if (!repeats) return store_->transact(transaction);
    RETURN_IF_ERROR(store_->transact(transaction).status());
    return store_->transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override {
    ++requests_;
    return store_->grant_lease(ttl);
  }
  Result<bool> renew_lease(LeaseId lease) override {
    ++requests_;
    return store_->renew_lease(lease);
  }
  Status revoke_lease(LeaseId lease) override { return store_->revoke_lease(lease); }
  Result<std::vector<Write>> changes(Revision after, Revision until) override {
    return store_->changes(after, until);
  }

  bool repeats = false;  // Each write runs twice and the second reply counts, as in a failover.

 private:
  Result<Reply> read_only(Transaction transaction) {
    if (transaction.ordered || stale_ == Revision::kNone) return store_->transact(transaction);
    for (Read& read : transaction.reads) {
      if (read.revision == Revision::kNone) read.revision = stale_;
    }
    ASSIGN_OR_RETURN(Reply reply, store_->transact(transaction));
    reply.revision = stale_;
    return reply;
  }

  std::shared_ptr<Store> store_;
  std::function<void()> rival_;
  bool delay_ = false;
  Transaction delayed_;
  Revision stale_ = Revision::kNone;
  int requests_ = 0;
};

inline records::Host host_at(const std::string& name, const std::string& address) {
  records::Host host;
  host.set_name(name);
  host.set_api_address(address);
  return host;
}

// VMs named PREFIX0, PREFIX1 and so on.
inline std::vector<records::Vm> group_on(const Incarnation& owner, size_t count,
                                         const std::string& prefix = "vm", uint64_t uid = 1) {
  std::vector<records::Vm> vms(count);
  for (size_t i = 0; i < count; ++i) {
    vms[i].set_name(prefix + std::to_string(i));
    vms[i].set_host(owner.host);
    vms[i].set_uid(uid);
  }
  return vms;
}

inline records::Migration move_of(const std::vector<records::Vm>& vms, const std::string& id,
                                  const Incarnation& destination) {
  records::Migration record;
  record.mutable_status()->set_id(id);
  record.mutable_status()->set_source(vms.front().host());
  record.mutable_status()->set_destination(destination.host);
  record.mutable_vms()->Assign(vms.begin(), vms.end());
  return record;
}

class RegistryFixture : public StoreFixture {
 protected:
  Incarnation start(const std::string& host) {
    return must(registry_.register_host(host_at(host, "192.0.2.1:7400")));
  }

  std::shared_ptr<UnrulyStore> unruly_ = std::make_shared<UnrulyStore>(store_);
  Registry registry_{unruly_};
  Incarnation a_ = start("a");
  Incarnation b_ = start("b");
  Incarnation c_ = start("c");
};

inline bool always_vouches(const std::string&, const records::Template&) { return true; }

}  // namespace caravan

#pragma once

// A member's copy of all that etcd holds, from which it answers every read. A watch keeps it up to
// date. journal/catalogue.md has the design.
//
// A read first passes a *barrier*: it asks etcd for its revision and nothing else, by the log if
// the read is `ordered`, and waits until the copy has come that far. So it is as fresh as if etcd
// had answered it, and a member that is cut off answers nothing. Reads that come together share
// one barrier. etcd still judges the conditions of every write.

#include <atomic>
#include <condition_variable>
#include <memory>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "base/notifier.h"
#include "registry/store/etcd_socket.h"
#include "registry/store/host_index.h"

namespace caravan {

// Thread-safe. etcd itself answers what the copy cannot, as while that is being loaded.
class Catalogue final : public Store {
 public:
  explicit Catalogue(std::shared_ptr<EtcdSocket> etcd);
  ~Catalogue() override;

  Result<Reply> transact(const Transaction& transaction) override;
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return etcd_->grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return etcd_->renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return etcd_->revoke_lease(lease); }
  Result<std::vector<Write>> changes(Revision after, Revision until) override;

  // The store for one call, which some read must have followed since it arrived. Nobody can tell
  // when within a call its reads were made, so they need at most one more barrier between them.
  // One thread uses it, and this must outlast it.
  std::shared_ptr<Store> for_one_call();

  uint64_t reads_from_memory() const { return reads_from_memory_; }

 private:
  class OneCall;
  struct Copy {
    explicit Copy(EtcdSocket::Everything all) : keys(all.revision, std::move(all.keys)) {}
    std::optional<Reply> answer(const Transaction& transaction) const;

    KeyHistory keys;
    HostIndex hosts{keys};
  };

  Result<Reply> ask_etcd(const Transaction& transaction);
  Result<Reply> answer_read(const Transaction& transaction, bool needs_barrier);
  bool catch_up(MutexLock& lock, Revision revision) REQUIRES(mutex_);
  void follow(const std::stop_token& stop);
  Status watch(Revision loaded, const std::stop_token& stop);

  const std::shared_ptr<EtcdSocket> etcd_;
  Mutex mutex_;
  std::condition_variable advanced_;
  std::unique_ptr<Copy> copy_ GUARDED_BY(mutex_);
  Revision heard_ GUARDED_BY(mutex_) = Revision::kNone;  // The latest of any reply from etcd.
  std::atomic<uint64_t> reads_from_memory_ = 0;
  Notifier wanted_;  // etcd has answered, and there is no copy.
  std::jthread following_;
};

}  // namespace caravan

#pragma once

#include <condition_variable>
#include <memory>

#include "base/mutex.h"
#include "base/status.h"
#include "registry/store/store.h"
#include "security/credentials.h"

namespace caravan {

// What a member must know from etcd before it serves a call: that the data is of this release, and
// which certificates are revoked. Calls that arrive together share one look. Thread-safe.
class Lookout {
 public:
  Lookout(std::shared_ptr<Store> store, Security security)
      : store_(std::move(store)), security_(std::move(security)) {}

  // On success the keyring has every revocation that etcd had confirmed before this was called.
  // After a failure only one caller at a time waits for etcd, and the rest get that failure.
  Status look();

 private:
  Status look_alone();

  const std::shared_ptr<Store> store_;
  const Security security_;

  Mutex mutex_;
  std::condition_variable ended_one_;
  uint64_t begun_ GUARDED_BY(mutex_) = 0;
  uint64_t ended_ GUARDED_BY(mutex_) = 0;
  Status latest_ GUARDED_BY(mutex_);

  // These belong to whoever is looking.
  bool open_ = false;
  Revision revocations_seen_ = Revision::kNone;
};

}  // namespace caravan

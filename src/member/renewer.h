#pragma once

// Renews the certificates that hosts show with their heartbeats, if this member has a signer. A
// renewal keeps the key, its date and the generation, so a revocation covers it whenever it was
// made. It is left in etcd, and the next heartbeat brings it.

#include <deque>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/mutex.h"
#include "registry/store/store.h"
#include "security/credentials.h"
#include "security/signer.h"

namespace caravan::member {

// Thread-safe.
class Renewer {
 public:
  // The signer's files may appear in `certs` at any time.
  Renewer(Store& store, Security member, std::filesystem::path certs)
      : store_(store), member_(std::move(member)), certs_(std::move(certs)) {}

  // With half its life left, which is well before anybody is warned.
  static bool is_ripe(const Certificate& certificate);

  void note(const Certificate& ripe, std::string_view pem);  // It does not wait.
  // Renews a few of those that were noted, so that a fleet whose certificates ripen together does
  // not crowd etcd. One that fails is tried again when it is next noted.
  Status renew_some();

 private:
  struct Noted {
    std::string pem;
    std::string serial;
    Instant at;
  };

  Status renew(const Signer& signer, const std::string& pem);

  Store& store_;
  const Security member_;
  const std::filesystem::path certs_;
  Mutex mutex_;
  std::map<std::string, Noted> hosts_ GUARDED_BY(mutex_);
  std::deque<std::string> queue_ GUARDED_BY(mutex_);  // Those whose `pem` is not empty.
};

}  // namespace caravan::member

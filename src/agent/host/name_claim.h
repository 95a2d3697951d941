#pragma once

#include <set>
#include <string>

#include "hypervisor/host_lock.h"

namespace caravan {

// A turn at a name, for work that releases the host's lock meanwhile. It waits while the name is in
// `claimed`. Make it and destroy it with the lock.
class NameClaim {
 public:
  NameClaim(HostLock& lock, std::set<std::string>& claimed, std::string name) REQUIRES(host_lock)
      : claimed_(claimed), name_(std::move(name)) {
    lock.wait_until([&] { return claimed_.insert(name_).second; }, Duration::max());
  }
  NameClaim(const NameClaim&) = delete;
  NameClaim& operator=(const NameClaim&) = delete;
  ~NameClaim() { claimed_.erase(name_); }

 private:
  std::set<std::string>& claimed_;
  const std::string name_;
};

}  // namespace caravan

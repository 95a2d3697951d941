#pragma once

// How members find each other out before their etcd runs. Only a member's certificate will do, at
// either end.

#include <memory>

#include "member/guard.h"
#include "member/peers.h"
#include "security/credentials.h"

namespace caravan {
class BoundedServer;
}  // namespace caravan

namespace caravan::member {

// Shows this member's disk at its peer port, while its guard waits. To etcd it is simply down.
class PeerPort {
 public:
  static Result<std::unique_ptr<PeerPort>> open(const std::string& ip, uint16_t port,
                                                const Security& security, const Disk& disk);
  ~PeerPort();

  void show(const Disk& disk);

 private:
  PeerPort() = default;

  Mutex mutex_;
  std::string disk_ GUARDED_BY(mutex_);
  std::unique_ptr<BoundedServer> server_;
};

// It takes a few seconds at most.
Sighting look_at(const Peer& peer, const Security& security);

}  // namespace caravan::member

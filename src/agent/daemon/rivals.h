#pragma once

#include <deque>
#include <string>
#include <vector>

#include "hypervisor/host_lock.h"
#include "hypervisor/hypervisor.h"
#include "migration/transport/greeting.h"
#include "proto/rivals.pb.h"
#include "registry/calls/host_registry.h"

namespace caravan {

// A VM runs twice if it is revived by force past a host that is only cut off. The registry has one
// copy stopped, but that host may not reach the registry. So while it does not, it asks the peers
// in its memo, and theirs, whether they run any of its VMs. It stops each copy of which a peer has
// a later one, or the recorded one.
//
// A revived VM may move to a host that the other has never heard of. So a host that runs one calls
// its own peers, which then know of it.
//
// A peer can stop a recorded copy only if the registry says that the peer's own report would, as
// after a restore. Thread-safe.
class Rivals {
 public:
  // All must last as long as the process.
  Rivals(records::Peer self, HostLock& lock, Hypervisor& hypervisor, HostRegistry& registry,
         const TlsContext& tls)
      : self_(std::move(self)),
        lock_(lock),
        hypervisor_(hypervisor),
        registry_(registry),
        tls_(tls) {}

  [[noreturn]] void keep_watch();
  Status answer(Caller& caller);

 private:
  Status ask(const records::Peer& peer, const std::vector<records::Vm>& own);
  std::vector<records::Vm> running() const;
  std::vector<records::Peer> known_peers();
  void note_peers(const wire::Comparison& heard);

  const records::Peer self_;
  HostLock& lock_;
  Hypervisor& hypervisor_;
  HostRegistry& registry_;
  const TlsContext& tls_;
  Mutex mutex_;
  std::deque<records::Peer> hearsay_ GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace caravan

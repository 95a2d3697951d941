#pragma once

#include <cstdint>
#include <map>

#include "base/clock.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// Answers requests with MOVED, and chooses the slot that this names.
//
// A client of Redis Cluster that is told its key's slot sends only that slot to the new address,
// and is stranded with the others when the old one closes. One that is told slot 0 comes back, and
// after ten times asks for the whole layout. So the key's slot is only for a client that has
// connected again instead, and still comes back.
class Redirector {
 public:
  Reply send_on(const Connection& connection, Endpoint to, Instant now);

 private:
  std::map<uint64_t, int> redirections_;  // Of recent requests, by their hashes.
  Instant forget_at_{};
};

}  // namespace caravan

#pragma once

// A roll's doublings in etcd, and where their VMs are now. Each has a key of its own, which is
// written once and apart from the roll's steps. A VM is known by its uid, so a namesake is in none.

#include <optional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/roll/doubling.h"
#include "control/roll/roll_store.h"
#include "proto/fleet.pb.h"

namespace caravan {

// Comes before each drain that a roll offers. It writes nothing if the destination is empty.
Status note_doubling(const Client& client, const std::string& roll, const std::string& source,
                     const std::string& destination);

// Without the VMs that have been deleted, or that are lost while their groups are mixed.
Result<Doublings> read_doublings(const Client& client, const api::Roll& roll);
// Fills in `together`, for a report.
Status find_together(const Client& client, api::Roll& roll);
// What `host` is to take from its `refill_source`, which is nothing if they are no longer mixed
// there. FAILED_PRECONDITION if it has been given other VMs.
Result<VmNames> find_refill(const Client& client, const std::string& roll,
                            const api::RollHost& host);

// Of a roll that is over, erases the doublings that have left no mix. Whoever joins those VMs
// afterwards, it is not the roll.
Status forget_parted(const Client& client, const StoredRoll& stored);

// Stores the doublings that release 0.1.0 noted in the roll's hosts, and takes those notes out.
Status convert_lodgers(const Client& client, api::Roll& roll);

// A runner's knowledge of its roll's mixes. One thread uses it.
class MixWatch {
 public:
  explicit MixWatch(const Client& client) : client_(client) {}

  // Null if it is too soon to read them again, or if that fails.
  const Mixes* look(const api::Roll& roll);
  // After a move, or an operator's order.
  void doubt() { mixes_.reset(); }
  // Of the looks since the last call.
  Status take_error() { return std::exchange(error_, ok()); }

 private:
  const Client& client_;
  std::optional<Mixes> mixes_;
  Instant stale_at_{};
  Instant next_read_{};
  Status error_;
};

}  // namespace caravan

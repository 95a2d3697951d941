#include "control/placement/lease.h"

#include "base/ids.h"
#include "base/threads.h"

namespace caravan {
namespace {

std::string proof_of(LeaseId lease) { return std::to_string(raw(lease)); }

// The lease under which the key is now written, or kNone if it is another's.
Result<LeaseId> claim(Store& store, const std::string& key, const std::string& witness = "") {
  ASSIGN_OR_RETURN(const LeaseId lease, store.grant_lease(LeasedKey::kLife));
  Transaction claiming{.conditions = {Condition::absent(KeyRange::only(key))},
                       .writes = {{key, "", lease}},
                       .reads = {{KeyRange::only(key)}}};
  if (!witness.empty()) claiming.writes.push_back({witness, proof_of(lease), lease});
  ASSIGN_OR_RETURN(const auto after, store.transact(claiming));
  const Snapshot::Entry* const held = after.find(key);
  return held != nullptr && held->lease == lease ? lease : LeaseId::kNone;
}

}  // namespace

Result<std::unique_ptr<LeasedKey>> LeasedKey::acquire(Store& store, const std::string& key,
                                                      const std::string& witness) {
  ASSIGN_OR_RETURN(const LeaseId lease, claim(store, key, witness));
  return lease == LeaseId::kNone ? nullptr : std::make_unique<LeasedKey>(store, key, lease);
}

LeasedKey::LeasedKey(Store& store, const std::string& key, LeaseId lease)
    : store_(store), first_lease_(lease), renewer_(own_thread([this, &store, key, lease]() mutable {
        while (ending_.wait(1s)) {
          if (lease != LeaseId::kNone && store.renew_lease(lease).value_or(true)) continue;
          lease = claim(store, key).value_or(LeaseId::kNone);
        }
        if (lease != LeaseId::kNone) store.revoke_lease(lease).IgnoreError();
      })) {}

std::string LeasedKey::proof() const { return proof_of(first_lease_); }

LeasedKey::~LeasedKey() { ending_.close(); }

}  // namespace caravan

#pragma once

// Proof that a roll, as it stands in etcd, is what an operator last made of it.
//
// Each write of a roll is signed, progress and all. A signature alone would let an earlier state be
// put back, and with it hooks that have run. So a roll also has two keys, its *pins*, and the
// signature says that one of them has not been written since some revision. The next write of the
// roll rewrites that pin. Nobody can make a key older, so the signature is then void for good.

#include <string>
#include <vector>

#include "proto/fleet.pb.h"
#include "registry/store.h"
#include "security/credentials.h"

namespace caravan {

// Where a roll's voucher and pins are.
KeyRange keys_of_voucher(const std::string& id);

// These must be written before the roll is, and with any write of it that is not vouched for.
std::vector<Write> void_vouchers(const std::string& id);

// What must be written with `roll`, in place of the state that was vouched for at `before`.
std::vector<Write> vouch_for(const api::Roll& roll, Revision before, const Keyring& keyring);

// `snapshot` has the keys of the voucher, and `roll` is from it. It is also false if the roll has
// been written since.
Result<bool> is_vouched_for(Store& store, const Snapshot& snapshot, const api::Roll& roll,
                            const Keyring& keyring);

}  // namespace caravan

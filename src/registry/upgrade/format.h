#pragma once

// Release 0.1.0 let hosts write what they liked, and its readers believed only what was signed. The
// registry believes all that is stored. So it serves such data only once that has been checked, and
// one key says that it has.

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "registry/store/store.h"

namespace caravan {

// Marks an empty store as being of this release. For any other that has no such mark it fails with
// UNIMPLEMENTED, and says what to do.
Status check_format(Store& store);

struct Upgrade {
  bool needed = false;
  std::vector<std::string> dropped;  // The keys that the check has erased, in any run.
};

// Runs `check` unless the store is marked, and then marks it. Several members may do so at once.
// What `check` writes counts only until the mark, so a late run harms nothing that came after.
// It fails for a store that was marked while empty, since the data that is meant lies elsewhere.
Result<Upgrade> upgrade_format(Store& store, const std::function<Status(Store&)>& check);

// The failure of `check_format`. It is also what etcd means while its own access control is on.
Status awaits_upgrade();

}  // namespace caravan

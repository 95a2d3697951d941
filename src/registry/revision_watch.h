#pragma once

#include <functional>
#include <memory>

#include "registry/store.h"

namespace caravan {

// Told that etcd, which had been at one revision, is now at an earlier one. So it has lost data.
using SetbackListener = std::function<void(Revision from, Revision to)>;

// Gives a store that passes everything on to `store`, and reports each setback once.
std::shared_ptr<Store> watch_revisions(std::shared_ptr<Store> store, SetbackListener on_setback);

}  // namespace caravan

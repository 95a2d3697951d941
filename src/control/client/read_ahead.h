#pragma once

#include <memory>
#include <vector>

#include "registry/store.h"

namespace caravan {

// The same store, for a caller who knows which `ranges` it will read next, and lists each as often
// as it will read it. The first of those reads fetches them all, in one round trip and at one
// revision. Any other request ends that, so a wrong list costs only time.
std::shared_ptr<Store> read_ahead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges);

}  // namespace caravan

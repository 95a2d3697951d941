#pragma once

#include <memory>
#include <vector>

#include "registry/store/store.h"

namespace caravan {

// The same store, for a caller that is about to read within these `ranges` several times. The first
// such read fetches them all, by one ordered read, and the others are answered from that.
//
// That ends for good at a write, at a lease, and at an ordered read that is of other keys or
// repeats one. So a loop sees changes, a caller sees its own writes, and a wrong list costs only
// time.
std::shared_ptr<Store> read_ahead(std::shared_ptr<Store> store, std::vector<KeyRange> ranges);

}  // namespace caravan

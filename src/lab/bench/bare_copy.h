#pragma once

#include "lab/bench/network.h"

namespace caravan {

// The rate of the least that any drain must do. Several streams carry so many bytes from the source
// into fresh huge pages on the destination, and both sides then hash every page afresh. It is the
// best of three tries, with no guests, tables or locks.
Result<double> bare_copy_bytes_per_s(const Network& network, uint64_t bytes, bool encrypted);

}  // namespace caravan

#pragma once

// Transactions and their replies, as they travel between a client and the registry.

#include "proto/store.pb.h"
#include "registry/store/store.h"

namespace caravan {

store::Transaction to_wire(const Transaction& transaction);
Transaction from_wire(const store::Transaction& message);

store::Reply to_wire(Store::Reply reply);
Store::Reply from_wire(store::Reply message);

}  // namespace caravan

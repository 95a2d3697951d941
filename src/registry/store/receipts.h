#pragma once

#include <atomic>
#include <memory>

#include "registry/store/store.h"

namespace caravan {

// Is set once a program has sent anything that changes the fleet.
using OrdersSent = std::shared_ptr<std::atomic<bool>>;

// The store through which an operator gives orders. The way to the registry repeats a request whose
// reply is late, and the second run of a write looks like one that has lost a race. So each write
// leaves a *receipt*, a key of its own, which voids any other run and shows that one was applied.
//
// Here `applied` is exact, an error says that the write may have been made, and a write that has no
// condition is refused, since a late copy of it could undo a later order. Events and leased keys
// are no orders, and pass as they are.
std::shared_ptr<Store> with_receipts(std::shared_ptr<Store> store, OrdersSent sent = nullptr);

}  // namespace caravan

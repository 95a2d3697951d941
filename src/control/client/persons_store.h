#pragma once

#include <memory>

#include "registry/store.h"
#include "security/credentials.h"

namespace caravan {

// etcd as an operator's or a viewer's program uses it. Every use of a cluster begins with etcd, so
// this is where the keyring is kept up to date: with its files, and with the revocations in etcd.
//
// A viewer's write, and any request with a revoked certificate, fails with PERMISSION_DENIED. That
// only says at once, and in plain words, what etcd's access control is there to enforce.
std::shared_ptr<Store> store_for_person(std::shared_ptr<Store> etcd, Security keyring);

}  // namespace caravan

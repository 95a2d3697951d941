#pragma once

#include <memory>

#include "registry/store/store.h"
#include "security/credentials.h"

namespace caravan {

// etcd as an operator's or a viewer's program uses it. Every use of a cluster begins with etcd, so
// this is where the keyring is kept up to date: with its files, and with the revocations in etcd.
std::shared_ptr<Store> store_for_person(std::shared_ptr<Store> etcd, Security keyring);

}  // namespace caravan

#pragma once

#include <memory>
#include <string_view>

#include "base/status.h"
#include "registry/store/etcd_members.h"
#include "registry/store/store.h"
#include "registry/upgrade/format.h"
#include "security/credentials.h"

namespace caravan {

// This only checks the URLs; connections are made when they are needed. Over https, a member must
// have a certificate from our authority, and is shown ours. A call that no member can serve fails
// with UNAVAILABLE within 4 s.
//
// Calls begin at `first_member`, modulo their number, so that a fleet can spread over them.
Result<std::shared_ptr<Store>> connect_to_etcd(std::string_view comma_separated_urls,
                                               const Security& security, uint64_t first_member = 0);
std::shared_ptr<Store> store_behind(std::shared_ptr<EtcdMembers> members);

// Has a member open the data of release 0.1.0.
Result<Upgrade> upgrade_etcd(std::string_view comma_separated_urls, const Security& security);

}  // namespace caravan

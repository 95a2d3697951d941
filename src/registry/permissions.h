#pragma once

// etcd's own access control, which takes the name in a certificate for its user.
//
// Operators are etcd's administrators, and viewers may read everything. A host may write the keys
// under its own name, and those that either end of a migration must be able to write. etcd grants
// only fixed ranges of keys, and any two hosts may be the ends of the next migration, so the latter
// are open to every host.

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "registry/store.h"
#include "security/credentials.h"
#include "security/etcd_user.h"

namespace caravan {

struct Permission {
  KeyRange range;
  bool writable = false;
};

// A host may do what these two allow, and nothing else.
std::vector<Permission> permissions_of_every_host();
Permission permission_of_host(const std::string& host);

// Gives each of these who lacks one a user in etcd, and turns access control on. It takes nothing
// from anybody, and can be run again at any time, also after a failure. Returns those who are new.
// `security` must be an operator's, who is always given a user.
Result<std::set<Principal>> secure_etcd(std::string_view comma_separated_urls,
                                        const Security& security, std::set<EtcdUser> users);

// Takes away their users, if they have any. That shuts out their open connections too.
Status expel_from_etcd(std::string_view comma_separated_urls, const Security& security,
                       const std::set<EtcdUser>& users);

}  // namespace caravan

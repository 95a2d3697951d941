#pragma once

// etcd's database has no checksums, so only the other members can show that one is damaged.

#include "member/local_etcd.h"
#include "security/credentials.h"

namespace caravan::member {

enum class Agreement {
  kUnchallenged,  // Another member has the same data, or none can say.
  kDisputed,      // Those that can say have other data.
  kOutvoted,      // And they are a majority, of one mind.
};

// `own` is this member's view, with the cluster's seats.
Result<Agreement> compare_data(LocalEtcd& etcd, const View& own, const Security& security);

}  // namespace caravan::member

#pragma once

// etcd's database has no checksums, so only the other members can show that one is damaged.
//
// A leader sends its whole database to a member that is new or far behind, with any damage in it.
// So such a *copy* has no vote until all members have once had the same data.

#include <vector>

#include "member/local_etcd.h"
#include "security/credentials.h"

namespace caravan::member {

enum class Agreement {
  kUnknown,    // No other member has answered since this one started.
  kConfirmed,  // Most have the same data, or some do and none knows of other data.
  kDisputed,   // Members differ, and no majority has decided.
  kOutvoted,   // A majority, of one mind, has other data.
};

// What one member says of its data at some revision.
struct Testimony {
  uint32_t hash = 0;
  bool copied = false;
  bool disputed = false;
};

struct Comparison {
  bool is_unanimous() const;
  // Silence changes no verdict.
  Agreement verdict(Agreement before) const;

  size_t members = 0;
  std::vector<Testimony> heard;  // This member's own comes first.
};

// `own` is this member's view, with the cluster's seats.
Result<Comparison> compare_data(LocalEtcd& etcd, const View& own, const Security& security);

// For the member `name`, before it takes a new seat. Any of the others may be the one to fill it,
// so this fails unless most of them answer, and have the same data.
Status check_others_agree(const std::string& name, const View& cluster, const Security& security);

}  // namespace caravan::member

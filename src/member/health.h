#pragma once

// What members' views add up to, and what the leader should do about space. All of it is pure.

#include <string>
#include <vector>

#include "base/status.h"
#include "proto/member.pb.h"

namespace caravan::member {

enum class Health { kHealthy, kDegraded, kAwaitsUpgrade, kFull, kNoLeader };

Health health_of(const std::vector<View>& views);

// Adds to the views' details what shows only beside the others, or beside the caller's clock.
void add_causes(std::vector<View>& views, int64_t now_unix_ms);

// The upgrade turns etcd's own access control off, after which a bare etcd lets any certificate
// write. So this fails unless every member is seen to be ours, or the data is open already.
Status check_may_upgrade(const std::vector<View>& views);

// Whether history is worth dropping sooner than usual.
bool is_crowded(const View& view);

// Those to defragment, one after the other, with the leader last. A member does not answer
// meanwhile, so none is chosen while another is away, unless etcd is full and takes no writes
// anyway.
std::vector<View> to_defragment(const std::vector<View>& views);

// Whether the alarm that stops writes can be cleared, with room to spare.
bool has_room(const std::vector<View>& views);

struct Counts {
  uint64_t calls = 0;
  uint64_t reads_from_memory = 0;
  uint64_t transactions = 0;
  uint64_t log_entries = 0;
};
// In Prometheus's text format.
std::string metrics_of(const View& view, const Counts& counts);

}  // namespace caravan::member

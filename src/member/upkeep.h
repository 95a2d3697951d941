#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "base/clock.h"
#include "member/local_etcd.h"
#include "security/credentials.h"

namespace caravan::member {

// Keeps etcd below its quota. Only the leader acts, so members are defragmented one at a time.
class Upkeep {
 public:
  // `describe` gives this member's view.
  Upkeep(LocalEtcd& etcd, Security security, std::function<View()> describe)
      : etcd_(etcd), security_(std::move(security)), describe_(std::move(describe)) {}

  // Call it every second or so. It may take minutes.
  Status step();

 private:
  Status make_room(const View& own);

  LocalEtcd& etcd_;
  const Security security_;
  const std::function<View()> describe_;
  Instant rested_at_{};
  int64_t compacted_ = 0;
  int64_t last_revision_ = 0;           // At the last round.
  std::set<std::string> defragmented_;  // Since the last compaction. Doing it again frees nothing.
};

}  // namespace caravan::member

#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "proto/wire.pb.h"

namespace caravan {

// Maps that have come, and wait for a worker. One takes far longer to install than to carry, so a
// stream that installed them itself would leave a fast link idle.
class MapQueue {
 public:
  // The maps of forks take a few bytes for each entry, and may have as much room as the tables.
  explicit MapQueue(uint64_t table_entries)
      : most_bytes_(std::max<uint64_t>(32 << 20, table_entries * sizeof(uint32_t))) {}

  // False if there is no room. The caller then installs it, which holds the source back.
  bool add(const wire::Map& map) {
    wire::Map copy = map;
    if (bytes_ + copy.SpaceUsedLong() > most_bytes_) return false;
    bytes_ += copy.SpaceUsedLong();
    stamps_.insert(map.stamp());
    waiting_[map.guest()].push_back(std::move(copy));
    return true;
  }

  bool has_work() const {
    constexpr int kMostAtOnce = 6;  // More would only wait for frames_lock.
    return !waiting_.empty() && taken_ < kMostAtOnce;
  }
  // Those of the first guest. Call `done` with them once they are installed.
  std::vector<wire::Map> take() {
    ++taken_;
    return std::move(waiting_.extract(waiting_.begin()).mapped());
  }
  void done(const std::vector<wire::Map>& maps) {
    --taken_;
    for (const wire::Map& map : maps) {
      bytes_ -= map.SpaceUsedLong();
      stamps_.erase(map.stamp());
    }
  }

  // Of all that are not done. They outlive the link that they came by.
  const std::set<uint32_t>& stamps() const { return stamps_; }

 private:
  const size_t most_bytes_;
  std::map<uint32_t, std::vector<wire::Map>> waiting_;  // By guest.
  std::set<uint32_t> stamps_;
  size_t bytes_ = 0;
  int taken_ = 0;
};

}  // namespace caravan

#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

namespace caravan::policy {

// A host's migrations that have a deadline. They go to several neighbours by one link, so they take
// turns at it: by their guests' priority, and among equals in the order in which they joined.
class Convoy {
 public:
  // What one migration tells the others. It is a member for as long as it keeps this.
  struct Member {
    std::map<int64_t, double> frames;  // That it has to send and can, by priority.
    bool counted = true;               // Or else it knows its priorities, but not yet its frames.
    std::optional<double> pages_per_s;
  };

  std::shared_ptr<Member> join();

  // What the others will send before a guest of this priority has its turn.
  double frames_ahead(const Member& self, int64_t priority) const;
  bool counted() const;
  // The least that any member has measured.
  std::optional<double> pages_per_s() const;

 private:
  std::vector<std::shared_ptr<const Member>> members() const;

  std::vector<std::weak_ptr<const Member>> joined_;
};

}  // namespace caravan::policy

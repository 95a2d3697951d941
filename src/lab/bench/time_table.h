#pragma once

// Where a drain's time went, from samples of its status and of the kernel's counts.

#include <array>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/model.pb.h"

namespace caravan {

// Everything counts from the order.
struct Moment {
  struct Agent {
    Duration computing{};  // Of all its threads, as are the next two.
    Duration in_kernel{};  // A part of `computing`.
    Duration queued{};     // Ready to run, with no processor.
    uint64_t disk_bytes = 0;
  };
  Duration at{};
  uint64_t sent_bytes = 0;
  Duration idle{};  // Of all the machine's processors.
  std::array<Agent, 2> agents;
};

struct TimeTable {
  // When half had come so far, when 90% had, and when the last had.
  struct Spread {
    Duration half{}, most{}, last{};
  };
  // What a VM did, and for how long.
  struct Stay {
    Duration waiting{};  // For admission, and for its turn.
    Duration copying{};
    Duration handed_over{};  // Until it had passed the audit.
    Duration verified{};     // Waiting for the others.
  };

  Duration admitted{};
  Duration first_bytes{};  // When 1% had been sent.
  Spread bytes, begun, handed_over, verified;
  Duration end{};

  Moment at_most;  // The first sample by which 90% of the VMs had passed the audit.
  Stay mean_stay;  // Until then.

  std::string last_vm;
  Stay last_stay;  // Until it passed the audit.
  uint64_t last_private_bytes = 0;
  uint64_t median_private_bytes = 0;
};

// A VM's step counts from the first sample that shows it, so it may be a tenth of a second late.
class Course {
 public:
  void follow(const api::Migration& status, const Moment& moment);
  // The last status must have been that of a commit.
  TimeTable table() const;

 private:
  enum Step { kBegun, kHandedOver, kVerified, kSteps };
  struct Vm {
    std::string name;
    uint64_t private_bytes = 0;
    std::vector<Duration> steps;  // A recall takes the later ones back.
  };

  Duration when_sent(double share) const;
  TimeTable::Spread spread_of(Step step) const;
  static TimeTable::Stay stay_of(const Vm& vm, Duration until);

  std::vector<Moment> moments_ = {Moment()};
  std::vector<Vm> vms_;
  Duration admitted_{};
};

}  // namespace caravan

#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// Guests that have their memory, while the disk will not say whether a file has it too. Such a file
// would resume after a power cut, and undo whatever they had done meanwhile. So they stay stopped
// until the disk has dropped it, or the registry has outdated it. Call it with the lock.
class GuestsInDoubt {
 public:
  using Guests = std::vector<std::shared_ptr<Vm>>;

  static constexpr std::string_view kWhy =
      "stopped until its disk or the registry works again, since the file of a failed save could "
      "undo its writes; `caravan vm resume --force` takes that risk";

  explicit GuestsInDoubt(Host& host) : host_(host) {}

  // It gives the guest a new epoch, so that no file is taken for its own.
  void add(const std::shared_ptr<Vm>& vm) REQUIRES(host_lock);
  const Guests& all() const { return guests_; }
  // Lets it run, if it is still one of them.
  void release(const std::shared_ptr<Vm>& vm) REQUIRES(host_lock);
  // Releases those whose new epochs the registry takes now, or has. It releases the lock.
  void tell_registry() REQUIRES(host_lock);

  void describe(api::VmList& list) const;

 private:
  Host& host_;
  Guests guests_;
};

}  // namespace caravan

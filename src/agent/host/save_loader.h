#pragma once

#include <list>
#include <optional>

#include "agent/host/crew.h"
#include "agent/host/save_file.h"
#include "hypervisor/memory/huge_pages.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/receiver.h"

namespace caravan {

// Fills guests from a save, through a Receiver, as if they were arriving from another host. Call it
// with the lock, which it releases. Damage to the file is DATA_LOSS.
class SaveLoader {
 public:
  // `wanted` are places in the roster, in rising order. The caller puts a guest for each in `group`
  // between `admit` and `load`.
  SaveLoader(Host& host, const SaveFile& file, const saved::Roster& roster,
             const saved::Index& index, std::vector<int> wanted, const Group& group)
      REQUIRES(host_lock);

  Status admit() REQUIRES(host_lock);
  Reservation& reservation() { return reservation_; }
  // Afterwards each has its process, its memory and its state, and has passed the audit.
  Status load() REQUIRES(host_lock);

 private:
  Status tend() const;
  Status await(const char* what, bool (Execution::*done)() const) REQUIRES(host_lock);
  Status build(GuestIndex guest) REQUIRES(host_lock);
  Status install_maps(GuestIndex guest);
  Status land(const std::string& encoded) REQUIRES(host_lock);
  void keep_wanted(wire::Frames& frames, Payload& payload) const;
  Status audit() REQUIRES(host_lock);

  Host& host_;
  const SaveFile& file_;
  const saved::Index& index_;
  const std::vector<int> wanted_;
  const Group& group_;
  Reservation reservation_{host_.store()};
  Receiver receiver_;
  std::optional<Audit> audit_;
  HugePages huge_pages_{host_.store(), host_.lock};
  Crew crew_;
  PerGuest<saved::Image> images_;
  std::list<Payload> spare_payloads_;
};

}  // namespace caravan

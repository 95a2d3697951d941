#pragma once

#include <optional>

#include "agent/saves/crew.h"
#include "hypervisor/memory/huge_pages.h"
#include "migration/save/save_reader.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/receiver.h"

namespace caravan {

// Fills guests from a save, through a Receiver, as if they were arriving from another host. Call it
// with the lock, which it releases. Damage to the file is DATA_LOSS.
class SaveLoader {
 public:
  // The caller puts a guest for each of the reader's in `group` between `admit` and `load`.
  SaveLoader(Host& host, Crew& crew, SaveReader& reader, const Group& group)
      : host_(host), crew_(crew), reader_(reader), group_(group) {}

  // With `templates`, the guests share the frames that the host has of those.
  Status admit(size_t guests, size_t chapters, bool templates) REQUIRES(host_lock);
  Reservation& reservation() { return reservation_; }  // For their overhead.
  // Afterwards each has its process, its memory and its state, and has passed the audit.
  Status load() REQUIRES(host_lock);
  // The file was sound, and yet the audit failed. So a frame of the host's may be to blame.
  bool doubts_templates() const { return doubts_templates_; }

 private:
  Result<bool> step(Crew::Buffers& buffers) REQUIRES(host_lock);
  Status build(GuestIndex guest) REQUIRES(host_lock);
  Status land(size_t block, Crew::Buffers& buffers) REQUIRES(host_lock);
  bool sweep() REQUIRES(host_lock);
  Status check() REQUIRES(host_lock);
  Status await_processes(bool (Execution::*done)() const) REQUIRES(host_lock);

  Host& host_;
  Crew& crew_;
  SaveReader& reader_;
  const Group& group_;
  Reservation reservation_{host_.store()};
  std::optional<Receiver> receiver_;
  std::optional<Audit> audit_;
  HugePages huge_pages_{host_.store(), host_.lock};
  uint32_t next_guest_ = 0;
  uint32_t built_ = 0;
  bool all_built_ = false;
  size_t next_block_ = 0;
  unsigned reading_ = 0;  // Threads.
  uint64_t linked_frames_ = 0;
  bool doubts_templates_ = false;
};

}  // namespace caravan

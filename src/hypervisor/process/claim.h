#pragma once

// The kernel's count of the processes that hold a host's memory.
//
// Each host has a range of bytes in a file that every process of the machine can open, and that
// nobody can remove or replace: the one that stands for their user namespace. The agent locks the
// first byte. Before it starts a guest it locks another, which the process inherits and holds until
// it has exited. So a process counts from before it can be recognised until after its last write.
//
// For the sake of an agent that is started in another user namespace, the same bytes are locked in
// the file of the network namespace, and a guest's in the state folder too, where that can be done.
//
// The range follows from the host's badge, which can be lost. So a host also has *marks*, which its
// agent can always work out. Each is a range in the network's file, and there a guest locks the
// byte that stands for its badge.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/status.h"

namespace caravan {

// An agent's claim to a host, of which there is one at a time. Thread-safe.
class HostClaim {
 public:
  // Which byte is a guest's. It follows from the file of its region.
  using Place = uint32_t;
  static Result<Place> place_of(int region_file);

  using Marks = std::vector<std::string>;
  // Which byte of a mark is a badge's.
  using Tag = int64_t;
  static Tag tag_of(const std::string& badge);
  // Those of the guests in this network that bear any of the marks.
  static Result<std::set<Tag>> tags_under(const Marks& marks);

  // ALREADY_EXISTS while another agent has it, however frozen that is.
  static Result<HostClaim> take(const std::string& badge, const std::filesystem::path& folder,
                                const Marks& marks);

  const std::string& badge() const { return badge_; }
  // Later guests bear this mark too, which outlasts the host's name and so finds none to adopt.
  // Call it before other threads use the claim.
  void set_address(std::string mark) { address_ = std::move(mark); }
  // The descriptors that a guest's process must inherit.
  struct Share {
    std::vector<Fd> own;
    // All guests inherit the same, since the kernel goes through all of a file's locks whenever
    // one is taken or a descriptor closed. Keep it while the guest lives. It may be null.
    std::shared_ptr<const Fd> marks;
  };
  Result<Share> share_for(int region_file) const;
  // Whether any process holds a share for another place than these.
  Result<bool> shared_beyond(const std::set<Place>& known) const;
  // Those of other hosts' guests that have a share in the state folder.
  std::set<Place> places_of_strangers() const;
  // Those of the guests that bear the mark of this address, and whose own host has no agent.
  Result<std::set<Place>> places_of_abandoned() const;

 private:
  struct HeldMarks {
    Mutex mutex;
    std::weak_ptr<const Fd> file GUARDED_BY(mutex);
  };

  HostClaim(std::string badge, std::filesystem::path folder, Marks marks, Fd file);
  Result<bool> shared_beyond(const std::set<Place>& known, const Fd& file) const;
  Result<std::shared_ptr<const Fd>> hold_marks() const;

  std::string badge_;
  std::filesystem::path folder_;
  Marks marks_;
  std::string address_;
  std::unique_ptr<HeldMarks> held_marks_ = std::make_unique<HeldMarks>();
  Fd file_;
  Fd network_;  // Empty if it cannot be locked.
  int64_t agents_byte_;
};

Status another_agent();

}  // namespace caravan

#pragma once

// The kernel's count of the processes that hold a host's memory.
//
// Each host has a range of bytes in a file that every process of the machine can open, and that
// nobody can remove or replace: the one that stands for their user namespace. The agent locks the
// first byte. Before it starts a guest it locks another, which the process inherits and holds until
// it has exited. So a process counts from before it can be recognised until after its last write.
//
// The kernel walks all of a file's locks whenever one is taken or a descriptor is closed. So a
// *cohort* of guests inherit the same lock, and each has its own in a file of that cohort, which is
// reached through any of them. A guest that 0.2.0 started has its own in the common file.
//
// For the sake of an agent that is started in another user namespace, the same bytes are locked in
// the file of the network namespace, and a guest's in the state folder too, where that can be done.
//
// The range follows from the host's badge, which can be lost. So a host also has *marks*, which its
// agent can always work out. Each is a range in the network's file, and there a guest locks the
// byte that stands for its badge.

#include <cstdint>
#include <filesystem>
#include <map>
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
  // Which byte is a cohort's or a guest's. It follows from the cohort's file, or the region's.
  using Place = uint32_t;

  // The processes that have been recognised, by the shares that they hold.
  class Known {
   public:
    // Returns the place that stands for it in the claim.
    Result<Place> add(pid_t guest);
    void keep_only(const std::set<Place>& wanted);
    // The places that no other process has a share in.
    Result<std::set<Place>> places() const;

   private:
    struct Members {
      Fd file;  // Empty for a guest that is in no cohort.
      std::set<Place> places;
    };
    std::map<Place, Members> cohorts_;
  };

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
  // Later guests bear these marks too, which outlast the host's name and so find none to adopt.
  // Call it before other threads use the claim.
  void set_machine(Marks marks) { machine_ = std::move(marks); }
  struct Cohort;
  struct Share {
    Fd own;
    std::shared_ptr<const Cohort> cohort;  // Keep it while the guest lives, for others to join.
    // What the guest's process must inherit, from kClaimFd on.
    std::vector<int> descriptors() const;
  };
  Result<Share> share_for(int region_file) const;
  // Whether any process holds a share for another place than these.
  Result<bool> shared_beyond(const std::set<Place>& known) const;
  // Those of other hosts' guests that have a share in the state folder.
  std::set<Place> places_of_strangers() const;
  // Those of the guests that bear a mark of this machine, and whose own host has no agent.
  Result<std::set<Place>> places_of_abandoned() const;

 private:
  struct Cohorts {
    Mutex mutex;
    std::vector<std::weak_ptr<const Cohort>> all GUARDED_BY(mutex);
  };

  HostClaim(std::string badge, std::filesystem::path folder, Marks marks, Fd file);
  Result<std::shared_ptr<const Cohort>> join_cohort() const;
  Result<Cohort> make_cohort() const;

  std::string badge_;
  std::filesystem::path folder_;
  Marks marks_;
  Marks machine_;
  std::unique_ptr<Cohorts> cohorts_ = std::make_unique<Cohorts>();
  Fd file_;
  Fd network_;  // Empty if it cannot be locked.
  int64_t agents_byte_;
};

Status another_agent();

}  // namespace caravan

#pragma once

#include <map>
#include <memory>

#include "agent/disks/arriving_disks.h"
#include "agent/disks/vm_folder.h"
#include "agent/host/name_claim.h"
#include "hypervisor/host_lock.h"
#include "hypervisor/hypervisor.h"

namespace caravan {

// A host's VMs that have disks, each with a VmFolder that is named by its uid.
//
// One that is stopped stays among the hypervisor's VMs, as a guest that has no process and no
// memory. When such a VM has been ended, in whatever way, its folder is removed.
class VmDisks {
 public:
  // Gives the base of a template that ends with this page.
  using BaseNamer = std::optional<disk::Base> (*)(PageView last_page);

  VmDisks(HostLock& lock, Hypervisor& hypervisor, const std::filesystem::path& state_folder,
          const std::string& host, BaseNamer namer);

  static std::filesystem::path folder_in(const std::filesystem::path& state_folder,
                                         const std::string& host) {
    return absolute(state_folder) / (host + ".vms");
  }

  disk::Bases& bases() { return bases_; }
  ArrivingDisks::Shared& arrivals() { return arrivals_; }
  VmFolder folder_of(VmId id) const;
  uint64_t free_bytes() const;
  std::optional<disk::Base> base_of(std::span<const FrameId> template_frames) const {
    return namer_(hypervisor_.store().arena().read(template_frames.back()));
  }

  // Once, after the running guests have been adopted: takes on those that are only on disk.
  void load() EXCLUDES(host_lock);
  // Frees the memory of those whose processes have ended, and makes the folders agree with the VMs.
  void tend() EXCLUDES(host_lock);

  bool has_had_any() const { return has_had_any_; }
  // The folders that `load` could make no VM of, and that are still there. It blocks.
  std::vector<std::string> left_alone() const;

  // A save leaves a disk where it is, with a stamp that its guest erases before it next runs.

  // This guest stands for a VM that is saved or resuming from now on, with the same folder.
  void rebind(const std::shared_ptr<Vm>& vm) REQUIRES(host_lock);
  // Whether the VM is stopped, and its disk has been as that save left it since the agent started.
  bool awaits_save(const Vm& vm, const std::string& save) const REQUIRES(host_lock);
  // Makes a saved VM a stopped one.
  Status forget_save(const Vm& vm) REQUIRES(host_lock);

  // These release the lock meanwhile.

  // Gives a new guest its template's disk, or else a copy of its `origin`'s, which must stand
  // still. `progress` is called with the lock, and may end the copy.
  Status provide(const std::shared_ptr<Vm>& vm, const Vm* origin,
                 const std::function<Status()>& progress) REQUIRES(host_lock);
  // Gives a guest that is arriving an empty overlay, unless it has one, and its base if
  // `with_base`.
  Status receive(const std::shared_ptr<Vm>& vm, bool with_base) REQUIRES(host_lock);
  // From then on it outlives a power cut.
  Status make_lasting(const Vm& vm) REQUIRES(host_lock);
  // Likewise, but as a copy that this round must settle (disk_custody.h).
  Status put_in_doubt(const Vm& vm, const disks::VmFile::Doubt& doubt) REQUIRES(host_lock);
  // Does for one VM what `tend` does.
  Status settle(VmId id) REQUIRES(host_lock);
  // Makes the disk of a guest that stands still durable, and stamps it for that save.
  Status stamp(const Vm& vm, const std::string& save) REQUIRES(host_lock);
  bool has_stamp(const Vm& vm, const std::string& save) REQUIRES(host_lock);
  // Boots one that is powered off and idle.
  Status start(const std::shared_ptr<Vm>& stopped) REQUIRES(host_lock);
  // Gives each idle one that is powered off a process, which it needs to move. That ends again
  // unless the VM joins a migration before the lock is next released.
  Status prepare_stopped(const Group& group) REQUIRES(host_lock);

 private:
  struct Entry {
    std::shared_ptr<Vm> vm;
    bool blank = false;                         // It has had no memory and no process.
    Epoch epoch{};                              // As in its file, or zero if it has none.
    std::optional<disks::VmFile::Doubt> doubt;  // That its file may have.
    std::string stamp;                          // As `load` found it, until the VM is started.
  };

  Result<std::shared_ptr<Vm>> add_blank(const disks::VmFile& file, Vm* replaced = nullptr)
      REQUIRES(host_lock);
  Result<std::shared_ptr<Vm>> make_blank(VmId id) REQUIRES(host_lock);
  Status take_on(const std::filesystem::path& path, const disks::VmFile& file) REQUIRES(host_lock);
  Status launch(const std::shared_ptr<Vm>& vm, bool boots) REQUIRES(host_lock);
  Status make_empty_folder(const std::shared_ptr<Vm>& vm) REQUIRES(host_lock);
  Status map_trailer(Vm& vm, std::string_view trailer) REQUIRES(host_lock);
  // For work on a VM's folder. The next two need it.
  NameClaim claim(VmId id) REQUIRES(host_lock);
  bool has_stale_file(const Entry& entry) const;
  Status write_file(const Vm& vm, std::optional<disks::VmFile::Doubt> doubt) REQUIRES(host_lock);

  HostLock& lock_;
  Hypervisor& hypervisor_;
  const std::filesystem::path folder_;
  disk::Bases bases_;
  const BaseNamer namer_;
  ArrivingDisks::Shared arrivals_;
  std::atomic<bool> has_had_any_ = false;
  std::vector<std::string> left_alone_;  // Only `load` changes it.
  std::set<std::string> claimed_ GUARDED_BY(host_lock);
  std::map<VmId, Entry> entries_ GUARDED_BY(host_lock);
};

}  // namespace caravan

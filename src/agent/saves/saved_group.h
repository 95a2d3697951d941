#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "migration/save/save_file.h"
#include "registry/records/deed.h"

namespace caravan {

// What saves need of their agent.
struct SaveSite {
  Host& host;
  SaveFolder& folder;
  std::function<void(const Deed&)> tell = [](const Deed&) {};  // It must not block.
  // Keeps a port from other VMs for as long as the result lasts.
  std::function<std::shared_ptr<void>(uint16_t)> keep_port = [](uint16_t) { return nullptr; };
  // It names this boot of the machine. A host that shares its machine can lose its power within
  // one.
  std::string boot;
  bool host_has_stayed_up = true;                // Since any save that was made in that boot.
  std::function<void()> expect_restart = [] {};  // So that the next agent can tell that.
};

// One save on the host's disk, and the VMs that it holds. Each of those stays among the
// hypervisor's as a guest without a process or memory, so it is listed, judged and deleted as any
// other is.
//
// Call it with the lock, which it releases, and from one thread at a time.
class SavedGroup {
 public:
  static std::string file_of(const std::string& id) { return id + ".save"; }

  // Reads a save's roster, and ends the guests that were waiting for its file to have its name.
  static Result<std::unique_ptr<SavedGroup>> open(const SaveSite& site, const std::string& id)
      REQUIRES(host_lock);

  // Notes in the file which VMs have gone, and returns whether all have.
  bool mark_the_gone() REQUIRES(host_lock);
  // Does that, and returns false once the file has gone too.
  bool tend() REQUIRES(host_lock);

  // Any thread may use these.
  const std::string& id() const { return id_; }
  const saved::Roster& roster() const { return roster_; }
  std::vector<std::shared_ptr<Vm>> vms() const;  // Those that are still saved.
  bool has_unused(VmId vm) const;                // By the marks that are on the disk.
  bool all_listed() const { return std::ranges::none_of(members_, &Member::waiting); }

 private:
  friend class Resumption;

  struct Member {
    std::shared_ptr<Vm> vm;  // Null once the save is of no more use to it.
    std::shared_ptr<void> port;
    bool waiting = false;  // It has yet to be given a guest.
  };
  using Places = std::vector<int>;  // In the roster.

  SavedGroup(const SaveSite& site, std::string id) : site_(site), id_(std::move(id)) {}
  Status read_roster();
  Status take_on(int place) REQUIRES(host_lock);
  bool is_saved(int place) const;
  Vm& vm_at(int place) const { return *members_[place].vm; }
  Status replace(int place, Epoch epoch, SaveNote note, Reservation* arrival = nullptr)
      REQUIRES(host_lock);
  void condemn(const Places& places, SaveNote::Condition condition, const std::string& why)
      REQUIRES(host_lock);
  Status explain(Places places, const Status& failure) REQUIRES(host_lock);
  Status mark(const Places& places, char mark) REQUIRES(host_lock);

  const SaveSite& site_;
  Host& host_ = site_.host;
  const std::string id_;
  std::optional<SaveFile> file_;
  saved::Head head_;
  saved::Roster roster_;
  saved::Index index_;  // Empty if it could not be read.
  std::string marks_;   // As in the file.
  std::vector<Member> members_;
  std::vector<std::shared_ptr<Vm>> exiting_;  // Earlier guests, which may still have their ports.
};

}  // namespace caravan

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "agent/host/save_file.h"
#include "migration/transfer/group.h"
#include "registry/deed.h"

namespace caravan {

// What saves need of their agent.
struct SaveSite {
  Host& host;
  SaveFolder& folder;
  std::function<void(const Deed&)> tell = [](const Deed&) {};  // It must not block.
  // Keeps a port from other VMs for as long as the result lasts.
  std::function<std::shared_ptr<void>(uint16_t)> keep_port = [](uint16_t) { return nullptr; };
  bool registered = false;  // The agent has joined the registry, and has been judged.
  bool closing = false;     // The host is going down, so no save is used up.
};

// One save on the host's disk, and the VMs that it holds. Each of those stays among the
// hypervisor's as a guest without memory, so it is listed, judged and deleted as any other is.
//
//   running ─▶ Quarantined ─▶ the file gets its name ─▶ saved
//   saved ─▶ Arriving ─▶ the registry raises its epoch ─▶ InDoubt ─▶ the file is marked ─▶ running
//
// A guest that is Quarantined or InDoubt bears the save's id, by which a later agent carries on.
//
// Call it with the lock, which it releases, and from one thread at a time.
class SavedGroup {
 public:
  static std::string file_of(const std::string& id) { return id + ".save"; }

  // Reads a save's roster, and ends the guests that were waiting for its file to be whole.
  static Result<std::unique_ptr<SavedGroup>> open(const SaveSite& site, const std::string& id)
      REQUIRES(host_lock);

  // Those of its VMs that are still saved.
  std::vector<std::shared_ptr<Vm>> vms() const;
  // Runs all that the registry clears, or that are `forced`. The others' notes say why not.
  Status resume() REQUIRES(host_lock);
  // Notes in the file which VMs have gone. Returns false once all have, and so has the file.
  bool tend() REQUIRES(host_lock);

  // Any thread may use these.
  bool forced = false;
  bool awaits_registry = false;  // With its guests loaded.

 private:
  struct Member {
    std::shared_ptr<Vm> vm;  // Null once the save is of no more use to it.
    std::shared_ptr<void> port;
    bool waiting = false;  // It has yet to be given a guest.
  };
  using Places = std::vector<int>;

  SavedGroup(const SaveSite& site, std::string id) : site_(site), id_(std::move(id)) {}
  Status read_roster();
  Status take_on(int place) REQUIRES(host_lock);
  Status replace(int place, Saved saved, Reservation* arrival) REQUIRES(host_lock);
  void put_back(const Places& places) REQUIRES(host_lock);
  void condemn(const Places& places, Saved::Condition condition, const std::string& why)
      REQUIRES(host_lock);
  Status explain(const Places& places, const Status& failure) REQUIRES(host_lock);

  std::vector<records::Vm> records_of(const Places& places) const;
  Result<Places> clear(const Places& places) REQUIRES(host_lock);
  Status load(const Places& places) REQUIRES(host_lock);
  Result<Places> spend(const Places& places) REQUIRES(host_lock);
  void run(const Places& places) REQUIRES(host_lock);
  Status write_marks(const std::string& marks) REQUIRES(host_lock);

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
  bool unheard_ = false;                      // This resume goes ahead without the registry.
};

}  // namespace caravan

#pragma once

#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>

#include "agent/host/saved_group.h"
#include "proto/local.pb.h"

namespace caravan {

class Migrations;

// Saves a host's VMs to its disk, and resumes them. Only to resume does it need the registry.
// Thread-safe; call it without the lock.
class Saves {
 public:
  Saves(SaveSite site, Migrations& migrations) : site_(std::move(site)), migrations_(migrations) {}

  static bool any_in(SaveFolder& folder);

  // Once, after guests and disks have been adopted: takes on the saves of earlier agents, settles
  // the guests that those left halfway, and starts a thread that looks after the saves.
  void recover();
  // The registry has judged the host's inventory, so the saves that were found may resume.
  void note_registered();
  void await_registry(Duration patience) const;

  Result<api::Save> start(const api::SaveRequest& request, const std::string& operator_name);
  // Waits that long for its end.
  Result<api::Save> status(const std::string& id, Duration patience) const;
  Status cancel(const std::string& id, const std::string& reason);
  // The host is going down. This moves what it can in that time, and saves the rest. The host is
  // not cordoned, so it takes VMs again when it is back.
  void shut_down(Duration time_for_moves);
  // Gives the names that were asked for, and those of the VMs that have resumed with them.
  Result<std::vector<std::string>> resume(const api::ResumeRequest& request);

 private:
  struct Kept {
    std::unique_ptr<SavedGroup> group;
    std::optional<Instant> due;  // When to try to resume it.
    Duration pause = 1s;         // After the next failure.
    uint64_t orders = 0;
    uint64_t orders_tried = 0;
    Code code = Code::kOk;  // Of the last try,
    std::string failure;    // with its message.
  };

  [[noreturn]] void keep();
  void try_to_resume(Kept& kept) REQUIRES(host_lock);
  Status take_on(const std::string& id, std::optional<Instant> due) REQUIRES(host_lock);

  Result<Group> choose_group(const api::SaveRequest& request) const REQUIRES(host_lock);
  void begin(const std::string& operator_name, bool dry_run) REQUIRES(host_lock);
  // Gives the state in which it ends. `still` stops the guests first.
  api::Migration::State save(const Group& group, const api::SaveRequest& request, bool cordons,
                             bool still) REQUIRES(host_lock);
  Status commit(const Group& group, const std::string& id) REQUIRES(host_lock);
  void conclude(api::Migration::State state, bool dry_run) REQUIRES(host_lock);
  Status check_latest(const std::string& id) const REQUIRES(host_lock);

  SaveSite site_;
  Host& host_ = site_.host;
  Migrations& migrations_;
  const std::unique_ptr<Platform::Wakeup> news_ = host_.platform.make_wakeup();
  std::list<std::shared_ptr<Kept>> kept_ GUARDED_BY(host_lock);

  // Of the latest save.
  api::Save latest_ GUARDED_BY(host_lock);
  bool saving_ GUARDED_BY(host_lock) = false;
  Instant began_ GUARDED_BY(host_lock){};
  std::string cancelled_ GUARDED_BY(host_lock);  // Why.
  std::string culprit_ GUARDED_BY(host_lock);
};

}  // namespace caravan

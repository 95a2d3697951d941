#pragma once

// Saving VMs to their host's disk. It needs no registry. Call these without the lock.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "agent/saves/saves.h"

namespace caravan {

struct SaveOrder {
  std::string id;  // It names the file.
  std::vector<std::string> vms;
  bool dry_run = false;
  std::optional<Duration> resume_after;  // If the host is still up by then.
  bool in_quarantine = false;  // The `vms` are stranded copies, and no VMs of this host's.
};

// Returns when the save has ended: COMMITTED if all the VMs are saved and would outlive a power
// cut, FITS after a dry run, or else REFUSED or ABORTED, and they all run on, unless they are
// GuestsInDoubt. `progress` is called
// ten times a second, without the lock, and its failure ends the save.
using SaveProgress = std::function<Status(const api::Migration&)>;
api::Migration save_vms(Saves& saves, const SaveOrder& order, const SaveProgress& progress);

// The host is going down, and what is not saved is lost. So this saves as many VMs as it can, and
// waits for those that are busy. Once it has saved the others, it calls `hurry`, with the lock. It
// saves stranded copies too. No save resumes afterwards.
void save_all_that_can_be(
    Saves& saves, const std::function<void()>& hurry = [] {});
void name_what_is_unsaved(Saves& saves);  // In the log and the events.

}  // namespace caravan

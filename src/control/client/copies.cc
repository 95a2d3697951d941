#include "control/client/copies.h"

#include <algorithm>
#include <utility>

#include "registry/records/entries.h"

namespace caravan {
namespace {

using Copy = api::VmList::Copy;

// Within an epoch, the VM itself has run on since any copy was made from it.
std::pair<uint64_t, bool> progress_of(const Copy& copy) { return {copy.epoch(), !copy.arrived()}; }

// Whether the VM that runs as `other` has all that `copy` holds. Not so if the copy ran beside it,
// or if it has been revived since, perhaps from an earlier copy. One that has only arrived may yet
// be freed, and so may the copy's twin.
bool has_followed(const Copy& other, const Copy& copy) {
  return !copy.migration().empty() && other.alive() && !other.arrived() &&
         !are_twins(other, copy) && progress_of(other) > progress_of(copy) &&
         other.epoch() - copy.epoch() < kRevivalLeap;
}

// Whether `other` has arrived in a migration that its host takes for undecided, although the VM has
// been in a later one.
bool is_left_over(const Copy& other, const Copy& copy) {
  return other.arrived() && !copy.migration().empty() && !are_twins(other, copy) &&
         progress_of(other) < progress_of(copy);
}

}  // namespace

bool are_twins(const Copy& one, const Copy& other) {
  return one.uid() == other.uid() && one.epoch() == other.epoch() &&
         one.arrived() != other.arrived() && one.migration() == other.migration();
}

// An agent says UNKNOWN only of a copy that it has quarantined, or is still creating.
Status check_quarantined(const api::VmList& chosen, const std::string& vm,
                         const std::string& host) {
  if (!chosen.vms().empty() && chosen.vms(0).state() == api::Vm::UNKNOWN) return ok();
  return error(Code::kFailedPrecondition,
               "host {0} has no copy of {1} in quarantine; see `caravan host show {0}`", host, vm);
}

Status check_revivable_beside(const api::VmList& other, const api::VmList& chosen, bool force) {
  if (other.vms().empty()) return ok();
  const std::string& name = chosen.vms(0).name();
  const std::string& here = chosen.vms(0).host();
  const std::string& there = other.vms(0).host();
  const bool known = other.has_copy() && chosen.has_copy();
  const bool namesake = known && other.copy().uid() != chosen.copy().uid();

  if (other.vms(0).state() != api::Vm::UNKNOWN) {
    if (namesake) {
      return error(Code::kFailedPrecondition,
                   "the name '{}' now stands for another VM, on host {}; the copy on {} can be "
                   "revived only once that VM has been deleted",
                   name, there, here);
    }
    if (known && is_left_over(other.copy(), chosen.copy())) return ok();
    if (!known || !has_followed(other.copy(), chosen.copy())) {
      return error(Code::kFailedPrecondition,
                   "host {0} has VM {1}, which may lack what the copy on {2} holds; see `caravan "
                   "vm show {1}`",
                   there, name, here);
    }
    return error(Code::kFailedPrecondition,
                 "host {} has VM {}; free the copy on {} with `caravan vm discard`", there, name,
                 here);
  }

  if (known) {
    if (namesake || !other.copy().alive() || are_twins(other.copy(), chosen.copy())) return ok();
    if (progress_of(other.copy()) < progress_of(chosen.copy())) return ok();
    if (progress_of(other.copy()) > progress_of(chosen.copy())) {
      return error(Code::kFailedPrecondition,
                   "host {0} has a later copy of {1} in quarantine; run that one with `caravan vm "
                   "revive {1} --host {0}`",
                   there, name);
    }
  }
  if (force) return ok();
  return error(Code::kFailedPrecondition,
               "host {} also has a copy of {} in quarantine, and nothing shows which is the later; "
               "use --force to run the one on {} all the same",
               there, name, here);
}

}  // namespace caravan

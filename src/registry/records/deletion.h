#pragma once

#include "proto/records.pb.h"
#include "registry/store/doubt.h"

namespace caravan {

// A deletion whose reply was lost may have been made, and a host ends the VMs when it learns of it.
inline Status with_doubt_about_deletion(const Status& outcome) {
  return with_doubt(outcome,
                    "; the VMs may have been deleted all the same, and will then be ended; see "
                    "`caravan vm list`");
}

// For a VM that its host lacks. If its folder comes back, the tombstone has that erased.
inline Status check_no_disk_is_away(const records::Vm& lacking) {
  if (!lacking.has_disk()) return ok();
  return error(Code::kFailedPrecondition,
               "host {0} does not have the disk of VM {1} just now: mount its state folder and "
               "restart its agent, or give the disk up with `caravan vm delete --force {1}`",
               lacking.host(), lacking.name());
}

}  // namespace caravan

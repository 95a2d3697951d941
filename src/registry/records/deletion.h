#pragma once

#include "registry/store/doubt.h"

namespace caravan {

// A deletion whose reply was lost may have been made, and a host ends the VMs when it learns of it.
inline Status with_doubt_about_deletion(const Status& outcome) {
  return with_doubt(outcome,
                    "; the VMs may have been deleted all the same, and will then be ended; see "
                    "`caravan vm list`");
}

}  // namespace caravan

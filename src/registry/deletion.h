#pragma once

#include <absl/strings/match.h>

#include "base/status.h"

namespace caravan {

// A deletion whose reply was lost may have been made, and a host ends the VMs when it learns of it.
inline Status with_doubt_about_deletion(const Status& outcome) {
  constexpr const char* kDoubt =
      "the VMs may have been deleted all the same, and will then be ended; see `caravan vm list`";
  if (!absl::IsUnavailable(outcome) || absl::StrContains(outcome.message(), kDoubt)) return outcome;
  return error(Code::kUnavailable, "{}; {}", message_of(outcome), kDoubt);
}

}  // namespace caravan

#pragma once

// The one failure that may have changed something: a migration whose outcome is not known.

#include <string>

#include "base/status.h"

namespace caravan {

// The warning that goes with every report of such a migration.
inline std::string only_copies_warning(const std::string& source) {
  return fmt::format("{} may hold the only copies of the VMs, and must not be switched off",
                     source);
}

inline constexpr const char* kUnsettledPayload = "caravan/unsettled";

inline Status unsettled(const std::string& source, const std::string& what) {
  Status status =
      error(Code::kUnavailable, "{}. Until you know, {}", what, only_copies_warning(source));
  status.SetPayload(kUnsettledPayload, {});
  return status;
}

inline bool is_unsettled(const Status& status) {
  return status.GetPayload(kUnsettledPayload).has_value();
}

}  // namespace caravan

#pragma once

// What an error says if the order that failed may have had its effect.

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "base/status.h"

namespace caravan {

inline constexpr const char* kDoubt =
    "; it may have carried out the order all the same, or yet do so";

// For a caller that can say better what may have happened.
inline std::string message_without_doubt(const Status& failure) {
  return std::string(absl::StripSuffix(failure.message(), kDoubt));
}

// Only silence leaves a doubt, and it is told once.
inline Status with_doubt(const Status& outcome, const char* doubt = kDoubt) {
  const std::string cause = message_without_doubt(outcome);
  if (!absl::IsUnavailable(outcome) || absl::StrContains(cause, " all the same")) return outcome;
  return {Code::kUnavailable, cause + doubt};
}

}  // namespace caravan

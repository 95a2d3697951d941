#pragma once

// Holds the figures of a drain against what is promised for any drain, on any link.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "outcomes/drain.h"

namespace caravan::sim {

struct Complaint {
  enum class Kind {
    kBrokenPromise,  // The oracle's finding, or a crash.
    kNoEnd,
    kNoReason,
    kStandstill,
    kStallUnderstated,
    kStallOverstated,
    kNoCommit,
    kSlowerThanAFixedMode,
  };

  std::string to_string() const;

  Kind kind;
  std::string details;
};

const char* name_of(Complaint::Kind kind);

// The link and the round trip are those for which Caravan is made. Elsewhere it may give up.
bool inside_target(const Drain& drain);

std::vector<Complaint> judge(const Drain& drain, const Figures& figures);
// Inside the target, the default is within 2% of every fixed mode that is easy on its guests.
std::optional<Complaint> judge_default(const Drain& drain, const Figures& automatic,
                                       std::span<const Figures> fixed);

}  // namespace caravan::sim

#pragma once

// caravan drain: it gives each host's agent the order, watches, and reports.

#include "cli/move.h"

namespace caravan {

struct DrainFlags : MoveFlags {
  std::vector<std::string> hosts;
  std::map<std::string, std::string> selector;
  std::vector<std::string> staying;
  bool split = false;
  uint64_t deadline_ms = 0;
  bool to_disk = false;
  uint64_t resume_after_ms = 0;
};

Result<Report> drain(const Client& client, const DrainFlags& flags);

}  // namespace caravan

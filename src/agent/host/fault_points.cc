#include "agent/host/fault_points.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace caravan {
namespace {

// CARAVAN_FAULT_POINTS lets a test strike at an exact step: 1,210 of a soak's 1,345 faults struck
// so (journal/checks.md). What that finds beyond random times was not measured. It is off because a
// file in that folder stops the agent. Set it only in tests.
const char* folder() {
  static const char* const kFolder = std::getenv("CARAVAN_FAULT_POINTS");
  return kFolder;
}

}  // namespace

bool fault_points_enabled() { return folder() != nullptr; }

void fault_point(std::string_view name) {
  if (!fault_points_enabled()) return;
  spdlog::info("fault point {}", name);
  if (::unlink(fmt::format("{}/{}", folder(), name).c_str()) != 0) return;
  spdlog::default_logger()->flush();
  std::raise(SIGSTOP);
}

}  // namespace caravan

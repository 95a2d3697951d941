#include "agent/host/fault_points.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace caravan {
namespace {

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

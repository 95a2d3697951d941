#include "cli/views/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/json/json.h"
#include "cli/views/migration_views.h"
#include "control/client/migrations.h"

namespace caravan {
namespace {

constexpr const char* kEraseLine = "\r\x1b[K";
constexpr size_t kDefaultColumns = 80;
constexpr size_t kColumnsForFigures = 72;
constexpr size_t kFewestBarCells = 8;
constexpr size_t kMostBarCells = 30;

}  // namespace

Progress Progress::for_standard_error() {
  winsize size{};
  if (::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) != 0) return Progress(std::nullopt);
  return Progress(size.ws_col > 0 ? size.ws_col : kDefaultColumns);
}

std::string Progress::update(const api::Migration& status, Instant now) {
  if (is_final(status)) return "";
  if (columns_) {
    const size_t spare = *columns_ - std::min(*columns_, kColumnsForFigures);
    const size_t bar_cells = std::clamp(spare, kFewestBarCells, kMostBarCells);
    // A line that wrapped could not be erased.
    return kEraseLine + format_progress(status, bar_cells).substr(0, *columns_ - 1);
  }
  const std::string phase = enum_name(status.state()) + status.reason();
  if (phase == logged_phase_ && now - logged_at_ < kLogInterval) return "";
  logged_phase_ = phase;
  logged_at_ = now;
  return format_progress(status, 0) + "\n";
}

std::string Progress::finish() const { return columns_ ? kEraseLine : ""; }

}  // namespace caravan

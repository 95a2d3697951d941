#include "cli/fleet_views.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/units.h"
#include "cli/json.h"
#include "cli/table.h"

namespace caravan {
namespace {

constexpr size_t kMostRows = 20;

// `rows` begin with a heading. Without others there is no table.
std::string format_first(std::vector<Row> rows) {
  const size_t count = rows.size() - 1;
  if (count <= kMostRows) return count == 0 ? "" : format_table(rows) + "\n";
  rows.resize(kMostRows + 1);
  return format_table(rows) + fmt::format("and {} more; -o json gives all\n\n", count - kMostRows);
}

}  // namespace

std::string format_details(const api::Placement& placement) {
  std::vector<Row> candidates = {{"CANDIDATE", "FITS", "NEEDS", "HAS ALREADY", "FREE", "WHY"}};
  for (const api::Placement::Candidate& host : placement.candidates()) {
    candidates.push_back({host.host(), host.fits() ? "yes" : "no", format_bytes(host.need_bytes()),
                          format_bytes(host.linked_bytes()), format_bytes(host.free_bytes()),
                          host.reason()});
  }
  std::vector<Row> groups = {{"SPLIT TO", "NEEDS", "VMS"}};
  for (const api::Placement::Group& group : placement.split()) {
    groups.push_back(
        {group.destination(), format_bytes(group.need_bytes()), absl::StrJoin(group.vms(), " ")});
  }
  return format_first(std::move(candidates)) + format_first(std::move(groups));
}

}  // namespace caravan

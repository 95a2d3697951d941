#include "cli/prepared_views.h"

#include <absl/strings/str_join.h>

#include "base/json/json.h"
#include "base/units.h"
#include "cli/table.h"
#include "registry/registry.h"

namespace caravan {
namespace {

using api::Migration;

std::string forecast_of(const Migration& status) {
  if (status.seconds_left() == 0) return "";
  return fmt::format("would take about {} at {}",
                     format_duration(from_seconds(status.seconds_left())),
                     format_bits_per_s(8 * static_cast<double>(status.rate_bytes_per_s())));
}

std::vector<Row> figures_of(const Migration& status) {
  if (!has_figures(status)) return {};
  const auto limit = static_cast<double>(status.bandwidth_bits_per_s());
  return {{"a drain now", forecast_of(status)},
          {"memory", format_bytes(status.footprint_bytes())},
          {"out of date", is_final(status) ? "" : format_bytes(status.remaining_bytes())},
          {"sent", fmt::format("{} in {}", format_bytes(status.wire_bytes()),
                               format_duration(from_seconds(status.seconds())))},
          {"limit", limit == 0 ? "" : format_bits_per_s(limit)}};
}

std::string format_rows(std::vector<Row> rows, const char* indent) {
  std::erase_if(rows, [](const Row& row) { return row[1].empty(); });
  for (Row& row : rows) row[0].insert(0, indent);
  return format_table(rows);
}

}  // namespace

std::string format_prepared(const Migration& status) {
  if (is_final(status))
    return fmt::format("The prepared copy of {} has ended: {}.\n", status.source(),
                       status.reason());
  const std::string headline =
      status.state() == Migration::PREPARED
          ? fmt::format("Prepared: {} has a copy of {}, which is kept in step.\n",
                        status.destination(), count_of(status.vms_size(), "VM"))
          : fmt::format("The copy on {} is not in step yet, and the agents go on with it{}{}.\n",
                        status.destination(), status.reason().empty() ? "" : ": ", status.reason());
  return headline + format_rows(figures_of(status), "  ") +
         fmt::format(
             "The VMs still run on {0}.\n"
             "  to move them:     caravan drain {0}\n"
             "  to end the copy:  caravan migration cancel {1}\n",
             status.source(), status.id());
}

std::string format_prepared_details(const Migration& status, const std::string& start) {
  std::vector<Row> rows = {
      {"id", status.id()},
      {"state", enum_name(status.state())},
      {"reason", status.reason()},
      {"prepares", fmt::format("a drain of {} to {}", status.source(), status.destination())},
      {"VMs", absl::StrJoin(status.vms(), " ")},
      {"started", fmt::format("{} by {}", start, status.started_by())}};
  std::ranges::move(figures_of(status), std::back_inserter(rows));
  return format_rows(std::move(rows), "");
}

}  // namespace caravan

#include "cli/deadline_views.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/units.h"
#include "control/client/migrations.h"

namespace caravan {
namespace {

constexpr int kMostNames = 50;

std::string line_of(std::string_view title,
                    const google::protobuf::RepeatedPtrField<std::string>& vms) {
  if (vms.empty()) return "";
  const int shown = std::min(vms.size(), kMostNames);
  return fmt::format("{} ({}): {}{}\n", title, vms.size(),
                     absl::StrJoin(vms.begin(), vms.begin() + shown, ", "),
                     shown < vms.size() ? fmt::format(", and {} more", vms.size() - shown) : "");
}

}  // namespace

std::string format_forecast_briefly(const api::Migration& status) {
  if (status.vms_in_time_size() + status.vms_late_size() == 0) return "";
  return fmt::format("{} in time, {} late", status.vms_in_time_size(), status.vms_late_size());
}

std::string format_deadline(const api::Migration& status) {
  if (status.deadline_seconds() == 0) return "";
  const std::string whole = format_duration(from_seconds(status.deadline_seconds()));
  if (is_final(status) || !has_figures(status)) return whole;
  const Duration left = from_seconds(status.seconds_to_deadline());
  return left > 0s ? fmt::format("{}, with {} to go", whole, format_duration(left))
                   : fmt::format("{}, which passed {} ago", whole, format_duration(-left));
}

std::string format_forecast(const api::Migration& status) {
  return line_of("In time", status.vms_in_time()) + line_of("Late", status.vms_late());
}

}  // namespace caravan

#include "cli/views/migration_views.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/chrono.h>

#include <algorithm>

#include "base/json/json.h"
#include "base/units.h"
#include "cli/views/table.h"
#include "cli/views/timeline_view.h"
#include "control/client/unsettled.h"
#include "registry/registry.h"

namespace caravan {
namespace {

using api::Migration;
using std::to_string;

std::string format_seconds(double seconds) { return format_duration(from_seconds(seconds)); }

std::string if_known(const Migration& status, const std::string& figure,
                     const char* otherwise = "") {
  return has_figures(status) ? figure : otherwise;
}

std::string format_rate(double bytes_per_s) { return format_bits_per_s(bytes_per_s * 8); }

std::string start_of(const Migration& status) {
  return fmt::format("{:%F %T}", fmt::localtime(status.started_unix_ms() / 1000));
}

uint64_t saved_bytes(const Migration& status) {
  if (status.state() == Migration::ADMITTING) return 0;  // The footprint is not known yet.
  return status.unshared_bytes() - std::min(status.unshared_bytes(), status.footprint_bytes());
}

std::string route_of(const Migration& status) {
  const std::string from = count_of(status.vms_size(), "VM") + " from " + status.source();
  // None is chosen if there is nothing to move, or no room anywhere.
  return status.destination().empty() ? from : from + " to " + status.destination();
}

std::string memory_of(const Migration& status) {
  if (saved_bytes(status) == 0) return format_bytes(status.footprint_bytes());
  return fmt::format("{}, where a copy without sharing needs {}",
                     format_bytes(status.footprint_bytes()), format_bytes(status.unshared_bytes()));
}

std::string rates_of(const Migration& status) {
  return fmt::format("{}, and {} back", format_rate(static_cast<double>(status.rate_bytes_per_s())),
                     format_rate(static_cast<double>(status.reverse_rate_bytes_per_s())));
}

std::string stall_of(const Migration& status) {
  if (!status.has_stall_ms()) return "not known";
  return fmt::format("{:.1f} ms at the median, {:.1f} ms at worst", status.stall_ms().median(),
                     status.stall_ms().max());
}

// Empty if there are none.
std::string suspects_of(const Migration& status) {
  if (status.suspect_vms().empty()) return "";
  std::vector<std::string> places;
  for (const Migration::Mismatch& found : status.mismatches()) {
    places.push_back(found.first_page() == found.last_page()
                         ? fmt::format("page {} of {}", found.first_page(), found.vm())
                         : fmt::format("pages {} to {} of {}", found.first_page(),
                                       found.last_page(), found.vm()));
  }
  return fmt::format("{} may be running on damaged memory, as the hosts differed in {}",
                     absl::StrJoin(status.suspect_vms(), ", "), absl::StrJoin(places, " and "));
}

// Empty if there are none.
std::string quarantine_of(const Migration& status) {
  if (status.quarantined_vms().empty()) return "";
  return fmt::format(
      "{1} was not heard to run {2}, so {0} put their copies in quarantine. They may be the only "
      "ones, and may lack the last few writes. Use `caravan vm revive` or `caravan vm discard` "
      "before you switch {0} off",
      status.source(), status.destination(), absl::StrJoin(status.quarantined_vms(), ", "));
}

// Empty if there are none.
std::string missing_of(const Migration& status) {
  if (status.missing_vms().empty()) return "";
  return fmt::format("Neither {} nor {} is known to have {}; see `caravan vm list`",
                     status.source(), status.destination(),
                     absl::StrJoin(status.missing_vms(), ", "));
}

// Empty if there are none.
std::string resolved_of(const Migration& status) {
  if (status.resolved_vms().empty()) return "";
  return fmt::format(
      "{} was not heard to run {}. Their copies in quarantine have since been revived or "
      "discarded; see `caravan vm list`",
      status.destination(), absl::StrJoin(status.resolved_vms(), ", "));
}

std::string absence_of_figures(const Migration& status) {
  return fmt::format("only the agent that began it on {} had its figures", status.source());
}

std::string warning_of(const Migration& status) {
  std::string text;
  for (const std::string& warning :
       {suspects_of(status), quarantine_of(status), resolved_of(status), missing_of(status)}) {
    if (!warning.empty()) text += fmt::format("Warning: {}.\n", warning);
  }
  return text;
}

std::string format_commit(const Migration& status) {
  if (!has_figures(status))
    return fmt::format("Committed: {}.\nNote: {}.\n", route_of(status),
                       status.reason().empty() ? absence_of_figures(status) : status.reason());
  const std::string headline =
      fmt::format("Committed: {} in {}.\n", route_of(status), format_seconds(status.seconds()));
  if (!status.reason().empty()) return headline + fmt::format("Note: {}.\n", status.reason());
  return headline + format_table({{"  memory", memory_of(status)},
                                  {"  sent", format_bytes(status.wire_bytes())},
                                  {"  verified", count_of(status.pages_verified(), "page")},
                                  {"  stall", stall_of(status)}});
}

std::string format_fit(const Migration& status) {
  const std::string time =
      status.seconds_left() > 0 ? "about " + format_seconds(status.seconds_left()) : "no estimate";
  const auto added = static_cast<uint64_t>(static_cast<double>(status.growth_bytes_per_s()) *
                                           status.seconds_left());
  const uint64_t needed =
      status.footprint_bytes() - std::min(status.footprint_bytes(), status.linked_bytes());
  const std::string growth =
      fmt::format("{} in that time, at the present rate{}", format_bytes(added),
                  needed + added > status.destination_free_bytes()
                      ? "; unless it slows down, the drain will abort"
                      : "");
  return fmt::format("It fits: {}. Nothing was moved.\n", route_of(status)) +
         format_table({{"  memory", memory_of(status)},
                       {"  free there", format_bytes(status.destination_free_bytes())},
                       {"  time", time},
                       {"  growth", growth},
                       {"  sent", format_bytes(status.wire_bytes()) + ", to measure the link"}});
}

std::string format_abort(const Migration& status) {
  const bool certain = status.resolved_vms().empty() && status.quarantined_vms().empty() &&
                       status.missing_vms().empty();
  const std::string whereabouts =
      status.committed_vms().empty()
          ? certain ? "No VM has left " + status.source()
                    : "No VM is known to have left " + status.source()
          : fmt::format("These have moved to {}: {}", status.destination(),
                        absl::StrJoin(status.committed_vms(), ", "));
  return fmt::format("Aborted{}: {}.\n{}.\n",
                     if_known(status, " after " + format_seconds(status.seconds())),
                     status.reason(), whereabouts);
}

std::string format_unsettled(const Migration& status) {
  const bool stands = status.state() == Migration::UNCONFIRMED ||
                      status.state() == Migration::SUSPENDED ||
                      status.state() == Migration::UNKNOWN;
  std::string text =
      fmt::format("Migration {} {}: {}.\n", status.id(),
                  stands ? "is " + enum_name(status.state()) : "goes on", route_of(status));
  if (!status.reason().empty()) text += fmt::format("Note: {}.\n", status.reason());
  return text + fmt::format(
                    "Until it has ended, {1}.\n"
                    "  to follow it:  caravan migration watch {0}\n"
                    "  to stop it:    caravan migration cancel {0}\n",
                    status.id(), only_copies_warning(status.source()));
}

}  // namespace

std::string format_list(const std::vector<Migration>& migrations) {
  std::vector<Row> rows = {
      {"ID", "STATE", "FROM", "TO", "VMS", "STARTED", "TIME", "SENT", "REASON"}};
  for (const Migration& status : migrations) {
    rows.push_back({status.id(), enum_name(status.state()), status.source(), status.destination(),
                    to_string(status.vms_size()), start_of(status),
                    if_known(status, format_seconds(status.seconds()), "-"),
                    if_known(status, format_bytes(status.wire_bytes()), "-"), status.reason()});
  }
  return format_table(rows);
}

std::string format_details(const Migration& status) {
  const std::string timeline = format_timeline(status.timeline());
  std::vector<Row> rows = {
      {"id", status.id()},
      {"state", enum_name(status.state()) + (status.in_doubt() ? ", in doubt" : "")},
      {"reason", status.reason()},
      {"suspect", suspects_of(status)},
      {"quarantined", quarantine_of(status)},
      {"resolved", resolved_of(status)},
      {"moves", route_of(status)},
      {"VMs", absl::StrJoin(status.vms(), " ")},
      {"arrived",
       status.state() == Migration::COMMITTED ? "" : absl::StrJoin(status.committed_vms(), " ")},
      {"mode", enum_name(status.mode())},
      {"strategy", status.strategy()},
      {"started", fmt::format("{} by {}", start_of(status), status.started_by())}};
  const std::vector<Row> figures = {
      {"time", format_seconds(status.seconds())},
      {"memory", memory_of(status)},
      {"already there", format_bytes(status.linked_bytes())},
      {"sent", fmt::format("{}, and {} back", format_bytes(status.wire_bytes()),
                           format_bytes(status.reverse_wire_bytes()))},
      {"sending", is_final(status) ? "" : rates_of(status)},
      {"limit", status.bandwidth_bits_per_s() == 0
                    ? ""
                    : format_bits_per_s(static_cast<double>(status.bandwidth_bits_per_s()))},
      {"shared frames", fmt::format("{} sent, {} resent", status.shared_frames_sent(),
                                    status.shared_frames_resent())},
      {"faults",
       fmt::format("{}, in {}", status.faults(), count_of(status.fault_requests(), "request"))},
      {"verified", count_of(status.pages_verified(), "page")},
      {"stall", stall_of(status)}};
  if (has_figures(status)) {
    rows.insert(rows.end(), figures.begin(), figures.end());
  } else {
    rows.push_back({"figures", absence_of_figures(status)});
  }
  std::erase_if(rows, [](const Row& row) { return row[1].empty(); });
  return format_table(rows) + timeline;
}

std::string format_progress(const Migration& status, size_t bar_cells) {
  Row parts = {fmt::format("{:10}", enum_name(status.state()))};
  if (const uint64_t total = status.wire_bytes() + status.remaining_bytes();
      status.state() != Migration::ADMITTING && total > 0) {
    const std::string sent = format_bytes(status.wire_bytes());
    const std::string done(bar_cells * status.wire_bytes() / total, '#');
    parts.push_back(bar_cells > 0 ? fmt::format("[{:.<{}}] {}", done, bar_cells, sent)
                                  : fmt::format("{} of {}", sent, format_bytes(total)));
    if (status.remaining_bytes() > 0 && status.rate_bytes_per_s() > 0) {
      parts.push_back(format_rate(static_cast<double>(status.rate_bytes_per_s())));
      parts.push_back(format_seconds(status.seconds_left()) + " left");
    }
  }
  if (!status.reason().empty()) {
    parts.push_back(status.reason());
  } else if (saved_bytes(status) > 0) {
    parts.push_back(format_bytes(saved_bytes(status)) + " saved" +
                    (bar_cells > 0 ? "" : " by sharing"));
  }
  if (status.vms_lent() > 0) parts.push_back(fmt::format("{} lent", status.vms_lent()));
  if (status.vms_lent() > 0 && status.reverse_rate_bytes_per_s() > 0)
    parts.push_back(format_rate(static_cast<double>(status.reverse_rate_bytes_per_s())) + " back");
  if (status.vms_throttled() > 0) parts.push_back(fmt::format("{} slowed", status.vms_throttled()));
  return std::string(absl::StripTrailingAsciiWhitespace(absl::StrJoin(parts, "  ")));
}

std::string format_save(const Migration& status) {
  const std::string vms = count_of(status.vms_size(), "VM");
  if (status.vms().empty()) return "There is nothing to save.\n";
  switch (status.state()) {
    case Migration::COMMITTED:
      return fmt::format("Saved {} in {}: the file has {}, in place of {} without sharing.\n", vms,
                         format_duration(from_seconds(status.seconds())),
                         format_bytes(status.wire_bytes()), format_bytes(status.unshared_bytes()));
    case Migration::FITS:
      return fmt::format("The disk has room for {}: {} of {} free. It should take about {}.\n", vms,
                         format_bytes(status.footprint_bytes()),
                         format_bytes(status.destination_free_bytes()),
                         format_duration(from_seconds(status.seconds_left())));
    case Migration::REFUSED:
      return fmt::format("The save of {} was refused: {}.\n", vms, status.reason());
    case Migration::ABORTED:
      return fmt::format("The save of {} was aborted: {}.\nThey run on.\n", vms, status.reason());
    default:
      return fmt::format(
          "The save {0} of {1} has not been seen to end, so do not switch {2} off yet; see "
          "`caravan "
          "vm list --host {2}`.\n",
          status.id(), vms, status.source());
  }
}

std::string format_outcome(const Migration& status) {
  switch (status.state()) {
    case Migration::COMMITTED:
      return format_commit(status) + warning_of(status);
    case Migration::FITS:
      return format_fit(status);
    case Migration::ABORTED:
      return format_abort(status) + warning_of(status);
    case Migration::REFUSED:
      return fmt::format("Refused: {}.\nNothing was moved.\n", status.reason());
    default:
      if (!awaits_operator(status)) return format_unsettled(status);
      return fmt::format("Migration {} is unconfirmed: {}.\n", status.id(), route_of(status)) +
             warning_of(status);
  }
}

}  // namespace caravan

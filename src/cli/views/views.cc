#include "cli/views/views.h"

#include <absl/strings/str_join.h>

#include "base/json/json.h"
#include "base/socket.h"
#include "base/units.h"
#include "cli/views/table.h"
#include "control/client/hosts.h"
#include "plan/growth.h"

namespace caravan {
namespace {

using std::to_string;

std::string labels_of(const auto& thing) {
  return format_labels({thing.labels().begin(), thing.labels().end()});
}

std::string frames_and_bytes(uint64_t frames) {
  return fmt::format("{} ({})", format_frames(frames), count_of(frames, "frame"));
}

bool has_figures(const api::Vm& vm) {
  return vm.state() != api::Vm::LOST && vm.state() != api::Vm::UNKNOWN;
}

std::string note_on(const api::Host& host) {
  std::vector<std::string> notes;
  if (host.vms_lost() > 0) notes.push_back(count_of(host.vms_lost(), "VM") + " lost");
  if (host.vms_saved() > 0) notes.push_back(count_of(host.vms_saved(), "VM") + " saved");
  if (!host.save_warnings().empty()) notes.emplace_back("a save cannot be opened");
  if (host.vms_waiting_for_memory() > 0)
    notes.push_back(count_of(host.vms_waiting_for_memory(), "VM") + " waiting for memory");
  if (!host.closed_because().empty()) notes.push_back(host.closed_because());
  if (!host.cordon_reason().empty()) notes.push_back(host.cordon_reason());
  if (host.vms_arriving() > 0) notes.push_back(count_of(host.vms_arriving(), "VM") + " arriving");
  return absl::StrJoin(notes, "; ");
}

std::string note_on(const api::Vm& vm) {
  if (!vm.note().empty()) return vm.note();
  if (vm.waiting_for_memory()) return "waiting for memory";
  return vm.migration().empty() ? "" : "in migration " + vm.migration();
}

// A guest with a network of its own has no one port.
std::string address_of(const api::Vm& vm) {
  const Result<Endpoint> address = Endpoint::parse(vm.address());
  if (!address.ok() || address->port() != 0) return vm.address();
  return address->is_wildcard() ? "-" : address->ip();
}

}  // namespace

std::string format_list(const std::vector<api::Host>& hosts) {
  std::vector<Row> rows = {{"NAME", "STATE", "VMS", "USED", "RESERVED", "FREE", "CAP", "VERSION",
                            "ADDRESS", "LABELS", "NOTE"}};
  for (const api::Host& host : hosts) {
    const auto live = [&](const std::string& figure) { return host.pid() != 0 ? figure : "-"; };
    rows.push_back({host.name(), enum_name(host.state()), live(to_string(host.vms())),
                    live(format_frames(host.frames_used())),
                    live(format_frames(host.frames_reserved())),
                    live(format_bytes(free_bytes(host))), format_bytes(host.memory_cap_bytes()),
                    host.version(), host.address(), labels_of(host), note_on(host)});
  }
  return format_table(rows);
}

std::string format_list(const std::vector<api::Template>& templates) {
  constexpr size_t kDigestDigits = 12;
  std::vector<Row> rows = {{"NAME", "HOST", "SIZE", "PRESENT", "HELD", "DIGEST", "NOTE"}};
  for (const api::Template& image : templates) {
    rows.push_back({image.name(), image.host(), format_frames(image.pages()),
                    format_frames(image.frames()), image.held() ? "yes" : "no",
                    image.digest().substr(0, kDigestDigits), image.problem()});
  }
  return format_table(rows);
}

std::string format_list(const std::vector<api::Vm>& vms) {
  std::vector<Row> rows = {{"NAME", "HOST", "STATE", "SIZE", "ADDRESS", "STEPS", "LABELS", "NOTE"}};
  for (const api::Vm& vm : vms) {
    const bool seen = has_figures(vm);
    rows.push_back({vm.name(), vm.host(), enum_name(vm.state()), format_frames(vm.pages()),
                    seen ? address_of(vm) : "-", seen ? to_string(vm.steps()) : "-", labels_of(vm),
                    note_on(vm)});
  }
  return format_table(rows);
}

std::string format_details(const api::Host& host) {
  std::vector<Row> rows = {
      {"name", host.name()},       {"state", enum_name(host.state())},
      {"address", host.address()}, {"version", host.version()},
      {"labels", labels_of(host)}, {"cap", format_bytes(host.memory_cap_bytes())}};
  if (!host.cordoned_by().empty()) rows.push_back({"cordoned by", host.cordoned_by()});
  if (!host.cordon_reason().empty()) rows.push_back({"because", host.cordon_reason()});
  if (!host.closed_because().empty()) rows.push_back({"closed", host.closed_because()});
  if (host.pid() == 0) return format_table(rows);
  rows.insert(rows.end(), {{"used", frames_and_bytes(host.frames_used())},
                           {"reserved", frames_and_bytes(host.frames_reserved())},
                           {"peak", frames_and_bytes(host.frames_peak())},
                           {"free", format_bytes(free_bytes(host))},
                           {"VMs", to_string(host.vms())},
                           {"arriving", to_string(host.vms_arriving())},
                           {"lost", to_string(host.vms_lost())},
                           {"waiting for memory", to_string(host.vms_waiting_for_memory())},
                           {"in doubt", to_string(host.vms_in_doubt())},
                           {"store", host.store_path()},
                           {"agent's pid", to_string(host.pid())}});
  if (host.vms_saved() > 0) rows.push_back({"saved", to_string(host.vms_saved())});
  for (const std::string& text : host.save_warnings()) rows.push_back({"warning", text});
  if (const int64_t expiry = host.certificate_expires_unix_ms(); expiry > 0)
    rows.push_back({"certificate expires", format_utc(expiry)});
  for (const std::string& text : host.certificate_warnings()) rows.push_back({"warning", text});
  for (const std::string& vm : host.vms_set_aside()) rows.push_back({"quarantined", vm});
  return format_table(rows);
}

std::string format_details(const api::HostCheck& check) {
  std::vector<Row> rows = {{"used", frames_and_bytes(check.frames_used())},
                           {"mapped", frames_and_bytes(check.frames_mapped())},
                           {"reserved", frames_and_bytes(check.frames_reserved())},
                           {"leaked", frames_and_bytes(check.frames_leaked())},
                           {"wrong counts", to_string(check.wrong_counts())}};
  for (const std::string& problem : check.problems()) rows.push_back({"problem", problem});
  return format_table(rows);
}

std::string format_details(const api::Vm& vm) {
  std::vector<Row> rows = {
      {"name", vm.name()},
      {"host", vm.host()},
      {"state", enum_name(vm.state())},
      {"size", fmt::format("{} ({})", format_frames(vm.pages()), count_of(vm.pages(), "page"))}};
  if (!vm.template_().empty()) rows.push_back({"template", vm.template_()});
  if (has_figures(vm)) {
    rows.insert(rows.end(), {{"address", address_of(vm)},
                             {"pid", to_string(vm.pid())},
                             {"steps", to_string(vm.steps())}});
  }
  if (!vm.labels().empty()) rows.push_back({"labels", labels_of(vm)});
  if (const std::string note = note_on(vm); !note.empty()) rows.push_back({"note", note});
  return format_table(rows);
}

}  // namespace caravan

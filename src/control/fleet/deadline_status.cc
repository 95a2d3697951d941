#include "control/fleet/deadline_status.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "control/client/migrations.h"

namespace caravan {
namespace {

using api::Migration;

void add_figures(const Migration& part, Migration& whole) {
  whole.set_wire_bytes(whole.wire_bytes() + part.wire_bytes());
  whole.set_reverse_wire_bytes(whole.reverse_wire_bytes() + part.reverse_wire_bytes());
  whole.set_remaining_bytes(whole.remaining_bytes() + part.remaining_bytes());
  whole.set_vms_lent(whole.vms_lent() + part.vms_lent());
  whole.set_vms_throttled(whole.vms_throttled() + part.vms_throttled());
  if (part.remaining_bytes() == 0) return;
  whole.set_rate_bytes_per_s(whole.rate_bytes_per_s() + part.rate_bytes_per_s());
  whole.set_seconds_left(std::max(whole.seconds_left(), part.seconds_left()));
}

// The last migration that has had a VM says whether it is in time.
void list_vms(const DeadlineStatus& drain, Migration& whole) {
  std::vector<std::string> order;
  std::map<std::string, bool> in_time;
  const auto note = [&](const std::string& vm, bool timely) {
    if (in_time.insert_or_assign(vm, timely).second) order.push_back(vm);
  };
  bool forecast = true;
  for (auto* const names :
       {whole.mutable_vms(), whole.mutable_committed_vms(), whole.mutable_vms_in_time(),
        whole.mutable_vms_late(), whole.mutable_vms_refused()})
    names->Clear();
  for (const Migration& part : drain.migrations) {
    whole.mutable_committed_vms()->MergeFrom(part.committed_vms());
    for (const std::string& vm : part.vms_in_time()) note(vm, true);
    for (const std::string& vm : part.vms_late()) {
      if (std::ranges::count(part.vms_refused(), vm) == 0) note(vm, false);
    }
    if (has_forecast(part)) continue;
    for (const std::string& vm : part.vms()) note(vm, false);
    forecast &= is_final(part);
  }
  for (const auto& [vm, reason] : drain.refused) {
    note(vm, false);
    whole.add_vms_refused(vm);
  }
  for (const auto& [vm, timely] : in_time) whole.add_vms(vm);
  if (!forecast) return;
  for (const std::string& vm : order)
    *(in_time.at(vm) ? whole.add_vms_in_time() : whole.add_vms_late()) = vm;
}

}  // namespace

bool has_forecast(const Migration& status) {
  return status.vms_in_time_size() + status.vms_late_size() > 0;
}

void TimelyMoves::follow(Migration& status, double seconds_to_deadline) {
  if (seconds_to_deadline >= 0)
    vms_.insert(status.committed_vms().begin(), status.committed_vms().end());
  if (has_forecast(status) || vms_.empty()) return;
  status.set_seconds_to_deadline(seconds_to_deadline);
  for (const std::string& vm : status.vms())
    *(vms_.contains(vm) ? status.add_vms_in_time() : status.add_vms_late()) = vm;
}

Migration DeadlineStatus::as_one() const {
  auto live = std::ranges::find_if(
      migrations, [](auto& part) { return !is_final(part) && !awaits_operator(part); });
  if (live == migrations.end()) live = std::ranges::find_if(migrations, awaits_operator);
  const Migration& leader = live != migrations.end() ? *live : migrations.back();
  Migration whole = leader;
  for (const Migration& part : migrations) {
    if (&part != &leader) add_figures(part, whole);
  }
  list_vms(*this, whole);
  if (migrations.size() > 1) {
    whole.clear_id();
    whole.clear_timeline();
  }
  if (live != migrations.end()) return whole;

  std::set<std::string> done(whole.committed_vms().begin(), whole.committed_vms().end());
  bool began = !done.empty();
  std::string failure;
  for (const Migration& part : migrations) {
    if (part.state() == Migration::FITS) done.insert(part.vms().begin(), part.vms().end());
    if (part.state() == Migration::ABORTED || part.state() == Migration::REFUSED)
      failure = part.reason();
    began |= part.state() == Migration::ABORTED;
  }
  if (std::ssize(done) == whole.vms_size()) return whole;
  whole.set_state(began ? Migration::ABORTED : Migration::REFUSED);
  whole.set_reason(failure.empty()
                       ? "there is no place for " + absl::StrJoin(whole.vms_refused(), ", ")
                       : failure);
  if (whole.state() != leader.state()) whole.clear_id();
  return whole;
}

}  // namespace caravan

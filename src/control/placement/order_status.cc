#include "control/placement/order_status.h"

#include <algorithm>

#include "control/client/migrations.h"
#include "plan/leg_ids.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

using api::Migration;

// No agent makes so many offers.
constexpr uint32_t kLegOfTheRest = 65535;

// A new agent resumes whatever has been saved.
api::Drain cut_short(const Client& client, api::Drain drain, const std::string& source,
                     const std::string& why) {
  for (Migration& save : *drain.mutable_saves()) {
    if (is_final(save)) continue;
    save.set_state(Migration::ABORTED);
    save.set_reason(why);
  }
  if (!drain.waiting_vms().empty()) {
    Migration& rest = *drain.add_legs();
    rest.set_id(leg_id(drain.id(), kLegOfTheRest));
    rest.set_source(source);
    rest.set_state(Migration::REFUSED);
    rest.set_reason(why);
    rest.mutable_vms()->Swap(drain.mutable_waiting_vms());
    rest.set_started_by(client.operator_name());
    rest.set_started_unix_ms(unix_ms());
    if (!client.is_direct())
      client.registry().close_migration(rest, /*overwrite=*/false).IgnoreError();
  }
  drain.set_placed(true);
  drain.set_last_leg_started(true);
  return drain;
}

}  // namespace

Result<api::Drain> refresh_order(const Client& client, const AgentClient& source,
                                 api::Drain known) {
  Result<api::Drain> now = source.get_drain(known.id());
  if (!absl::IsNotFound(now.status())) return now;
  const std::string why =
      fmt::format("the agent of {} has restarted, which ends its orders", source.host());
  if (client.is_direct()) return cut_short(client, std::move(known), source.host(), why);
  return call_off_order(client, source.host(), std::move(known), why);
}

Status add_recorded_legs(const Client& client, const std::string& source, api::Drain& drain) {
  constexpr size_t kRecent = 1000;
  ASSIGN_OR_RETURN(const auto entries,
                   client.registry().migrations({.host = source, .limit = kRecent}));
  std::map<uint32_t, std::string> unheard;
  for (const MigrationEntry& entry : entries) {
    const std::string& id = entry.record.status().id();
    const std::optional<uint32_t> number = leg_number(drain.id(), id);
    if (number && std::ranges::count(drain.legs(), id, &Migration::id) == 0) unheard[*number] = id;
  }
  for (const auto& [number, id] : unheard) {
    ASSIGN_OR_RETURN(Migration leg, show_migration(client, id));
    // Its VMs have been offered elsewhere, or wait for that.
    if (leg.state() == Migration::REFUSED && (unheard.size() > 1 || !drain.legs().empty()))
      continue;
    auto& waiting = *drain.mutable_waiting_vms();
    const auto has_it = [&](const auto& vm) { return std::ranges::count(leg.vms(), vm) > 0; };
    waiting.erase(std::remove_if(waiting.begin(), waiting.end(), has_it), waiting.end());
    *drain.add_legs() = std::move(leg);
  }
  return ok();
}

Result<api::Drain> call_off_order(const Client& client, const std::string& source, api::Drain known,
                                  const std::string& why) {
  ASSIGN_OR_RETURN(const bool forestalled, forestall_migration(client, known.id()));
  const KeyRange mark = KeyRange::only(keys::proviso(called_off_proviso(known.id())));
  RETURN_IF_ERROR(
      client.store().transact({{Condition::absent(mark)}, {{mark.begin, source}}}).status());
  RETURN_IF_ERROR(add_recorded_legs(client, source, known));
  if (forestalled && known.legs().empty() && known.saves().empty()) {
    ASSIGN_OR_RETURN(*known.add_legs(), show_or_forestall(client, known.id(), source));
  }
  return cut_short(client, std::move(known), source, why);
}

}  // namespace caravan
